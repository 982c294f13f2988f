package role_test

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/testkit"
)

// outsideServer is on a loopback address that the test's cluster does not use. It redirects /to/ADDR there.
func outsideServer(t *testing.T, calls *atomic.Int32) (addr string) {
	server := &httptest.Server{Listener: testkit.Must(net.Listen("tcp", "127.0.0.2:0")), Config: &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			calls.Add(1)
			if to, ok := strings.CutPrefix(r.URL.Path, "/to/"); ok {
				http.Redirect(w, r, "http://"+to+"/healthz", http.StatusFound)
			} else {
				fmt.Fprint(w, "outside got ", r.URL.RawQuery)
			}
		}),
	}}
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// Every address that is called is this test's own cluster's, or its own servers'.
func TestAPreviewRunsARealApp(t *testing.T) {
	if err := sandbox.Check(); err != nil {
		t.Skip("this machine cannot confine: ", err)
	}
	t.Parallel()
	var listedCalls, unlistedCalls atomic.Int32
	listed, unlisted := outsideServer(t, &listedCalls), outsideServer(t, &unlistedCalls)
	caller := testcluster.Program(t, "./internal/cli/role/testdata/caller", "")
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	c.ServeNotes(1)
	c.Run("env", "set", "notes", "MODE=live")
	c.Run("env", "set", "notes", "MODE=test", "--previews")
	secret := c.Rig.Command(c.Context(), "secret", "set", "notes", "KEY", "--previews")
	secret.Stdin = strings.NewReader("test-key\n")
	c.Must(secret.Run())
	if own, shared := c.Run("secret", "list", "notes"), c.Run("secret", "list", "notes", "--previews"); own != "" || shared != "KEY\n" {
		t.Errorf("the fleet's secrets are %q, and its previews' %q", own, shared)
	}
	job := filepath.Join(t.TempDir(), "job.json")
	c.Must(os.WriteFile(job, []byte(c.Run("preview", "token", "create", "notes", "ci")), 0o600))
	create := func() { c.Run("--context", job, "preview", "create", "notes", "pr", caller, "--wait") }
	expect := func(target, want string) {
		t.Helper()
		for _, client := range []string{"default", "own"} {
			if answer := c.Do(testcluster.Request{Fleet: "pr.notes", Method: http.MethodPost, Path: "/cell/" + client, Body: "http://" + target}); !strings.Contains(answer.Body, want) {
				t.Errorf("%s, by the %s transport: got %+v, want %s", target, client, answer, want)
			}
		}
	}
	create()
	expect(listed, "previews.outbound")

	// An operator's mistake: the list names every port of the cluster.
	operator := testkit.Must(cluster.ReadContext(c.Rig.Context))
	own := append([]string{c.Rig.Gateway, "localhost:" + strings.Split(operator.Store.Endpoints[0], ":")[2]}, operator.Admin...)
	for _, p := range testkit.Must(rig.JSON[[]fleet.Process](c.Context(), c.Rig.CLI, "ps")) {
		if p.Role != "store" {
			own = append(own, p.Addr)
		}
	}
	c.Apply(fmt.Sprintf("name: notes\nrollout: {watch: 0s}\npreviews: {outbound: [%s, %s]}", listed, strings.Join(own, ", ")))
	create()
	expect(listed, "outside got mode=test&key=test-key")
	expect(unlisted, "previews.outbound")
	expect(listed+"/to/"+unlisted, "previews.outbound")
	for _, addr := range own {
		expect(addr, "the cluster's own")
		expect(listed+"/to/"+addr, "the cluster's own")
	}
	if log := c.Run("--context", job, "logs", "pr.notes"); !strings.Contains(log, "calling with [secret]") || strings.Contains(log, "test-key") {
		t.Errorf("its log is\n%s", log)
	}

	// The list outlasts the supervisor.
	c.Must(c.AwaitProcess(func(p rig.Process) bool { return p.Role == "supervisor" }).Signal(syscall.SIGKILL))
	expect(listed, "outside got")
	expect(own[0], "the cluster's own")
	if unlistedCalls.Load() != 0 {
		t.Error("a server that is not on the list was called")
	}

	c.Do(testcluster.Request{Fleet: "notes", Method: http.MethodPost, Path: "/alice/notes", Body: "a fixture"})
	file := filepath.Join(t.TempDir(), "alice.db")
	c.Run("cell", "export", "notes", "alice", file)
	c.Run("--context", job, "preview", "create", "notes", "seeded", testcluster.Notes(t, "v1"), "--wait")
	c.Run("--context", job, "cell", "import", "seeded.notes", "alice", file)
	if answer := c.Do(testcluster.Request{Fleet: "seeded.notes", Method: http.MethodGet, Path: "/alice/notes"}); !strings.Contains(answer.Body, "a fixture") {
		t.Errorf("the imported cell answers %+v", answer)
	}
	if _, err := c.Rig.Run(c.Context(), "--context", job, "cell", "import", "notes", "bob", file); err == nil {
		t.Error("the preview token imported into the parent")
	}
	if events := c.Run("events", "seeded.notes"); !strings.Contains(events, `ci (preview token): cell import "alice"`) {
		t.Errorf("its events are\n%s", events)
	}
}
