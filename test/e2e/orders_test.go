package e2e

import (
	"strings"
	"sync"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

// Under traffic, eight operators give each order at once, and the leader dies among the last.
func TestRacingOperators(t *testing.T) {
	c, load := loadedFleet(t)
	together := func(meanwhile func(), args ...string) (printed string, succeeded int) {
		var mu sync.Mutex
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				out, err := c.Rig.Run(c.Context(), args...)
				mu.Lock()
				defer mu.Unlock()
				if printed += string(out); err == nil {
					succeeded++
				}
			})
		}
		meanwhile()
		group.Wait()
		return printed, succeeded
	}
	awaitStage := func(percent string) {
		c.Await(fleet, func(s rig.Status) bool { return strings.Contains(s.Reason, "at "+percent+"% waits for an operator") })
	}

	c.Apply("name: notes\nnodes: 3\nrollout: {watch: 0s, stages: [{percent: 20, manual: true}, {percent: 50, watch: 3s, manual: true}]}")
	c.Run("deploy", fleet, testcluster.Notes(t, "v2"))
	for _, percent := range []string{"20", "50"} {
		awaitStage(percent)
		promote := []string{"rollout", "promote", fleet}
		if percent == "50" { // The same command again must not pass a second stage.
			if printed, succeeded := together(func() {}, promote...); succeeded > 0 {
				t.Fatalf("a repeated promotion went on:\n%s", printed)
			}
			promote = append(promote, "--stage", percent)
		}
		printed, _ := together(func() {}, promote...)
		if strings.Count(printed, ": promoted") != 1 || !strings.Contains(printed, ": promoted release 2 past the stage at "+percent+"%") {
			t.Fatalf("at %s%%, the operators were told:\n%s", percent, printed)
		}
	}
	c.Run("rollout", "status", fleet, "--watch")
	wantRelease(t, c, load, 2, "v2")

	leader := c.AwaitProcess(func(p rig.Process) bool { return p.Leader })
	printed, succeeded := together(func() { c.Must(rig.KillAndWipe(c.Context(), leader)) }, "rollback", fleet, "--wait")
	if succeeded != 8 || strings.Count(printed, "release 3 is live") != 8 {
		t.Errorf("%d rollbacks succeeded:\n%s", succeeded, printed)
	}
	wantRelease(t, c, load, 3, "v1")
	if tally := load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests failed: %+v", tally)
	}
}
