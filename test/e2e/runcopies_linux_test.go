package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

// A run waits for a signal. The last release's program, which has no function for it, copies and restores it. A backup's copy is held, and goes on when it is resumed.
func TestNoCopyOfACellLeavesItsRunsOut(t *testing.T) {
	old, agent := appOfLastRelease(t, "runless"), testcluster.Program(t, "./test/faults/agent", "")
	t.Parallel()
	var calls atomic.Int64
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		calls.Add(1)
		fmt.Fprint(w, strings.Replace(r.FormValue("round"), "4", "stop", 1))
	}))
	defer service.Close()
	c, dir := testcluster.Start(t, rig.Options{Hosts: 1}), t.TempDir()
	for _, name := range []string{"agents", "drill"} {
		c.Apply(fmt.Sprintf("name: %s\nnodes: 1\nrollout: {watch: 0s, rehearse: 0s, compare: report}\nenv: {SERVICE: %q}\n", name, service.URL))
	}
	post := func(fleet, path string) { c.Do(testcluster.Request{Fleet: fleet, Method: http.MethodPost, Path: path}) }
	awaitRun := func(fleet, want string) {
		testcluster.Await(c, func() (string, error) { return c.Run("run", "list", fleet, "ada"), nil }, func(listed string) bool { return strings.Contains(listed, want) })
	}
	c.Run("deploy", "agents", old, "--wait")
	post("agents", "/bob/")
	c.Run("deploy", "agents", agent, "--wait")
	post("agents", "/ada/start")
	awaitRun("agents", "nudge")

	c.Run("rollback", "agents", "--wait")
	backups := filepath.Join(dir, "backups")
	c.Run("backup", "create", "agents", backups)
	c.Run("deploy", "drill", old, "--wait")
	c.Run("backup", "restore", "drill", backups)
	awaitRun("drill", "held")

	c.Run("deploy", "agents", agent, "--wait")
	c.Run("deploy", "drill", agent, "--wait")
	post("drill", "/ada/nudge")
	awaitRun("drill", "held")
	post("agents", "/ada/nudge")
	awaitRun("agents", "done")
	awaitRun("drill", "held")
	c.Run("run", "resume", "drill", "--all")
	awaitRun("drill", "done")
	if calls.Load() != 6 {
		t.Errorf("the service has had %d calls, want 4 and then one of each fleet", calls.Load())
	}
}
