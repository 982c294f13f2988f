package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

// needing makes an app ask for a range of versions of Node.js.
func needing(dir, versions string) string {
	tsapp.Write(dir, "package.json", fmt.Sprintf(`{"engines": {"node": %q}}`, versions))
	return dir
}

// wantFailureSaying runs a command that must exit with the code, and say each of the texts.
func wantFailureSaying(t *testing.T, c *testcluster.Cluster, code int, args []string, texts ...string) {
	t.Helper()
	out, err := c.Rig.Run(c.Context(), args...)
	exit, _ := errors.AsType[*rig.ExitError](err)
	if exit == nil || exit.Code != code {
		t.Fatalf("%q printed %s, and ended with %v", args, out, err)
	}
	for _, want := range texts {
		if said := string(out) + exit.Stderr; !strings.Contains(strings.Join(strings.Fields(said), " "), want) {
			t.Fatalf("want %q in:\n%s", want, said)
		}
	}
}

func wantStatusAndBody(t *testing.T, c *testcluster.Cluster, r testcluster.Request, want string) {
	t.Helper()
	if a := c.Do(r); strings.TrimSpace(fmt.Sprint(a.Status, " ", a.Body)) != want {
		t.Fatalf("%s %s: got %d %s, want %s", r.Method, r.Path, a.Status, a.Body, want)
	}
}

func postTo(fleet, path, body string) testcluster.Request {
	return testcluster.Request{Fleet: fleet, Method: http.MethodPost, Path: path, Body: body}
}

// keepSending sends requests until stop is called, and returns once it has sent some.
func keepSending(t *testing.T, c *testcluster.Cluster, request func(cell string) []testcluster.Request) (stop func()) {
	var client sync.WaitGroup
	var over atomic.Bool
	var rounds atomic.Int64
	client.Go(func() {
		for ; !over.Load(); time.Sleep(20 * time.Millisecond) {
			for _, r := range request(fmt.Sprint("/cell-", rounds.Add(1)%20)) {
				c.Do(r)
			}
		}
	})
	testkit.Eventually(t, "there is traffic", func() bool { return rounds.Load() > 20 })
	return func() {
		over.Store(true)
		client.Wait()
	}
}

func guestsOf(c *testcluster.Cluster) []proc.Resident {
	return slices.DeleteFunc(proc.Residents(c.Rig.Dir), func(p proc.Resident) bool { return !strings.HasPrefix(p.Command, "sluice-guest-") })
}

func TestAFleetGoesFromGoToTypeScriptAndBack(t *testing.T) {
	versions := tsapp.Versions(t)
	twin := tsapp.Copy(t, "notes", "hono")
	c, load := loadedFleet(t)
	for _, nodeJS := range versions {
		c.Run("deploy", fleet, needing(twin, nodeJS.Version), "--wait")
		load.AwaitAnswers(rate)
	}
	c.Run("deploy", fleet, testcluster.Notes(t, "v2"), "--wait")
	c.Run("rollback", fleet, "--wait")
	load.AwaitAnswers(rate)
	if len(guestsOf(c)) == 0 {
		t.Fatal("the rollback has not brought the guests back")
	}
	c.Run("rollback", fleet, "--to", "1", "--wait")
	load.AwaitAnswers(rate)
	if tally := load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests failed during the rollouts: %+v", tally)
	}
	testkit.Eventually(t, "every guest has ended with its node", func() bool { return len(guestsOf(c)) == 0 })
}

