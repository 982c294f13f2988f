package judge

import (
	"math/rand/v2"
	"testing"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// runsUntilVerdict looks after every run of one holder's worth, and returns zero if there was no verdict.
func runsUntilVerdict(random *rand.Rand, fails func(run int, onNew bool) bool) int {
	r := &control.Rehearsal{RandomRuns: control.RandomRuns{Last: control.Failure{Fault: control.FaultError, Route: "GET /"}}}
	for run := 1; run <= 1200; run++ {
		onNew, side := random.IntN(2) == 0, &r.RandomRuns.Old
		if onNew {
			side = &r.RandomRuns.New
		}
		if side.Of++; fails(run, onNew) {
			if side.Hits++; Intermittent([]*control.Rehearsal{r}, fleet.DefaultSpec().Rollout.Thresholds).Outcome == Bad {
				return run
			}
		}
	}
	return 0
}

func TestRandomRunsTellAReleaseThatFailsNowAndThenFromNoise(t *testing.T) {
	const rehearsals = 500
	random := rand.New(rand.NewPCG(1, 13))
	rates := func(old, next float64) func(int, bool) bool {
		return func(_ int, onNew bool) bool {
			if onNew {
				return random.Float64() < next
			}
			return random.Float64() < old
		}
	}
	for _, c := range []struct {
		name        string
		fails       func(int, bool) bool
		least, most int
	}{
		{"a fifth of all runs fail", rates(0.2, 0.2), 0, 0},
		{"every other run fails", func(run int, _ bool) bool { return run%2 == 0 }, 0, 0},
		{"there are outages", func(run int, _ bool) bool { return run/50%3 == 0 }, 0, 0},
		{"the new release is worse within errorRate", rates(0.01, 0.02), 0, 0},
		{"the new release fails one run in ten more", rates(0.01, 0.11), rehearsals * 97 / 100, rehearsals},
	} {
		stopped := 0
		for range rehearsals {
			stopped += min(runsUntilVerdict(random, c.fails), 1)
		}
		if t.Logf("%s: %d of %d stopped", c.name, stopped, rehearsals); stopped < c.least || stopped > c.most {
			t.Fail()
		}
	}
}
