package rollout

import (
	"testing"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestAutoWidensToATenthOfTheFleetWithinABound(t *testing.T) {
	for size, want := range map[int]int{6: 1, 180: 18, 1000: 32} {
		var f fleet.Fleet
		f.Spec.Rollout.Width, f.Spec.Rollout.Widens, f.Progress.Size = 1, true, size
		if got := widest(diagnose.Of(&observe.Fleet{Record: f}, 0)); got != want {
			t.Errorf("a fleet of %d moves up to %d nodes a step, want %d", size, got, want)
		}
	}
}
