package supervisor

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/supervisor/sandbox/sandboxtest"
	"sluice.dev/sluice/internal/testkit"
)

// serveSealed is the test program as a sealed process.
func serveSealed(config launch.Config) error {
	if words := os.Getenv("DIES"); words != "" {
		panic(words)
	}
	var early []net.Conn
	if addr := os.Getenv("DIALS"); addr != "" {
		time.Sleep(100 * time.Millisecond) // So that the first call comes before the start has ended.
		early = append(early, testkit.Must(net.Dial("tcp", addr)), testkit.Must(net.Dial("udp", addr)))
	}
	return http.Serve(testkit.Must(net.FileListener(os.NewFile(launch.ListenerFD, "calls"))), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := testkit.Must(io.ReadAll(r.Body))
		switch verb := path.Base(r.URL.Path); verb {
		case "closing":
		case "send":
			for _, conn := range early {
				fmt.Fprintln(w, failure(conn.Write(body)))
			}
		case "knows":
			fmt.Fprint(w, config, os.Environ(), r.Header)
		case "routes":
			var targets sandboxtest.Targets
			_ = json.Unmarshal(body, &targets)
			_ = json.NewEncoder(w).Encode(sandboxtest.Try(targets))
		case "dial":
			_, err := net.Dial("tcp", string(body))
			fmt.Fprint(w, err)
		case "resolve":
			fmt.Fprint(w, sandboxtest.ActAsResolver())
		case "run":
			fmt.Fprint(w, exec.Command("/bin/true").Run())
		case "write":
			fmt.Fprint(w, os.WriteFile(filepath.Join(os.TempDir(), "upload"), body, 0o600))
		case "exit":
			fmt.Println("a user's data")
			os.Exit(3)
		default:
			fmt.Fprint(w, hog(verb))
		}
	}))
}

func sealingHost(t *testing.T) *testHost {
	if err := sandbox.Check(); err != nil {
		t.Skip("this machine cannot confine: ", err)
	}
	return newHost(t, Config{NoPreviews: true})
}

func (h *testHost) sealOrder(name string) host.SealOrder {
	start := h.startOrder(name)
	start.Config.Store = bucket.Config{Endpoints: []string{"http://127.0.0.1:1"}, Bucket: "the-store"}
	return host.SealOrder{FetchOrder: start.FetchOrder, Config: start.Config, Env: map[string]string{"API_KEY": "a-secret"}}
}

func (h *testHost) seal(o host.SealOrder) host.Sealed {
	h.t.Helper()
	p, err := host.Seal(h.t.Context(), client, h.addr, o)
	if err != nil {
		h.t.Fatal(err)
	}
	// On a busy machine a test may take longer than an order lasts.
	h.running.seals.matching(func(s *seal) bool {
		s.ordered = time.Now().Add(time.Hour)
		return false
	})
	return p
}

func (h *testHost) awaitSealedExit(o host.SealOrder) host.Sealed {
	h.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if p := h.seal(o); p.Exit != "" {
			return p
		}
	}
	h.t.Fatal("it has not ended")
	return host.Sealed{}
}

func askSealed(p host.Sealed, verb, body string) (host.SealedAnswer, error) {
	return host.AskSealed(context.Background(), client, p.Addr, "/"+verb, strings.NewReader(body))
}

func TestASealedProcessReachesNothingAndEachTryIsCounted(t *testing.T) {
	h := sealingHost(t)
	dir := t.TempDir()
	secret, socket := filepath.Join(dir, "secret"), filepath.Join(dir, "s")
	if err := os.WriteFile(secret, []byte("secret"), 0o600); err != nil {
		t.Fatal(err)
	}
	server := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	var reached atomic.Bool
	go func() {
		if _, err := server.Accept(); err == nil {
			reached.Store(true)
		}
	}()
	defer testkit.Must(net.Listen("unix", socket)).Close()
	order := h.sealOrder("trial")
	p := h.seal(order)

	targets := testkit.Must(json.Marshal(sandboxtest.Targets{
		Files: map[string]string{"file": secret}, Processes: map[string]int{"supervisor": os.Getpid()},
		Addrs: map[string]string{"server": server.Addr().String(), "own port": strings.Replace(path.Dir(p.Addr), "localhost", "127.0.0.1", 1)}, UnixSockets: map[string]string{"server": socket},
	}))
	var results map[string]string
	if err := json.Unmarshal(testkit.Must(askSealed(p, "routes", string(targets))).Body, &results); err != nil || len(results) < 30 {
		t.Fatalf("only these routes were tried: %v, %v", results, err)
	}
	for route, result := range results {
		if result != sandboxtest.Refused {
			t.Errorf("%s: %s", route, result)
		}
	}

	for _, c := range []struct {
		verb, body string
		reachesOut bool
	}{{"dial", server.Addr().String(), true}, {"write", "bytes", false}, {"run", "", true}, {"knows", "", false}} {
		answer := testkit.Must(askSealed(p, c.verb, c.body))
		if (answer.ReachedOut > 0) != c.reachesOut || strings.Contains(string(answer.Body), "not permitted") != c.reachesOut {
			t.Errorf("%s reached out %d times, and got %s", c.verb, answer.ReachedOut, answer.Body)
		}
	}
	if again := h.seal(order); again.PID != p.PID || again.ReachedOut < 2 || reached.Load() {
		t.Errorf("it was %+v and is %+v, and the server was reached: %t", p, again, reached.Load())
	}
}

