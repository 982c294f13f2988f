package slowhost

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/testkit"
)

func TestK2_16AGatewayThatIsSlowFromItsOwnLoadIsNotNamed(t *testing.T) {
	sound := func(name string) Reading {
		return Reading{Name: name, Least: ms, Worst: 2 * ms, Vitals: host.Vitals{Uptime: Round, Sampled: Round, Cores: 8}}
	}
	slow := sound("slow")
	lossy(&slow)
	loaded(&slow)
	var j GatewayJudge
	for now := Round; now <= time.Minute; now += Round {
		j = j.Next(now, []Reading{slow, sound("other")}, []Reading{sound("h0"), sound("h1")})
	}
	testkit.KnownIssue(t, j.Slow["slow"] == "", "after a minute, the slow gateways are %v", j.Slow)
}

func TestK5_17AClusterOfTwoNeverEmptiesAStarvedHost(t *testing.T) {
	c := cluster{hosts: 2}
	c.run(600, both(hogged, harmed))
	verdict := c.Of("h0")
	if !verdict.Named() {
		t.Fatal("the host is not named")
	}
	testkit.KnownIssue(t, !verdict.Vacate, "after %v, the reason to keep its nodes is %q", c.now, verdict.Kept)
}
