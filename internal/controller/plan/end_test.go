package plan

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestAFencedNodeThatCannotBeKilledKeepsNoRolloutOpen(t *testing.T) {
	for fenced, ends := range map[time.Duration]bool{timing.Exit: false, timing.Fenced + timing.Exit: true} {
		s := steady(2, 2)
		s.deploy(fleet.Release{})
		s.Record.Progress.Rollout.Steps, s.Record.Progress.Rollout.Passed = 2, 1
		s.node("a0").Release, s.node("a1").Release = 2, 2
		stuck := s.add("stuck", 1, 0)
		stuck.Condemned, stuck.Orders[action.Recover].Again = now-fenced, now-fenced
		if d := s.plan(); (d.Progress != nil && !d.Progress.Rollout.Ended.IsZero()) != ends {
			t.Errorf("%s after the fence, the plan is %q, because %q", fenced, s.outline(d), d.Reason)
		}
	}
}
