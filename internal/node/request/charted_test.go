package request_test

import (
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/evidence"
)

func TestAReusedKeyIsChartedAndIsNoFaultOfTheRelease(t *testing.T) {
	w := NewWorld(t, Counter(nil))
	w.Expect(Keyed(w.Request("a", "/"), "k"), "200 ")
	w.Expect(Keyed(w.Request("a", "/?other"), "k"), "422 ")
	report := w.SelfReport()
	if got := report.Traffic.Answered(); got != (evidence.Share{Hits: 1, Of: 2}) || report.Unserved().Hits+report.Traffic.Errors > 0 {
		t.Errorf("it charts %+v of %+v", got, report.Traffic)
	}
}
