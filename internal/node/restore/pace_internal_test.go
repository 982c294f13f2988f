package restore

import (
	"testing"
	"time"
)

func TestARestoresWorkersRestTogetherOnlyWhileTheNodeIsBusy(t *testing.T) {
	busy := false
	pace, began := Pace{isBusy: func() bool { return busy }}, time.Now()
	for _, step := range []struct {
		at, want time.Duration
		busy     bool
	}{
		{0, 0, false},
		{restoreWork, 0, false},
		{restoreWork * 3 / 2, 0, true},
		{2 * restoreWork, restoreRest, true},
		{2*restoreWork + restoreRest/2, restoreRest / 2, true},
		{2*restoreWork + restoreRest, 0, true},
		{3*restoreWork + restoreRest, 0, false},
	} {
		busy = step.busy
		if got := pace.restAt(began.Add(step.at)); got != step.want {
			t.Errorf("at %v it rests for %v, not %v", step.at, got, step.want)
		}
	}
}
