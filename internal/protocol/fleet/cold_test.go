package fleet

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/compare"
)

func TestARouteThatFailedWhileColdWaitsUnlessItWasCompared(t *testing.T) {
	none, cold := func(compare.Difference) bool { return false }, []string{"GET /cart", "GET /rates"}
	c := (&Comparison{Gaps: []compare.Gap{{Route: "GET /rates", Why: compare.NeedsNetwork}}}).WithCold(cold, none)
	if c.Unaccepted != 1 || c.Differences[0].Route != "GET /rates" || !c.WaitsUnfinished() || c.Unfinished == "" {
		t.Fatalf("the comparison is %+v", c)
	}
	accepted := c.Accepting(Routes{AllRoutes})
	if again := accepted.WithCold(cold, none); again.Unaccepted != 0 || len(again.MeantRefusals()) != 0 {
		t.Errorf("once it is accepted, it is %+v", again)
	}
}
