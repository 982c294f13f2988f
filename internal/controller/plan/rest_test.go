package plan

import (
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/slowhost"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// uneven has long had two nodes on h0, one on h1 and none on h2.
func uneven() *scene {
	s := steady(3, 4)
	s.node("a2").Host, s.Disturbed = "h0", now-timing.Calm
	return s
}

func (s *scene) outOfReach(lasted time.Duration, names ...string) {
	s.HeardGateways(names, 0)
	for _, name := range names {
		s.node(name).UnreachedSince -= lasted
	}
	s.HeardGateways(names, 0)
}

func TestBalancingOnlyImproves(t *testing.T) {
	ready := func(s *scene) { s.spare("a3", 1, "a0").Host = "h2" }
	nearlyFull := func(s *scene) { s.Hosts[2].DiskFree, s.node("a0").Report.Storage.DiskBytes = 1<<30, 2<<30 }
	check(t, uneven, []row{
		{"an empty host gets a node", func(*scene) {}, "start r1 on h2", ""},
		{"unless it has no room for the cells", nearlyFull, "", ""},
		{"which may be since it has copied them", func(s *scene) { nearlyFull(s); ready(s) }, "claim rebalance a0 to a3", ""},
		{"cells wait for the gateways to reach it", func(s *scene) { ready(s); s.Introduced([]string{"a3"}) }, "", "a gateway has yet to reach a3"},
		{"unless those are silent", func(s *scene) {
			ready(s)
			s.Introduced([]string{"a3"})
			s.HeardGateways(nil, time.Hour)
		}, "claim rebalance a0 to a3", ""},
		{"a node that stays out of reach is given up", func(s *scene) { ready(s); s.outOfReach(timing.OutOfReach, "a3") }, "condemn a3", ""},
	})
	s := uneven()
	ready(s)
	if told, _ := s.Newcomers(nil); len(told) != 1 {
		t.Errorf("the gateways are told of %v", told)
	}
}

func TestCellsLeaveAHostThatGatewaysCannotReach(t *testing.T) {
	check(t, func() *scene { return steady(2, 4) }, []row{
		{"not at once", func(s *scene) { s.outOfReach(time.Second, "a0") }, "", ""},
		{"a successor is started", func(s *scene) { s.outOfReach(timing.OutOfReach, "a0") }, "start r1 on h1", ""},
		{"and takes the cells", func(s *scene) {
			s.spare("a2", 1, "a0").Host = "h1"
			s.outOfReach(timing.OutOfReach, "a0")
		}, "claim drain a0 to a2", ""},
		{"unless no host is better", func(s *scene) { s.outOfReach(timing.OutOfReach, "a0", "a1") }, "", ""},
	})
}

func TestACopyGoesOnAtAHostThatIsNotToBeEmptied(t *testing.T) {
	copying := func() *scene {
		s := steady(3, 4)
		spare := s.spare("a3", 1, "a0")
		clear(spare.Copies)
		s.Hosts[0].Drained, spare.Host, spare.Orders[action.Prepare].UnderWay = true, "h1", true
		return s
	}
	check(t, copying, []row{{"it looks slow", func(s *scene) { s.Hosts[1].Slow = slowhost.Verdict{Cause: fleet.SlowNetwork} }, "", "a3 is copying from a0"}})
}

func TestOnlyABriskRestoreExcusesItsHost(t *testing.T) {
	s := steady(3, 4)
	for name, storage := range map[string]control.Storage{
		"a0": {Restoring: 9, RestoredBytes: 10 << 20},
		"a1": {Restoring: 9, RestoredBytes: 10 << 10},
		"a2": {RestoredBytes: 10 << 20}, // Its users read cold cells, which has no end.
	} {
		s.node(name).Report.Storage = storage
		s.node(name).Usage = observe.Pair{After: &control.Report{Uptime: time.Second, Storage: storage}, Asked: now}
	}
	if got := s.CopyingHosts(); !slices.Equal(got, []string{"h0"}) {
		t.Errorf("%v are excused", got)
	}
}

func TestARepairAvoidsAHostThatWasEmptiedAsOutOfReach(t *testing.T) {
	s := steady(3, 4)
	s.outOfReach(timing.OutOfReach, "a0")
	s.node("a0").Host = "h1"
	s.HeardGateways(nil, 0)
	s.node("a2").Exited, s.Hosts[2].Drained = now, true
	if got := s.outline(s.plan()); got != "start r1 on h1" {
		t.Errorf("the plan is %q", got)
	}
}