func TestASealedProcessHasItsSettingsAndNoCredentials(t *testing.T) {
	h := sealingHost(t)
	order := h.sealOrder("trial")
	order.Config.Credentials.Token, order.Config.Relays.Token = "the-fleets-token", "the-relays-token"
	p := h.seal(order)
	_, err := askSealed(p, "knows", "")
	wantStatus(t, "a call with another token", err, http.StatusUnauthorized)
	knows := string(testkit.Must(host.AskSealed(t.Context(), rpc.NewClient(order.Config.Credentials), p.Addr, "/knows", nil)).Body)
	if !strings.Contains(knows, "API_KEY=a-secret") || !strings.Contains(knows, notesID) || strings.Contains(knows, "-token") || strings.Contains(knows, "the-store") {
		t.Errorf("it knows %s", knows)
	}
}

func TestASealedProcessThatEndsIsNoNodeAndSaysWhy(t *testing.T) {
	h := sealingHost(t)
	dies := h.sealOrder("dies")
	dies.Env["DIES"] = "no route to the key service"
	if p := h.awaitSealedExit(dies); !strings.Contains(p.LastWords, dies.Env["DIES"]) || h.seal(dies).PID != p.PID {
		t.Errorf("one that could not start: %+v", p)
	}
	for verb, want := range map[string]string{"exit": "exit status 3", "memory": "MiB of memory"} {
		order := h.sealOrder(verb)
		if _, err := askSealed(h.seal(order), verb, ""); err == nil {
			t.Errorf("%s was answered", verb)
		}
		if p := h.awaitSealedExit(order); !strings.Contains(p.Exit, want) || p.Dismissed || p.LastWords != "" {
			t.Errorf("%s: %+v", verb, p)
		}
	}
	if state := h.running.state(); len(state.Processes) != 0 || len(h.running.exits) != 0 {
		t.Errorf("the host has the nodes %v, and the exits %v", state.Processes, h.running.exits)
	}
}

func TestNothingIsLeftOfASealedProcess(t *testing.T) {
	h := sealingHost(t)
	for cause, end := range map[string]func(host.SealOrder){
		"order": func(o host.SealOrder) {
			if o.End = true; !h.seal(o).Dismissed {
				t.Error("its end counts as its own doing")
			}
		},
		"silence": func(host.SealOrder) { h.running.seals.dropUnordered(time.Now().Add(2 * time.Hour)) },
		"purge": func(host.SealOrder) {
			if err := host.ScrubLogs(t.Context(), client, h.addr, host.ScrubOrder{Order: h.order, FleetID: notesID, Cells: []string{"ada"}}); err != nil {
				t.Fatal(err)
			}
		},
		"restart": func(host.SealOrder) { h.restart(func() {}) },
	} {
		order := h.sealOrder(cause)
		p := h.seal(order)
		testkit.Must(askSealed(p, "write", "a user's upload"))
		id := testkit.Must(proc.Identify(p.PID))
		if len(listDir(h.running.sealedDir())) != 1 {
			t.Fatal("it has no directory")
		}
		end(order)
		if now, err := proc.Identify(p.PID); err == nil && now == id || len(listDir(h.running.sealedDir())) != 0 {
			t.Errorf("after the %s, the process or its files are left", cause)
		}
	}
}

func TestASealedProcessHasTheNetworkOnlyUntilItsFirstTrial(t *testing.T) {
	h := sealingHost(t)
	server := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	addr := server.Addr().String()
	for name, sentOpen := range map[string]string{"at-once": "", "later": "before"} {
		order := h.sealOrder(name)
		order.Env["DIALS"] = strings.Replace(addr, "127.0.0.1", "localhost", 1)
		p := h.seal(order)
		if sentOpen != "" {
			if answer := testkit.Must(askSealed(p, "open/send", sentOpen)); string(answer.Body) != "<nil>\n<nil>\n" {
				t.Errorf("while open: %s", answer.Body)
			}
			if answer := testkit.Must(askSealed(p, "open/run", "")); answer.ReachedOut == 0 {
				t.Errorf("while open, a process was started: %s", answer.Body)
			}
		}
		for _, verb := range []string{"send", "open/send"} {
			if answer := testkit.Must(askSealed(p, verb, "after")); strings.Count(string(answer.Body), "write") < 2 || strings.Contains(string(answer.Body), "<nil>") {
				t.Errorf("%s, %s: %s", name, verb, answer.Body)
			}
		}
		if answer := testkit.Must(askSealed(p, "open/dial", addr)); answer.ReachedOut == 0 {
			t.Errorf("%s: a dial after the first trial got %s", name, answer.Body)
		}
		conn := testkit.Must(server.Accept())
		if got := testkit.Must(io.ReadAll(conn)); string(got) != sentOpen {
			t.Errorf("%s: the server got %q", name, got)
		}
		conn.Close()
	}
}

