package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	record "sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

func errands(t *testing.T, version string) string {
	return testcluster.Program(t, "./test/e2e/testdata/errands", "-X main.version="+version)
}

func awaitLog(c *testcluster.Cluster, fleet, cell, want string) {
	read := get("/" + cell + "/log")
	read.Fleet = fleet
	testcluster.Await(c, func() (string, error) { return c.Do(read).Body, nil }, func(log string) bool { return log == want })
}

// With a surge of one, the second step could not begin if the first old node counted while it waits.
func TestTasksOutlastARolloutAndItsLeader(t *testing.T) {
	t.Parallel()
	const busy = 40
	c, dir := testcluster.Start(t, rig.Options{}), t.TempDir()
	c.Apply(fmt.Sprintf("name: %s\nnodes: 3\nenv: {DIR: %q}\nrollout: {watch: 0s, surge: 1}\n", fleet, dir))
	c.Run("deploy", fleet, errands(t, "v1"), "--wait")
	for cell := range busy {
		c.Do(post(fmt.Sprint("/", cell, "/start"), "", nil))
	}
	deployed := background(c, "deploy", fleet, errands(t, "v2"), "--wait")
	waits := func(s rig.Status) bool { return strings.Contains(s.Reason, "to finish its tasks") }
	c.Await(fleet, waits)
	old := c.AwaitProcess(leader)
	c.Must(old.Kill(c.Context()))
	c.AwaitProcess(func(p rig.Process) bool { return p.Leader && p.PID != old.PID })
	time.Sleep(11 * time.Second) // That is longer than a node gets to exit, and than a cell waits for a silent task.
	c.Await(fleet, waits)

	c.Must(os.WriteFile(filepath.Join(dir, "go"), nil, 0o600))
	deployed()
	for cell := range busy {
		awaitLog(c, fleet, fmt.Sprint(cell), "result of v1 at v2")
	}
	if hooks := testkit.Must(filepath.Glob(filepath.Join(dir, "v1-*"))); len(hooks) != 3 {
		t.Errorf("OnShutdown left %v", hooks)
	}
	if metrics := c.Run("cluster", "metrics", c.AwaitProcess(servingNode).Name); !strings.Contains(metrics, "\nerrands_logged_total{release=\"2\"} ") {
		t.Errorf("the node's metrics are\n%s", metrics)
	}
}

func TestAReleaseThatFailsOnMailIsStoppedAndLosesNone(t *testing.T) {
	t.Parallel()
	const recipients = 300
	c, deaf := testcluster.Start(t, rig.Options{}), errands(t, "deaf")
	c.Apply(fmt.Sprintf("name: %s\nnodes: 2\nenv: {DIR: %q}\nrollout: {watch: 5s, rehearse: 0s}\n", fleet, t.TempDir()))
	c.Run("deploy", fleet, errands(t, "v1"), "--wait")
	var client sync.WaitGroup
	var over atomic.Bool
	var sent atomic.Int64
	defer client.Wait()
	defer over.Store(true)
	client.Go(func() {
		for ; !over.Load() || sent.Load()%recipients != 0; sent.Add(1) {
			c.Do(post(fmt.Sprintf("/from-%d/mail/%d", sent.Load()%7, sent.Load()%recipients), "", nil))
		}
	})
	testcluster.Await(c, func() (int64, error) { return sent.Load(), nil }, func(n int64) bool { return n > recipients })
	c.Run("deploy", fleet, deaf)
	if s := c.Await(fleet, func(s rig.Status) bool { return s.Phase == "Paused" }); !strings.Contains(s.Reason, "mail deliveries") {
		t.Errorf("the rollout has stopped because %s", s.Reason)
	}
	c.Run("rollback", fleet, "--wait")
	over.Store(true)
	client.Wait()
	for cell := range recipients {
		testcluster.Await(c, func() (string, error) { return c.Do(get(fmt.Sprint("/", cell, "/log"))).Body, nil },
			func(log string) bool { return int64(strings.Count(log, "mail from")) == sent.Load()/recipients })
	}
}

func TestAPreviewsMailStaysInThePreview(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	c.Apply("name: " + fleet)
	if hosts := testkit.Must(rig.JSON[[]record.HostStatus](c.Context(), c.Rig.CLI, "hosts")); hosts[0].CannotConfine != "" {
		t.Skip(hosts[0].CannotConfine)
	}
	c.Run("deploy", fleet, errands(t, "v1"), "--wait")
	c.Run("preview", "create", fleet, "pr", errands(t, "v2"), "--wait")
	mail := post("/preview/mail/ada", "", nil)
	mail.Fleet = "pr." + fleet
	c.Do(mail)
	c.Do(post("/parent/mail/ada", "", nil))
	awaitLog(c, mail.Fleet, "ada", "mail from preview at v2")
	awaitLog(c, fleet, "ada", "mail from parent at v1")
}
