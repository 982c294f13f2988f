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

func TestByDefaultNoFleetTakesMoreThan200Steps(t *testing.T) {
	f := fleet.Fleet{Spec: fleet.DefaultSpec()}
	for size := 1; size <= fleet.MaxNodes; size++ {
		f.Progress.Size = size
		if got, want := widest(diagnose.Of(&observe.Fleet{Record: f}, 0)), (size+199)/200; got != want {
			t.Fatalf("a fleet of %d moves %d nodes a step, want %d", size, got, want)
		}
	}
}

func TestAShareOfTheNodesIsExactAndWithinTheSurge(t *testing.T) {
	for surge, want := range map[int]int{0: 7, 3: 3, 20: 7} {
		if got := (fleet.Policy{Pace: fleet.Pace{Width: 1, Share: 0.07}, Surge: surge}).StepNodes(100); got != want {
			t.Errorf("7%% of 100 nodes, with a surge of %d, is %d, want %d", surge, got, want)
		}
	}
}
