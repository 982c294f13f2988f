package judge

import (
	"fmt"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/testkit"
)

// afterAMove has the old release serve 100 cells, of which some soon fall idle, and then the new one serve them all for a minute. It returns any verdict.
func afterAMove(usedBefore func(cell int) bool, fails func(cell int, since time.Duration) bool) string {
	const moved = 10 * time.Second
	c, tallies := Case{Ready: true, Trial: NewTrial(newRelease, oldRelease)}, [...]*evidence.Tally{oldRelease: evidence.NewTally(), newRelease: evidence.NewTally()}
	for now, release := slice, oldRelease; now < moved+timing.Aftercare; now += slice {
		if now == moved {
			release = newRelease
			tallies[release].Inherit(tallies[oldRelease].History(keyspace.Level(0), false))
		}
		for cell := range 100 {
			call := evidence.Call{Route: "GET /", Cell: fmt.Sprint(cell), At: now}
			if fails(cell, now-moved) {
				call.Ending = evidence.Failure
			}
			if release == newRelease || now <= time.Second || usedBefore(cell) {
				tallies[release].Add(&call)
			}
		}
		name := fmt.Sprint(release)
		c.Trial.Add(name, release, &control.Report{Evidence: new(tallies[release].Report(c.Trial.Known(name), nil))}, now, limits)
		if verdict := Judge(c, limits).Verdict(); verdict != "" {
			return verdict
		}
	}
	return ""
}

func TestK2_7AServicesOutageAfterARolloutIsNoVerdict(t *testing.T) {
	verdict := afterAMove(func(int) bool { return true }, func(_ int, since time.Duration) bool { return since > 5*time.Second })
	testkit.KnownIssue(t, verdict != "", "the verdict is %q", verdict)
}

func TestK2_11EarlierDamageToIdleCellsIsNoVerdict(t *testing.T) {
	damaged := func(cell int, since time.Duration) bool { return cell < 30 && since > -8*time.Second }
	if verdict := afterAMove(func(int) bool { return true }, damaged); verdict != "" {
		t.Fatalf("with no cell idle, the verdict is %q", verdict)
	}
	verdict := afterAMove(func(cell int) bool { return !damaged(cell, 0) }, damaged)
	testkit.KnownIssue(t, verdict != "", "the verdict is %q", verdict)
}
