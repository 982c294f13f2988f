package e2e

import (
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	record "sluice.dev/sluice/internal/protocol/fleet"
)

// wantOnly checks that a release answers for just these cells.
func wantOnly(t *testing.T, c *testcluster.Cluster, load *testcluster.Load, release int, want ...int) {
	t.Helper()
	var on []int
	for cell, a := range readAll(c.Context(), t, load) {
		if int(a.From.Release) == release {
			on = append(on, cell)
		}
	}
	if !slices.Equal(on, want) {
		t.Fatalf("release %d has the cells %v, want %v", release, on, want)
	}
}

func TestStaffGoFirstWhileACustomerIsHeldAndDeploysQueue(t *testing.T) {
	c, load := loadedFleet(t)
	c.Apply("name: notes\nnodes: 3\ngroups: {staff: [load-1, load-2, gone], acme: [load-3]}\nrollout: {watch: 0s, stages: [{group: staff, manual: true}]}")
	wantRefusal(t, c, "--until", "group", "hold", fleet, "acme")
	c.Run("group", "hold", fleet, "acme", "--until", "3d")
	c.Run("deploy", fleet, notesWith(t, `CREATE TABLE tags (name)`))
	awaitStatus(c, func(s record.Status) bool { return s.AwaitsPromotion })
	wantOnly(t, c, load, 2, 1, 2)

	dropped := make(chan error, 1)
	program := notesWith(t, `CREATE TABLE tags (name)`)
	go func() {
		_, err := c.Rig.Run(t.Context(), "deploy", fleet, program, "--queue", "--rollback-on-failure", "--wait")
		dropped <- err
	}()
	awaitStatus(c, func(s record.Status) bool { return s.Queued != nil })
	queued := background(c, "deploy", fleet, program, "--queue", "--rollback-on-failure", "--wait")
	if err := <-dropped; err == nil || !strings.Contains(err.Error(), "was dropped") {
		t.Errorf("the first deploy in the queue ended with %v", err)
	}
	c.Run("rollout", "promote", fleet)
	awaitStatus(c, func(s record.Status) bool { return s.AwaitsPromotion && s.Release == 3 })
	c.Run("rollout", "promote", fleet, "--group", "staff")
	queued()
	wantOnly(t, c, load, 1, 3)
	if list := c.Run("group", "list", fleet); !strings.Contains(list, "held until") || !strings.Contains(list, "misses the program") {
		t.Errorf("the groups are:\n%s", list)
	}

	c.Run("fleet", "migrate", fleet)
	if job := awaitStatus(c, func(s record.Status) bool { return s.Migration != nil }).Migration; !job.Running() {
		t.Errorf("without the held group, %v", job)
	}
	c.Run("fleet", "restore", fleet, "--at", "1s", "--yes")
	awaitStatus(c, func(s record.Status) bool {
		return s.Restore != nil && strings.Contains(s.Restore.Reason, "the group acme is held on release 1")
	})
	c.Run("fleet", "restore", fleet, "--cancel")

	c.Run("group", "unhold", fleet, "acme", "--wait")
	wantOnly(t, c, load, 1)
	// The customer's node leaves the fleet, and the staff keep theirs.
	testcluster.Await(c, func() ([]rig.Process, error) { return c.Rig.Nodes(c.Context(), fleet) }, func(all []rig.Process) bool { return len(all) == nodes+1 })
	if tally := load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests failed: %+v", tally)
	}
}
