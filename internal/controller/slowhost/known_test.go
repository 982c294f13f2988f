package slowhost

import (
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestK5_17AClusterOfTwoNeverEmptiesAStarvedHost(t *testing.T) {
	c := cluster{hosts: 2}
	c.run(600, both(hogged, harmed))
	verdict := c.Of("h0")
	if !verdict.Named() {
		t.Fatal("the host is not named")
	}
	testkit.KnownIssue(t, !verdict.Vacate, "after %v, the reason to keep its nodes is %q", c.now, verdict.Kept)
}
