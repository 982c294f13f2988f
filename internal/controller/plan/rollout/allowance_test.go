package rollout

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestAShareOfTheNodesIsExactAndWithinTheSurge(t *testing.T) {
	for surge, want := range map[int]int{0: 7, 3: 3, 20: 7} {
		if got := (fleet.Policy{Pace: fleet.Pace{Width: 1, Share: 0.07}, Surge: surge}).StepNodes(100); got != want {
			t.Errorf("7%% of 100 nodes, with a surge of %d, is %d, want %d", surge, got, want)
		}
	}
}