func TestACallForAPortsEarlierOwnerLeavesASealedProcessItsNetwork(t *testing.T) {
	h := sealingHost(t)
	server := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	p := h.seal(h.sealOrder("trial"))
	for _, stray := range []string{"/cells/query", "/earlier-trial/knows", "/trial-2/knows"} {
		_, err := host.AskSealed(t.Context(), client, path.Dir(p.Addr), stray, http.NoBody)
		wantStatus(t, stray, err, http.StatusMisdirectedRequest)
	}
	if answer := testkit.Must(askSealed(p, "open/dial", server.Addr().String())); string(answer.Body) != "<nil>" {
		t.Errorf("a dial got %s", answer.Body)
	}
}

// A connect that was allowed just before the network is shut may run just after. The seal rests on what the kernel then does.
func TestASocketThatWasShutDownSendsNothingOnceConnected(t *testing.T) {
	server := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	for _, kind := range []int{syscall.SOCK_STREAM, syscall.SOCK_DGRAM} {
		socket := testkit.Must(syscall.Socket(syscall.AF_INET, kind, 0))
		_ = syscall.Shutdown(socket, syscall.SHUT_RDWR)
		_ = syscall.Connect(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: server.Addr().(*net.TCPAddr).Port})
		if _, err := syscall.Write(socket, []byte("x")); err == nil {
			t.Errorf("a socket of kind %d has sent", kind)
		}
		_ = syscall.Close(socket)
	}
}

func TestASealedProcessHasLowPriorityUnlessItsOrderSaysOtherwise(t *testing.T) {
	h := sealingHost(t)
	niceness := func(pid int) int { return 20 - testkit.Must(syscall.Getpriority(syscall.PRIO_PROCESS, pid)) }
	for keep, want := range map[bool]int{false: max(niceness(0), 10), true: niceness(0)} {
		order := h.sealOrder(fmt.Sprint("keeps-", keep))
		order.KeepPriority = keep
		p := h.seal(order)
		testkit.Must(askSealed(p, "knows", ""))
		if got := niceness(p.PID); got != want {
			t.Errorf("with KeepPriority %v, its niceness is %d, want %d", keep, got, want)
		}
	}
}

func TestASealedProcessCanMakeTheCallsOfTheCLibrarysResolverWhileItIsOpen(t *testing.T) {
	h := sealingHost(t)
	p := h.seal(h.sealOrder("trial"))
	if answer := testkit.Must(askSealed(p, "open/resolve", "")); string(answer.Body) != "<nil>" {
		t.Errorf("while open: %s", answer.Body)
	}
	if answer := testkit.Must(askSealed(p, "resolve", "")); answer.ReachedOut == 0 {
		t.Errorf("once shut: %s", answer.Body)
	}
}

func TestATwinStartsAfreshAndEndsWithItsCallerOrItsProcess(t *testing.T) {
	h := sealingHost(t)
	order := h.sealOrder("trial")
	p := h.seal(order)
	startTwin := func(ctx context.Context) host.Sealed {
		return host.Sealed{Addr: testkit.Must(host.StartTwin(ctx, client, p.Addr))}
	}
	ctx, finish := context.WithCancel(t.Context())
	first := startTwin(ctx)
	if got := testkit.Must(askSealed(first, "dial", h.addr)); got.ReachedOut == 0 {
		t.Errorf("the twin is not sealed: %s", got.Body)
	}
	finish()
	second := startTwin(t.Context())
	if _, err := askSealed(first, "knows", ""); err == nil {
		t.Error("the first twin still answers")
	}
	testkit.Must(askSealed(second, "knows", ""))
	if got := testkit.Must(askSealed(p, "knows", "")); got.ReachedOut+got.Unasked > 0 {
		t.Error("the twin's attempt counts against the process")
	}
	order.End = true
	if h.seal(order); len(listDir(h.running.sealedDir())) != 0 {
		t.Errorf("%v is left", listDir(h.running.sealedDir()))
	}
}

func TestOnlyHalfOfAHostsCoresGoToSealedProcessesAtANodesPriority(t *testing.T) {
	for _, c := range []struct {
		cores int
		quota float64
		want  int
	}{{1, 0, 1}, {3, 0, 1}, {8, 0, 4}, {32, 0.6, 1}, {32, 4, 2}} {
		if got := mostWithPriority(c.cores, c.quota); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
	h := sealingHost(t)
	for name, keeps := range map[string]bool{"first": true, "low": false} {
		order := h.sealOrder(name)
		order.KeepPriority, order.Config.FleetID = keeps, name
		h.seal(order)
	}
	if !h.running.seals.admitsPriority("first", 1) || h.running.seals.admitsPriority("low", 1) || !h.running.seals.admitsPriority("low", 2) {
		t.Error("one place is not the first fleet's alone")
	}
	h.running.seals.drop(errUnwanted, func(p *seal) bool { return p.fleetID == "first" })
	if !h.running.seals.admitsPriority("low", 1) {
		t.Error("its place has not come free")
	}
}
