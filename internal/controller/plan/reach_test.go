package plan

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/autoscale"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/observe"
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
		if got, _ := s.Newcomers(nil); !slices.Equal(got, []lease.Node{s.node("b1").Node}) {
			t.Fatalf("the newcomers are %v", got)
		}
		s.HeardGateways(c.unreached, c.silent)
		s.Introduced([]string{"b1"})
		if d := s.plan(); s.stepped(d) != (c.reason == "") || !strings.HasPrefix(d.Reason, c.reason) {
			t.Errorf("if %s, the plan is %q, because %q", name, s.outline(d), d.Reason)
		}
	}
	s := rolling()
	s.Record.Releases[1].RollbackTo = 1
	if got, _ := s.Newcomers(nil); len(got) > 0 {
		t.Error("a rollback waits for the gateways")
	}
}

// halfway has 40 nodes on 10 hosts, and has passed its canary. So many of the old nodes have their successors.
func halfway(succeeded int) *scene {
	s := steady(40, 6)
	s.Hosts = s.Hosts[:10]
	for i, n := range s.Nodes {
		n.Host = s.Hosts[i%10].Name
	}
	s.deploy(fleet.Release{})
	s.Record.Progress.Rollout.Steps, s.Record.Progress.Rollout.Passed = 1, 1
	s.Nodes[0].Node = lease.Node{Name: "b0", Release: 2}
	for i := 1; i <= succeeded; i++ {
		s.spare(fmt.Sprint("b", i), 2, fmt.Sprint("a", i))
	}
	return s
}

func TestGatewaysCallOnlyTheSuccessorsOfTheNextSteps(t *testing.T) {
	s := halfway(39)
	next, later := s.Newcomers(s.plan().Later)
	if len(next) != timing.SurgeSteps || len(later) != 39-len(next) {
		t.Fatalf("they call %d, and %d later", len(next), len(later))
	}
	// One that is not ready holds no place in the line.
	delete(s.node(next[0].Name).Copies, s.node(next[0].Name).For)
	if more, _ := s.Newcomers(s.plan().Later); len(more) != len(next)+1 {
		t.Errorf("they call %d while one is copying", len(more))
	}
}

func TestSuccessorsStartEarlyOnlyWhereThatCostsNothing(t *testing.T) {
	everyHost := func(change func(*observe.Host)) func(*scene) {
		return func(s *scene) {
			for i := range s.Hosts {
				change(&s.Hosts[i])
			}
		}
	}
	for name, c := range map[string]struct {
		change func(*scene)
		starts int
	}{
		"one on each host":      {func(*scene) {}, 10},
		"hosts lack cores":      {everyHost(func(h *observe.Host) { h.Allowance.Short = true }), 0},
		"hosts lack memory":     {everyHost(func(h *observe.Host) { h.MemoryBytes, h.MemoryFree = 100<<30, 20<<30 }), 0},
		"hosts have few places": {everyHost(func(h *observe.Host) { h.MaxNodes, h.Trusted = 8, 6 }), 0},
		"the first in line has none": {func(s *scene) {
			everyHost(func(h *observe.Host) { h.Allowance.Short = true })(s)
			s.node("b1").For, s.node("b1").Host = "a11", "h1"
		}, 1},
		"the surge is set":       {func(s *scene) { s.Record.Spec.Rollout.Surge = 10 }, 0},
		"the step is set":        {func(s *scene) { s.Record.Spec.Rollout.Widens = false }, 0},
		"a stage is still ahead": {func(s *scene) { s.Record.Spec.Rollout.Stages = []fleet.Stage{{Percent: 50}} }, 0},
	} {
		s := halfway(10)
		c.change(s)
		if got := strings.Count(s.outline(s.plan()), "start r2"); got != c.starts {
			t.Errorf("%s: %d start, want %d", name, got, c.starts)
		}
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
