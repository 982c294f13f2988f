package e2e

import (
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	protocol "sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/logs"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/browser"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

const (
	clientSpan     = "00f067aa0ba902b7"
	followedApp    = "sluice.dev/sluice/test/e2e/testdata/followed"
	followedSecret = "not-a-real-key-1234"
	followedFleet  = "name: notes\nnodes: {min: 4, max: 4}\nrollout: {watch: 0s, compare: report}\n"
)

func serveFollowed(t *testing.T, c *testcluster.Cluster) {
	c.Apply(followedFleet)
	setSecret := c.Rig.Command(c.Context(), "secret", "set", fleet, "KEY")
	setSecret.Stdin = strings.NewReader(followedSecret)
	c.Must(setSecret.Run())
	c.Run("deploy", fleet, testcluster.Program(t, followedApp, ""), "--wait")
}

func wantMasked(t *testing.T, text string) {
	t.Helper()
	if strings.Contains(text, followedSecret) {
		t.Fatalf("a secret is in:\n%s", text)
	}
}

// awaitLogs asks again if a host was too slow to be searched.
func awaitLogs(t *testing.T, c *testcluster.Cluster, flags []string, parts ...string) string {
	t.Helper()
	found := testcluster.Await(c, func() (string, error) {
		out, err := c.Rig.Run(c.Context(), append([]string{"logs", fleet}, flags...)...)
		return string(out), err
	}, func(text string) bool { return hasAll(text, parts...) })
	wantMasked(t, found)
	return found
}

func hasAll(text string, parts ...string) bool {
	return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(text, part) })
}

// answered repeats a request that a stalled cluster has turned away, and returns the app's answer.
func answered(c *testcluster.Cluster, r testcluster.Request) testcluster.Answer {
	return testcluster.Await(c, func() (testcluster.Answer, error) { return c.Do(r), nil }, func(a testcluster.Answer) bool { return a.Status <= http.StatusInternalServerError })
}

func TestOneFailedRequestIsFoundAfterThreeRollouts(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, rig.Options{Args: []string{"--tls"}})
	serveFollowed(t, c)
	const trace = "4bf92f3577b34da6a3ce929d0e0e4736"
	answered(c, post("/alice/id", "", nil))
	id := answered(c, post("/alice/panic", "", http.Header{"Traceparent": {"00-" + trace + "-" + clientSpan + "-01"}, "X-Request-Id": {"req-123"}})).Header.Get("Sluice-Request")
	refused := c.Do(testcluster.Request{Fleet: fleet, Method: http.MethodGet, Path: "/alice", Header: http.Header{"Upgrade": {"websocket"}}}).Header.Get("Sluice-Request")

	var began []time.Time
	for round := range 3 {
		began = append(began, time.Now())
		stop := keepAsking(c)
		c.Run("env", "set", fleet, fmt.Sprint("ROUND=", round), "--wait")
		stop()
	}
	wantNoRoutineAlarms(t, c.Rig.Dir, began)
	wantNoIDToDiffer(t, c)

	about := "cell=alice request=" + id
	for _, filter := range []string{"--request=" + id, "--request=" + trace, "--request=req-123", "--cell=alice", "--lines=0"} {
		awaitLogs(t, c, []string{filter}, `"about to fail" `+about, `"a handler panicked" cell=alice error="out of stock" request=`+id, "followed/main.go", `"a request failed" `+about)
	}
	awaitLogs(t, c, []string{"--cell", "alice"}, `gateway-1 | `, "cell=alice request="+refused, "not a WebSocket handshake")
	recent := awaitLogs(t, c, []string{"--since", began[1].Format(time.RFC3339Nano), "--lines", "0"}, "app.rehearsing=false")
	if strings.Contains(recent, "alice") || strings.Contains(recent, "rehearsing=true") {
		t.Errorf("an earlier request or a rehearsed one is in:\n%s", recent)
	}

	t.Run("on the dashboard", func(t *testing.T) {
		b := browser.Start(t)
		defer keepAsking(c)()
		b.AcceptCertificates()
		b.Open(strings.TrimSpace(c.Run("dashboard")))
		b.AwaitText("#traffic .legend", "release 4: ")
		b.Evaluate(fmt.Sprintf(`document.getElementById("find-request").value = %q`, id))
		b.Click("#search")
		// Like an operator, it searches again if the page says that a stalled host or node did not answer.
		b.Await(`["out of stock", "Requests for alice go to notes-", "Tables: requests ("].every((text) => document.getElementById("found").innerText.includes(text)) ||
			document.querySelector(/Could not|not searched|no node/.test(document.getElementById("found").innerText) ? "#search" : "[data-inspect]")?.click()`)
	})

	c.Run("cell", "delete", fleet, "alice", "--purge", "--yes")
	testcluster.Await(c, func() ([]byte, error) { return c.Rig.Run(c.Context(), "logs", fleet, "--request", id) }, func(left []byte) bool { return len(left) == 0 })
}

