package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/autoscale"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestTheNextReleaseInheritsTheRoutesOfOneThatIsHeld(t *testing.T) {
	s := differing()
	s.save()
	s.Record.Releases = append(s.Record.Releases, fleet.Release{Number: 3, Digest: "program3"})
	s.save()
	if r := s.Record.Progress.Rollout; r.Release != 3 || !slices.Equal(r.Suspects, []string{"GET /cart"}) {
		t.Errorf("got %+v", r)
	}
}

func TestARouteThatDiffersIsSavedBeforeTheComparisonEnds(t *testing.T) {
	s := steady(1, 1)
	s.deploy(fleet.Release{})
	s.Mask = strings.Clone
	s.Sealing = observe.Sealing{On: true, Processes: map[string]observe.SealedProcess{}}
	s.Hosts[0].MemoryFree, s.Hosts[0].Cores = 1<<40, 8
	differs := compare.Count{Spot: compare.Spot{Path: "body", Kind: compare.Value}, Samples: 1, Differed: compare.Repeats}
	holder, memo := s.Nodes[0], Memo{}
	for range 5 {
		s.Now += 10 * time.Millisecond
		d := Plan(diagnose.Of(&s.Fleet, 0), autoscale.Advice{}, memo)
		if memo = d.Memo; d.Progress != nil {
			s.Record.Progress = *d.Progress
		}
		for _, p := range memo.Comparison().Processes(&s.Fleet) {
			s.Sealing.Processes[p.Name] = observe.SealedProcess{Addr: p.Name, Asked: s.Now}
		}
		if order := memo.Comparison().Orders[holder.Name]; order != nil {
			found := compare.Findings{"GET /cart": {Compared: 1, Counts: []compare.Count{differs}}}
			holder.Asked, holder.Report.Comparison = s.Now, &control.Comparison{Set: order.Set, Began: true, Comparing: true, Findings: found}
		}
	}
	if r := s.Record.Progress.Rollout; r.Comparison != nil || !slices.Equal(r.Suspects, []string{"GET /cart", "GET /cart" + fleet.WhenServed}) {
		t.Errorf("got %+v", r)
	}
}

func TestTheRecordSaysThatAReleaseHasServedRequests(t *testing.T) {
	s := steady(1, 1)
	s.Sealing.On, s.Tallies = true, map[int]judge.Tally{1: {All: judge.Counts{Requests: 1}}}
	if s.save(); s.Record.Progress.Served != 1 {
		t.Errorf("got %+v", s.Record.Progress)
	}
}
