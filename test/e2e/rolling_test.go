package e2e

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
)

// One more step may begin on the node's last report, and the status may not yet show the one before.
func TestALargeRolloutStopsAtASilentNodeAndGoesOn(t *testing.T) {
	const size, mostSteps = 40, 2
	c := testcluster.Start(t, rig.Options{Hosts: 4, StoreLatency: 60 * time.Millisecond})
	c.ServeNotes(size)
	// Wide steps would be over before a node could be stopped.
	c.Apply(fmt.Sprintf("name: %s\nnodes: %d\nrollout: {watch: 0s, step: 0.5%%}\n", fleet, size))
	load := c.StartLoad(fleet, cells, traffic.Load{Rate: rate, Writes: 0.5, Keyed: 0.5, Seed: 1})
	load.AwaitAnswers(rate / 2)
	type status struct {
		Moved   float64
		Rollout struct{ Release, Steps int }
	}
	look := func() (status, error) { return rig.JSON[status](c.Context(), c.Rig.CLI, "status", fleet) }

	c.Run("deploy", fleet, testcluster.Notes(t, "v2"))
	testcluster.Await(c, look, func(s status) bool { return s.Rollout.Release == 2 && s.Rollout.Steps >= 4 })
	silent := c.AwaitProcess(func(p rig.Process) bool { return servingNode(p) && p.Release == 2 })
	c.Must(silent.Signal(syscall.SIGSTOP))
	before, err := look()
	c.Must(err)
	time.Sleep(time.Second) // That is well short of the time after which the node would be given up.
	after, err := look()
	c.Must(silent.Signal(syscall.SIGCONT))
	c.Must(err)
	if after.Rollout.Steps-before.Rollout.Steps > mostSteps || after.Moved >= 1 {
		t.Errorf("a node fell silent at %+v, and the rollout went on to %+v", before, after)
	}

	c.Await(fleet, func(s rig.Status) bool { return s.Ready() && s.Release == 2 && s.Nodes == size })
	if tally := load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests failed: %+v", tally)
	}
	t.Log(c.Run("rollout", "history", fleet))
}