func wantNoIDToDiffer(t *testing.T, c *testcluster.Cluster) {
	defer keepAsking(c)()
	c.Apply(strings.Replace(followedFleet, "watch: 0s", "watch: 0s, rehearse: 3s", 1))
	next := testcluster.Program(t, followedApp, "-X main.version=2")
	tried := testcluster.Await(c, func() (protocol.DryRun, error) {
		return rig.JSON[protocol.DryRun](c.Context(), c.Rig.CLI, "deploy", fleet, next, "--dry-run")
	}, func(d protocol.DryRun) bool { return d.Comparison != nil && d.Comparison.Samples > 0 })
	t.Logf("compared: %+v", *tried.Comparison)
	for _, d := range tried.Comparison.Differences {
		if d.Samples*2 > d.Compared && d.Compared > 4 { // A stall may make a few differ.
			t.Errorf("a request's ID is a difference: %v", d)
		}
	}
}

// keepAsking has cells answer with their requests' IDs, and save them, until stop is called.
func keepAsking(c *testcluster.Cluster) (stop func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		client := &http.Client{Transport: &http.Transport{}, Timeout: testcluster.Patience}
		defer client.CloseIdleConnections()
		for i := 0; ; i++ {
			request := testkit.Must(http.NewRequest([]string{http.MethodPost, http.MethodGet}[i%2], fmt.Sprintf("http://%s/user-%d/id", c.Rig.Gateway, i/2%40), nil))
			request.Host = fleet + ".localhost"
			if response, err := client.Do(request); err == nil {
				_, _ = io.Copy(io.Discard, response.Body)
				response.Body.Close()
			}
			select {
			case <-stopping:
				return
			case <-time.After(10 * time.Millisecond):
			}
		}
	}()
	return func() {
		close(stopping)
		<-stopped
	}
}

// wantNoRoutineAlarms fails at a warning or an error that came in each of some rollouts.
// Any other may be right: a busy machine can stall, and another test's cluster can call a port that it once had.
func wantNoRoutineAlarms(t *testing.T, dir string, rollouts []time.Time) {
	t.Helper()
	files := append(testkit.Must(filepath.Glob(dir+"/logs/*.log")), testkit.Must(filepath.Glob(dir+"/host-*/nodes/*/output.log"))...)
	if len(files) < 16 {
		t.Fatalf("only these logs were found: %v", files)
	}
	came, digits := map[string]map[int]bool{}, regexp.MustCompile(`\d+`)
	for _, file := range files {
		for text := range strings.Lines(string(testkit.Must(os.ReadFile(file)))) {
			line := logs.Parse(strings.TrimSpace(text))
			rollout, _ := slices.BinarySearchFunc(rollouts, line.Time, time.Time.Compare)
			if line.Level < slog.LevelWarn || rollout == 0 {
				continue
			}
			kind := digits.ReplaceAllString(line.Message, "")
			if came[kind] == nil {
				came[kind] = map[int]bool{}
			}
			if came[kind][rollout] = true; len(came[kind]) == len(rollouts) {
				t.Fatalf("a sound cluster logs in %s: %s", file, text)
			}
			t.Logf("%s: %s", file, text)
		}
	}
}

// pathsOf counts a trace's spans by their names and their ancestors', from the client's span down.
func pathsOf(spans []span) map[string]int {
	byID, paths := map[string]span{}, map[string]int{}
	for _, s := range spans {
		byID[s.id] = s
	}
	for _, s := range byID {
		path := fmt.Sprintf("%s (%s)", s.name, s.service)
		if s.failed {
			path += " failed"
		}
		for ; s.parent != clientSpan && s.id != ""; s = byID[s.parent] {
			path = byID[s.parent].name + " > " + path
		}
		paths[path]++
	}
	return paths
}

const orderHandler = "gateway > handler POST /order"

// tracedPaths are the least that pathsOf finds in the trace of an order and a panic.
var tracedPaths = map[string]int{
	"gateway (sluice-gateway)": 1, "gateway > queue (notes)": 2, orderHandler + " (notes)": 1, "gateway > save (notes)": 1,
	orderHandler + " > handler OnMail (notes)": 24, orderHandler + " > save (notes)": 24,
	orderHandler + " > handler OnTimer (notes)": 1, orderHandler + " > handler OnAsk (notes)": 1,
	orderHandler + " > task Start (notes)": 1, orderHandler + " > handler OnProgress (notes)": 1, orderHandler + " > handler OnResult (notes)": 1,
	orderHandler + " > task Go > handler Transact (notes)": 1,
	"gateway (sluice-gateway) failed":                      1, "gateway > handler POST /panic (notes) failed": 1,
}

