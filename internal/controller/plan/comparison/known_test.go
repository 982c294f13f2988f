package comparison

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

func TestGATE14ASoundReleaseWaitsForARouteWhoseOnlySampleWasPurged(t *testing.T) {
	s := newStage(1, 1)
	s.Record.Progress.Rollout.Suspects, s.holder = owed, always(idle)
	held := heldFor(s.finish(t))
	testkit.KnownIssue(t, held != "", "it is held for %q", held)
}

func TestGATE2AShapeForWhichNoTryHasTimeHoldsTheRelease(t *testing.T) {
	s, hurried := newStage(1, 1), same
	hurried.Hurried = owed
	s.holder = always(hurried)
	got := s.finish(t)
	testkit.KnownIssue(t, heldFor(got) == "", "it passes, and says only that %s", got.Omitted)
}

func TestGATE31ARouteThatOnlyABadReleaseHasSamplesOfIsCompared(t *testing.T) {
	got := afterABadRelease(same, differs).finish(t)
	testkit.KnownIssue(t, heldFor(got) == "", "it passes, and says only that it has left out %s", got.Omitted)
}

// onlyNode1Differs gives node1 the only sample of the route that differs. Other holders have samples of another route.
func onlyNode1Differs(name string, _ *control.ComparisonOrder) control.Comparison {
	if name == "node1" {
		return differs
	}
	return control.Comparison{Owed: []string{}, Findings: compare.Findings{compare.AdmitRoute: {Compared: 1}, "GET /b": {Compared: 1}}}
}

func TestGATE30ARouteWhoseSamplesWereLostBeforeTheComparisonHoldsTheRelease(t *testing.T) {
	heldWith := func(second string) string {
		s := newStage(1, 2)
		s.Record.Progress.Served, s.Nodes[1].Name, s.holder = 1, second, onlyNode1Differs
		return heldFor(s.finish(t))
	}
	if held := heldWith("node1"); held != forValue {
		t.Fatalf("with no node lost, it is held for %q", held)
	}
	testkit.KnownIssue(t, heldWith("heir") == "", "it passes")
}

func TestGATE30ARouteThatWasOwedByALostNodeHoldsTheReleaseUnderANewLeader(t *testing.T) {
	heldAfter := func(newLeader bool) string {
		s := newStage(1, 2)
		s.Record.Progress.Served, s.holder = 1, func(name string, order *control.ComparisonOrder) control.Comparison {
			if name == "node1" {
				return owing
			}
			return onlyNode1Differs(name, order)
		}
		s.run(time.Second)
		s.Record.Progress.Rollout.Suspects = s.Memo.Suspects(diagnose.Of(s.Fleet, 0), nil)
		if s.Nodes[1].Name = "heir"; newLeader {
			s.Memo = Memo{}
		}
		return heldFor(s.finish(t))
	}
	if held := heldAfter(false); held != forRoute {
		t.Fatalf("under the same leader, it is held for %q", held)
	}
	testkit.KnownIssue(t, heldAfter(true) == "", "it passes")
}

func TestGATE30AnotherSampleDoesNotSettleADifferenceWhoseOwnHasGone(t *testing.T) {
	s := newStage(1, 1)
	s.holder = always(differs)
	if held := heldFor(s.finish(t)); held != forValue {
		t.Fatalf("at first it is held for %q", held)
	}
	s.Record.Releases = append(s.Record.Releases, fleet.Release{Number: 3})
	s.Record.Progress.Rollout = fleet.Rollout{Release: 3, Suspects: s.Record.Progress.Suspects()}
	s.Nodes[0].Name, s.holder = "heir", always(same)
	got := s.finish(t)
	testkit.KnownIssue(t, heldFor(got) == "", "it passes on %d sample of another node", got.Samples)
}

func TestGATE14ASoundReleaseGoesOnThoughTheNodeOfADoubtHasDied(t *testing.T) {
	s := newStage(1, 1)
	s.holder = always(control.Comparison{Began: true, Comparing: true, Owed: []string{}, Findings: differing(1)})
	s.run(time.Second)
	s.Nodes[0].Name, s.holder = "heir", always(same)
	held := heldFor(s.finish(t))
	testkit.KnownIssue(t, held != "", "it is held for %q", held)
}
