package e2e

import (
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
)

func TestNodeKilledAndWiped(t *testing.T) {
	c, load := loadedFleet(t)
	// The second victim holds what was recovered from the first, and what was written since.
	for range 2 {
		before := load.Write(c.Context(), 0, 100)
		c.Must(before.Err())
		c.Must(rig.KillAndWipe(c.Context(), nodeNamed(c, before.From.Node)))
		load.AwaitEveryCell()
		load.AwaitAnswers(rate)
		c.Await(fleet, rig.Status.Ready)
	}
	load.Verify()
}

func TestNodePausedPastItsLease(t *testing.T) {
	c, load := loadedFleet(t, "strictReads: false")
	ctx := c.Context()
	before := load.Write(ctx, 0, 100)
	c.Must(before.Err())
	sleeper := nodeNamed(c, before.From.Node)
	// A supervisor would kill the fenced node before it could wake, so it sleeps too.
	supervisor := c.AwaitProcess(func(p rig.Process) bool { return p.Role == "supervisor" && p.Host == sleeper.Host })
	c.Must(supervisor.Signal(syscall.SIGSTOP))
	c.Must(sleeper.Signal(syscall.SIGSTOP))
	t.Cleanup(func() {
		if t.Failed() {
			_, _ = supervisor.Signal(syscall.SIGCONT), sleeper.Signal(syscall.SIGCONT)
		}
	})

	// Reads and writes pile up in the sleeper's sockets, while its cells move on elsewhere.
	after, err := rig.Poll(ctx, func() (traffic.Answer, error) {
		a := load.Write(ctx, 0, 100)
		return a, a.Err()
	}, func(traffic.Answer) bool { return true })
	c.Must(err)
	if after.From.Node == sleeper.Name {
		t.Fatalf("%s answered while it was paused", sleeper.Name)
	}
	load.AwaitEveryCell()
	load.AwaitAnswers(rate)

	c.Must(sleeper.Signal(syscall.SIGCONT))
	c.Must(sleeper.AwaitExit(ctx)) // By itself, on finding that it was fenced.
	c.Must(supervisor.Signal(syscall.SIGCONT))
	load.AwaitAnswers(rate)
	load.Verify()
}

func TestLeaderKilledInMidRollout(t *testing.T) {
	c, load := loadedFleet(t)
	// The watch holds the rollout after its first node, for long enough to catch it there.
	c.Apply("name: notes\nnodes: {min: 3, max: 3}\nrollout: {watch: 3s}\n")
	first := c.AwaitProcess(leader)
	deployed := background(c, "deploy", fleet, testcluster.Notes(t, "v2"), "--wait")
	c.AwaitProcess(func(p rig.Process) bool { return servingNode(p) && p.Release == 2 })
	c.Must(first.Kill(c.Context()))
	deployed()

	wantRelease(t, c, load, 2, "v2")
	if now := c.AwaitProcess(leader); now.PID == first.PID {
		t.Errorf("the killed controller is still listed as the leader: %+v", now)
	}
	if tally := load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests noticed the change of leader: %+v", tally)
	}
}

func TestStoreKilled(t *testing.T) {
	c, load := loadedFleet(t)
	store := c.AwaitProcess(role("store"))
	for range 2 {
		c.Must(store.Kill(c.Context()))
		store = c.AwaitProcess(successorOf(store))
		load.AwaitEveryCell()
		load.AwaitAnswers(rate)
	}
	load.Verify()
}

func TestGatewayKilled(t *testing.T) {
	c, load := loadedFleet(t)
	gateway := c.AwaitProcess(role("gateway"))
	c.Must(gateway.Kill(c.Context()))
	c.AwaitProcess(successorOf(gateway))
	load.AwaitAnswers(rate)
	load.Verify()
}

func TestSupervisorRestartLeavesItsNodes(t *testing.T) {
	c, load := loadedFleet(t)
	node := c.AwaitProcess(servingNode)
	supervisor := c.AwaitProcess(func(p rig.Process) bool { return p.Role == "supervisor" && p.Host == node.Host })
	c.Must(supervisor.Kill(c.Context()))
	c.AwaitProcess(successorOf(supervisor))
	load.AwaitAnswers(rate)
	if found := nodeNamed(c, node.Name); found.PID != node.PID || !node.Running() {
		t.Fatalf("the node was %+v, and is now %+v", node, found)
	}

	// The new supervisor is not the node's parent, and must still see it exit.
	c.Run("deploy", fleet, testcluster.Notes(t, "v2"), "--wait")
	wantRelease(t, c, load, 2, "v2")
	if node.Running() {
		t.Errorf("%s outlived the rollout", node.Name)
	}
	if tally := load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests noticed the restart: %+v", tally)
	}
}

func TestClusterResumesFromItsData(t *testing.T) {
	c, load := loadedFleet(t)
	c.Restart()
	load.AwaitEveryCell()
	load.AwaitAnswers(rate)
	load.Verify()
}
