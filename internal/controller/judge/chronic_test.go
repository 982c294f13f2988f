package judge

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestCellsThatCameWithAFaultCountOnlyAgainstAnOlderBaseline(t *testing.T) {
	limits := fleet.DefaultSpec().Rollout.Thresholds
	for _, counts := range []bool{false, true} {
		trial := NewTrial(3, 1)
		trial.Inherit(&fleet.Baseline{Series: []fleet.BaselineSeries{{All: evidence.Counts{Calls: 1000}}}})
		trial.CountsChronic = counts
		var c evidence.Counts
		for at := time.Hour; at < time.Hour+30*time.Second; at += slice {
			c.Calls += 50
			all := evidence.Share{Hits: c.Calls, Of: c.Calls}
			c.Faults[evidence.Failed] = evidence.FaultCounts{Hits: c.Calls, Chronic: all, Echoes: all}
			trial.Add("a", 3, &control.Report{Evidence: &evidence.Report{Series: []evidence.Series{{Counts: c}}}}, at, limits)
		}
		if found := Judge(Case{Trial: trial, Ready: true}, limits); (found.Outcome == Bad) != counts {
			t.Errorf("if they count (%t): %+v", counts, found)
		}
	}
}

// A fifth of the calls fail under both releases. They had not always done so, and the last of the old release's nodes had no such cell.
func TestCellsThatFailedTheOlderBaselineTooAreNoVerdict(t *testing.T) {
	limits := fleet.DefaultSpec().Rollout.Thresholds
	report := func(calls, failed uint64) *control.Report {
		c, chronic := evidence.Counts{Calls: calls}, evidence.Share{Hits: failed, Of: failed}
		c.Faults[evidence.Failed] = evidence.FaultCounts{Hits: failed, Chronic: chronic, Echoes: chronic}
		return &control.Report{Evidence: &evidence.Report{Series: []evidence.Series{{Counts: c}}}}
	}
	first, at := NewTrial(2, 1), time.Hour
	for i := range uint64(44) {
		at += slice
		first.Add("old", 1, report(1e6+50*i, 10*min(i, 40)), at, limits)
	}
	for failedOf50, want := range map[uint64]bool{10: false, 40: true} {
		trial := NewTrial(3, 1)
		trial.Inherit(first.Baseline())
		trial.CountsChronic = true
		for i := range uint64(240) {
			at += slice
			trial.Add("new", 3, report(50*i, failedOf50*i), at, limits)
		}
		if found := Judge(Case{Trial: trial, Ready: true}, limits); (found.Outcome == Bad) != want {
			t.Errorf("%d of 50 calls fail: %+v", failedOf50, found)
		}
	}
}
