package plan

import (
	"strings"
	"testing"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/paths"
	"sluice.dev/sluice/internal/testkit"
)

// differ has the newest release, which has been rehearsed and has taken no step, differ from release 1.
func (s *scene) differ() {
	r := &s.Record.Progress.Rollout
	r.Steps, r.Sampled = 0, true
	r.Comparison = new(fleet.Comparison{With: 1, Differences: []compare.Difference{{Route: "GET /cart"}}}.Accepting(nil))
}

// save plans as a new leader would, and keeps the progress.
func (s *scene) save() Decision {
	d := s.plan()
	if d.Progress != nil {
		s.Record.Progress = *d.Progress
	}
	return d
}

func differing() *scene {
	s := steady(4, 4)
	s.Record.Spec.Rollout.Surge = 1
	s.deploy(fleet.Release{})
	s.spare("b0", 2, "a0")
	s.differ()
	return s
}

func TestADifferenceWaitsUntilItIsAccepted(t *testing.T) {
	for name, release := range map[string]func(*scene){
		"by an operator": func(s *scene) { s.Record, _ = fleet.Order{Seen: s.Record.Seen()}.AcceptDifferences(s.Record) },
		"by the policy":  func(s *scene) { s.Record.Spec.Rollout.Compare = fleet.ReportOnDifference },
		"as urgent":      func(s *scene) { s.Record.Releases[1].Urgent = true },
	} {
		s := differing()
		s.save()
		d := s.save()
		if d.Phase != fleet.Paused || !strings.HasPrefix(d.Reason, DifferencesAccepted+": it differs from release 1: GET /cart") || !s.Record.AwaitsAcceptance() || s.Record.Progress.Claim != nil {
			t.Fatalf("it is %s because %q, with %+v", d.Phase, d.Reason, s.Record.Progress)
		}
		release(s)
		if d := s.save(); s.Record.AwaitsAcceptance() || s.Record.Progress.Claim == nil {
			t.Errorf("accepted %s, it still waits: %s", name, d.Reason)
		}
		s.Record.Spec.Rollout.Compare = fleet.HoldOnDifference
		if s.save(); s.Record.AwaitsAcceptance() {
			t.Errorf("accepted %s, it waits again after its first step", name)
		}
	}
}

func TestOverrulingAVerdictAcceptsNoDifference(t *testing.T) {
	s := differing()
	s.save()
	s.condemn(2, "errors")
	s.Record, _ = s.Record.Resume(true)
	if s.save(); !s.Record.AwaitsAcceptance() || s.Record.Progress.Claim != nil {
		t.Errorf("got %+v", s.Record.Progress)
	}
}

func TestAVerdictMayComeBeforeADifferenceWaits(t *testing.T) {
	s := differing()
	s.Record.Progress.Rollout.Sampled = false
	if d := s.save(); s.Record.AwaitsAcceptance() || !strings.HasPrefix(d.Reason, RequestsRehearsed) || s.Record.Progress.Claim != nil {
		t.Errorf("it waits because %q, with %+v", d.Reason, s.Record.Progress)
	}
}

func TestOnlyStrandedCellsGoToAReleaseThatWaits(t *testing.T) {
	waiting := changed(differing, func(s *scene) {
		s.save()
		s.condemn(1, "crashes")
	})
	once, stranded := waiting(), waiting()
	once.crash("a0", now, 1)
	stranded.crash("a0", now, 5)
	if got := once.outline(once.plan()); strings.Contains(got, "to b0") {
		t.Errorf("after one crash: %s", got)
	}
	if got := stranded.outline(stranded.plan()); !strings.Contains(got, "recover a0 to b0") {
		t.Errorf("for cells that keep crashing their release: %s", got)
	}
	stranded.Nodes = stranded.Nodes[:4] // The wait has ended the successors.
	if got := stranded.outline(stranded.plan()); !strings.Contains(got, "start r2") {
		t.Errorf("for the same cells, with no spare: %s", got)
	}
}

func TestAnUrgentReleaseStopsOnlyAtItsCanary(t *testing.T) {
	s := rolling()
	closers[Promoted](s)
	s.Record.Releases[1].Urgent = true
	if d := s.plan(); !s.stepped(d) || d.Stops[len(d.Stops)-1].Name != "the canary" || s.Record.Seen().Stage != 0 {
		t.Errorf("it waits because %q, at %+v", d.Reason, d.Stops)
	}
	s.Record.Progress.Rollout.Passed, s.Record.Spec.Rollout.Watch = 0, timing.Trial
	if d := s.plan(); s.stepped(d) {
		t.Errorf("its canary is not watched: %s", s.outline(d))
	}
}

func TestAReleaseThatHasRescuedEveryCellWaitsNoLonger(t *testing.T) {
	s := differing()
	s.save()
	for _, n := range s.Nodes {
		n.Release = 2
	}
	if d := s.save(); s.Record.AwaitsAcceptance() {
		t.Errorf("it waits because %q", d.Reason)
	}
}

func TestAReleaseThatHasRescuedEveryCellStillWaitsIfItMovesPaths(t *testing.T) {
	s := differing()
	s.Record.Progress.Rollout.Comparison, s.Record.Spec.Rollout.Rehearse = nil, 0
	s.Record.Releases[1].Config.Routes = paths.Table{{Path: "/rooms/{id}/*", Cell: "room.{id}"}}
	s.Nodes, s.Mask = s.Nodes[:4], strings.Clone
	for _, n := range s.Nodes {
		n.Release = 2
	}
	s.save()
	if d := s.save(); !s.Record.AwaitsAcceptance() || len(s.Record.Routing().Routes) > 0 {
		t.Fatalf("it is %s because %q, and gateways go by %v", d.Phase, d.Reason, s.Record.Routing().Routes)
	}
	s.Record = testkit.Must(fleet.Order{Seen: s.Record.Seen()}.AcceptDifferences(s.Record))
	s.save()
	if d := s.save(); len(s.Record.Routing().Routes) == 0 {
		t.Errorf("once accepted, it is %s because %q", d.Phase, d.Reason)
	}
}
