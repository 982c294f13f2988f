package comparison

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
)

func TestProcessesThatStayColdKeepTheNetworkInTheNextTry(t *testing.T) {
	const warmUp = 20 * time.Second
	s, ordered := newStage(1, 1), map[control.SealedSet]time.Duration{}
	s.holder = func(_ string, order *control.ComparisonOrder) control.Comparison {
		if ordered[order.Set] == 0 {
			ordered[order.Set] = s.Now
		}
		found := control.Comparison{Began: true, WarmUp: warmUp, Comparing: s.Since(ordered[order.Set]) < 2*warmUp+order.For}
		switch {
		case found.Comparing:
		case order.WarmUp == 2*warmUp:
			found.Findings = compare.Findings{"GET /a": {Compared: 1}}
		default:
			found.Findings = compare.Findings{"GET /a": {Skipped: map[compare.Skip]int{compare.FailsSealed: 1}}}
		}
		return found
	}
	if got := s.finish(t); len(got.Differences) > 0 || got.Samples != 1 || len(ordered) != 2 {
		t.Errorf("after %d tries: %+v", len(ordered), got)
	}
}
