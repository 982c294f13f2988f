package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/autoscale"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/lease"
)

func TestAStepWaitsUntilGatewaysHaveReachedItsTarget(t *testing.T) {
	for name, c := range map[string]struct {
		unreached []string
		silent    time.Duration
		reason    string
	}{
		"no call has ended":        {nil, 0, "target_ready: a gateway has yet to reach b1"},
		"a call has failed":        {[]string{"b1"}, 0, "gateways_reach: a gateway cannot reach b1"},
		"gateways are long absent": {nil, time.Hour, "gateways_reach: no gateway is heard from"},
	} {
		s := rolling()
		if got := s.Newcomers(); !slices.Equal(got, []lease.Node{s.node("b1").Node}) {
			t.Fatalf("the newcomers are %v", got)
		}
		s.HeardGateways(c.unreached, c.silent)
		s.Introduced([]string{"b1"})
		if d := s.plan(); s.stepped(d) != (c.reason == "") || !strings.HasPrefix(d.Reason, c.reason) {
			t.Errorf("if %s, the plan is %q, because %q", name, s.outline(d), d.Reason)
		}
	}
	s := rolling()
	if s.Record.Releases[1].RollbackTo = 1; len(s.Newcomers()) > 0 {
		t.Error("a rollback waits for the gateways")
	}
}

func TestAWatchStandsStillWhileUsersCannotReachTheRelease(t *testing.T) {
	for name, c := range map[string]struct {
		unreached []string
		silent    time.Duration
		counts    bool
	}{
		"all is well":                  {nil, 0, true},
		"no gateway is heard":          {nil, timing.Suspect, false},
		"the canary is out of reach":   {[]string{"b0"}, 0, false},
		"another node is out of reach": {[]string{"a2"}, 0, true},
	} {
		s := rolling()
		s.stages(fleet.Stage{Percent: 25, Watch: time.Minute})
		s.HeardGateways(c.unreached, c.silent)
		memo := s.plan().Memo
		s.Now += timing.PollFast
		if stood := Plan(diagnose.Of(&s.Fleet, 0), autoscale.Advice{}, memo).Memo.Rollout.Watch.Stood; (stood > 0) != c.counts {
			t.Errorf("if %s, it has been watched for %s", name, stood)
		}
	}
}

func TestADrainDoesNotWaitForTheReleaseThatWaitsForIt(t *testing.T) {
	s := rolling()
	s.Hosts[1].Drained, s.spare("a4", 1, "a1").Host = true, "h0"
	s.HeardGateways([]string{"a1"}, 0)
	if d := s.plan(); !strings.Contains(s.outline(d), "claim drain a1 to a4") {
		t.Errorf("the plan is %q, because %q", s.outline(d), d.Reason)
	}
}