func TestANewTypeScriptAppInstallsItsPackageFromAnArchive(t *testing.T) {
	tsapp.Versions(t)
	compiler, types := tsapp.Installed(t, "typescript"), tsapp.Installed(t, "@types")
	t.Parallel()
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	dir := filepath.Join(t.TempDir(), "my app")
	c.Run("init", "--lang", "typescript", "--name", fleet, dir)
	run := func(args ...string) {
		t.Helper()
		cmd := exec.CommandContext(c.Context(), args[0], args[1:]...)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "SLUICE="+c.Rig.Sluice)
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%q: %v\n%s", args, err, output)
		}
	}
	run("npm", "pkg", "delete", "devDependencies") // Those would need a registry.
	run("npm", "install", "--offline", "--no-audit", "--no-update-notifier", "--cache", t.TempDir())
	c.Must(os.Symlink(types, filepath.Join(dir, "node_modules/@types")))
	run("node", filepath.Join(compiler, "bin/tsc"))
	run("node", "--test")
	run("node", writeAskingApp(dir))

	c.Run("apply", "-f", filepath.Join(dir, "fleet.yaml"))
	c.Run("deploy", fleet, dir, "--wait")
	wantStatusAndBody(t, c, postTo(fleet, "/alice/count", ""), `200 {"cell":"alice","count":1}`)

	// Guests outlive their supervisor, and the next one can replace them.
	testkit.Eventually(t, "each node has a spare guest", func() bool { return len(guestsOf(c)) >= 4 })
	before, supervisor := guestsOf(c), c.AwaitProcess(role("supervisor"))
	c.Must(syscall.Kill(supervisor.PID, syscall.SIGKILL))
	c.AwaitProcess(successorOf(supervisor))
	for _, guest := range before {
		if !slices.Contains(guestsOf(c), guest) {
			t.Fatalf("%v has ended with its supervisor", guest)
		}
		c.Must(syscall.Kill(guest.ID.PID, syscall.SIGKILL))
	}
	testkit.Eventually(t, "those have been replaced", func() bool {
		now := guestsOf(c)
		return len(now) >= 4 && !slices.ContainsFunc(now, func(p proc.Resident) bool { return slices.Contains(before, p) })
	})
	wantStatusAndBody(t, c, postTo(fleet, "/alice/count", ""), `200 {"cell":"alice","count":2}`)
}

func TestHonoAndDrizzleWorkAndAPreviewOfThemIsConfined(t *testing.T) {
	versions := tsapp.Versions(t)
	shop := tsapp.Copy(t, "shop", "hono", "drizzle-orm")
	t.Parallel()
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	listed := &httptest.Server{Listener: testkit.Must(net.Listen("tcp", "127.0.0.2:0")), Config: &http.Server{Handler: http.NotFoundHandler()}}
	listed.Start()
	defer listed.Close()
	c.Apply(fmt.Sprintf("name: notes\npreviews: {outbound: [%s]}", listed.Listener.Addr()))
	c.Run("deploy", fleet, shop, "--wait")

	news := testkit.Must(http.NewRequestWithContext(c.Context(), http.MethodGet, "http://"+c.Rig.Gateway+"/a/news", nil))
	news.Host = fleet + ".localhost"
	stream := testkit.Must(http.DefaultClient.Do(news))
	defer stream.Body.Close()
	shopIn := func(fleet string) {
		t.Helper()
		wantStatusAndBody(t, c, postTo(fleet, "/a/items", `["cup", "pot", "cup"]`), "409 one of those exists")
		wantStatusAndBody(t, c, postTo(fleet, "/a/items", `["pot"]`), "201")
		wantStatusAndBody(t, c, postTo(fleet, "/a/items/pot/sale", ""), `200 [{"id":1}]`)
		wantStatusAndBody(t, c, testcluster.Request{Fleet: fleet, Method: http.MethodGet, Path: "/a/items"},
			`200 [{"id":1,"name":"pot","sold":true,"added":"1970-01-01T00:00:00.000Z","picture":{"type":"Buffer","data":[0,255]}}]`)
	}
	shopIn(fleet)
	const event = "id: pot\nevent: added\ndata: two\ndata: lines\n\n"
	if got, _ := io.ReadAll(io.LimitReader(stream.Body, int64(len(event)))); string(got) != event {
		t.Errorf("the stream began with %q", got)
	}

	service := httptest.NewServer(http.NotFoundHandler())
	defer service.Close()
	targets := fmt.Sprintf(`{"file": %q, "url": %q}`, filepath.Join(shop, "package.json"), service.URL)
	wantStatusAndBody(t, c, postTo(fleet, "/a/attempts", targets), `200 ["own file","other file","network","process"]`)
	for i, nodeJS := range versions {
		name := fmt.Sprint("pr-", i)
		c.Run("preview", "create", fleet, name, needing(shop, nodeJS.Version), "--wait")
		shopIn(name + "." + fleet)
		wantStatusAndBody(t, c, postTo(name+"."+fleet, "/a/attempts", targets), `200 ["own file"]`)
		allowed := strings.Replace(targets, service.URL, listed.URL, 1)
		wantStatusAndBody(t, c, postTo(name+"."+fleet, "/a/attempts", allowed), `200 ["own file","network"]`)
	}
}