func isWhole(paths map[string]int) bool {
	for path, count := range tracedPaths {
		if paths[path] < count {
			return false
		}
	}
	return true
}

// placement changes when a node is given up, or cells move between nodes.
func placement(c *testcluster.Cluster) (text string) {
	status, _ := rig.JSON[protocol.Status](c.Context(), c.Rig.CLI, "status", fleet) // Without a leader, it has changed too.
	for _, node := range status.NodeList {
		text += fmt.Sprintln(node.Name, node.Ranges)
	}
	return text
}

func TestATraceFollowsARequestThroughAllThatItCauses(t *testing.T) {
	t.Parallel()
	t.Run("http", func(t *testing.T) { followTrace(t, "http/protobuf") })
	t.Run("grpc", func(t *testing.T) { followTrace(t, "grpc") })
}

func followTrace(t *testing.T, over string) {
	testcluster.SkipIfShort(t)
	collector := startCollector(t, over)
	c := testcluster.Start(t, rig.Options{Args: []string{"--tls"}, Env: append(collector.env, "OTEL_TRACES_SAMPLER=parentbased_always_off")})
	serveFollowed(t, c)
	send := func(path, trace, flags string) string {
		return answered(c, post(path, "", http.Header{"Traceparent": {"00-" + trace + "-" + clientSpan + "-" + flags}})).Header.Get("Sluice-Request")
	}
	unsampled := strings.Repeat("f", 32)
	send("/stock/id", unsampled, "00")

	// A trace is promised to be whole only if its cells stay where they are.
	var paths map[string]int
	var id string
	for try := 1; !isWhole(paths); try++ {
		trace, before := fmt.Sprintf("%x", sha256.Sum256([]byte{byte(try)}))[:32], placement(c)
		id = send("/alice/order", trace, "01")
		send("/alice/panic", trace, "01")
		paths = testcluster.Await(c, func() (map[string]int, error) {
			spans, err := collector.spansOf(trace)
			return pathsOf(spans), err
		}, func(paths map[string]int) bool { return isWhole(paths) || try < 4 && placement(c) != before })
	}
	if spans, err := collector.spansOf(unsampled); len(spans) > 0 || err != nil {
		t.Errorf("a trace that is not sampled has %v, %v", spans, err)
	}
	awaitLogs(t, c, []string{"--request", id}, "did-mail cell=ledger-23", "did-timer", "did-task", "did-progress", "did-result", "did-transaction", "did-question cell=stock")
}

func TestAFailedRequestOfATypeScriptAppIsFound(t *testing.T) {
	t.Parallel()
	tsapp.Versions(t)
	c, dir := testcluster.Start(t, rig.Options{}), tsapp.New(t)
	tsapp.Write(dir, "src/index.ts", `export default { fetch() { console.log("about to fail"); throw new Error("out of stock"); } };`)
	c.Apply("name: notes")
	c.Run("deploy", fleet, dir, "--wait")
	id := answered(c, post("/alice/order", "", nil)).Header.Get("Sluice-Request")
	awaitLogs(t, c, []string{"--request", id}, `"about to fail" cell=alice request=`+id, "out of stock", "src/index.ts:1", `"a request failed"`)
}

func TestCollectorsNeedNoSecret(t *testing.T) {
	t.Parallel()
	s := testcluster.NewSite(t, testcluster.SiteOptions{OneAddress: true})
	s.Add("store", "store")
	s.Add("controller", "controller")
	gateway, host := s.Add("gateway", "gateway", "--access-log"), s.Add("supervisor", "host", "--forward-logs")
	s.Must(s.Init())
	s.Join(s.Machines...)
	serveFollowed(t, s.Cluster)
	await := func(look func() string, parts ...string) {
		text := testcluster.Await(s.Cluster, func() (string, error) { return look(), nil }, func(text string) bool { return hasAll(text, parts...) })
		wantMasked(t, text)
	}
	for range 2 { // The second supervisor finds the nodes running.
		id := answered(s.Cluster, post("/alice/panic", "", nil)).Header.Get("Sluice-Request")
		await(gateway.Log, `"request":"`+id+`","fleet":"notes","cell":"alice"`)
		await(host.Log, `msg="about to fail" fleet=notes node=notes-r1-`, "cell=alice request="+id+" key=")
		host.Kill()
		host.Start()
	}
	await(func() string {
		response, err := http.Get("http://" + host.MetricsAddr() + "/metrics/nodes")
		if err != nil {
			return err.Error()
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return string(body)
	}, `sluice_node_errors_total{fleet="notes",node="notes-r1-`, "sluice_node_handler_seconds_bucket{")
}
