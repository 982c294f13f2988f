package traffic

import (
	"math/rand/v2"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/check"
)

func TestAWorkingSetDriftsByItsSizeInEachTurnover(t *testing.T) {
	set, random := WorkingSet{Cells: 10, Turnover: time.Minute, Age: time.Minute, Resident: 77}, rand.New(rand.NewPCG(1, 1))
	for at, first := range map[time.Duration]uint32{0: 10, 30 * time.Second: 15, 9 * time.Minute: 0} {
		drawn := map[uint32]int{}
		for range 10_000 {
			drawn[set.draw(random, at, 100)]++
		}
		if len(drawn) != 11 || drawn[77] == 0 || drawn[first] == 0 || drawn[first+9] == 0 || drawn[first+5] < 3*drawn[first] {
			t.Errorf("after %v the cells are %v, want 77 and ten from %d on", at, drawn, first)
		}
	}
}

func TestACellIsWarmFromAWriteUntilItHasBeenIdle(t *testing.T) {
	w := warmth{until: map[uint32]check.Time{}}
	for _, step := range []struct {
		second check.Time
		kind   check.Kind
		cold   bool
	}{{1, check.Read, true}, {2, check.Write, true}, {50, check.Read, false}, {100, check.Read, false}, {170, check.Read, true}, {171, check.Read, true}} {
		at := step.second * 1e9
		if got := w.isCold(0, at); got != step.cold {
			t.Errorf("after %d s cold is %v", int(step.second), got)
		}
		w.note(check.Op{Kind: step.kind, End: at})
	}
}