func TestABadTypeScriptReleaseGetsAVerdictThatNamesItsCause(t *testing.T) {
	tsapp.Versions(t)
	shop := func(old, new string) string {
		dir := tsapp.Copy(t, "shop", "hono", "drizzle-orm")
		tsapp.Edit(t, dir, old, new)
		return dir
	}
	good := shop("", "")
	t.Parallel()
	c := testcluster.Start(t, rig.Options{})
	c.Apply("name: notes\nnodes: 2\n")
	c.Run("deploy", fleet, good, "--wait")
	defer keepSending(t, c, func(cell string) []testcluster.Request { return []testcluster.Request{get(cell + "/about")} })()

	wantFailureSaying(t, c, 2, []string{"deploy", fleet, shop(`from "hono"`, `from "honno"`)}, `src/index.ts:5:22: Could not resolve "honno"`)
	for _, bad := range [][2]string{
		{needing(shop("", ""), ">=999"), "the release needs Node.js >=999, and the PATH of the host's supervisor has only"},
		{shop("const routes =", "JSON.parse('{'); const routes ="), "failed to load at index.ts:18: SyntaxError"},
		{shop(`"EUR"`, `JSON.parse("null").currency`), "at index.ts:25: TypeError"},
	} {
		wantFailureSaying(t, c, 1, []string{"deploy", fleet, bad[0], "--wait", "--rollback-on-failure"}, bad[1])
		wantStatusAndBody(t, c, get("/a/about"), `200 {"currency":"EUR"}`)
		c.Await(fleet, rig.Status.Ready)
	}
}

func TestTypeScriptReleasesAreComparedWhereTheyCanReachNothing(t *testing.T) {
	versions := tsapp.Versions(t)
	shop := tsapp.Copy(t, "shop", "hono", "drizzle-orm")
	t.Parallel()
	testcluster.SkipIfShort(t)
	c := testcluster.Start(t, rig.Options{})
	c.Apply("name: notes\nnodes: 2\nrollout: {watch: 0s, rehearse: 8s, compare: hold}\n")
	c.Run("deploy", fleet, shop, "--wait")

	var calls atomic.Int64
	service := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if calls.Add(1); r.Header.Get("Rehearsing") != "false" {
			t.Error("a rehearsed write has reached the service")
		}
	}))
	defer service.Close()
	stop := keepSending(t, c, func(cell string) []testcluster.Request {
		return []testcluster.Request{postTo(fleet, cell+"/items", fmt.Sprintf(`["%d"]`, time.Now().UnixNano())), postTo(fleet, cell+"/attempts", fmt.Sprintf(`{"url": %q}`, service.URL))}
	})
	defer stop()

	// Only a write shows this, and only in its rows.
	tsapp.Edit(t, shop, "new Date(0)", "new Date(1000)")
	wantFailureSaying(t, c, 1, []string{"deploy", fleet, needing(shop, versions[len(versions)-1].Version), "--wait"}, "POST /items", "added", "sluice rollout accept")
	if stop(); calls.Load() == 0 {
		t.Error("not even real writes have reached the service")
	}
	c.Run("rollout", "accept", fleet)
	c.Await(fleet, rig.Status.Ready)
}
