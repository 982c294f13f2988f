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
