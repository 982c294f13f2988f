package comparison

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

func TestANewLeaderRunsOnlyWhatIsLeftOfTheListUnlessARouteHasDiffered(t *testing.T) {
	const shapes = 6
	for name, c := range map[string]struct {
		suspects []string
		runs     int
	}{"all was the same": {nil, shapes - 3}, "a route has differed": {owed, shapes}} {
		s, ran := storing(newStage(1, 1), shapes), map[string]bool{}
		s.holder = func(_ string, order *control.ComparisonOrder) control.Comparison {
			report, first := same, order.Stored[0]
			report.Stored, ran[first.Object] = map[string]bool{first.Object: true}, true
			if len(order.Stored) == 2*shapes {
				report.Findings = compare.Findings{"GET /a": {Compared: 1, Skipped: map[compare.Skip]int{compare.NeedsNetwork: 1}}}
			}
			if s.Memo.try.number == 1 && order.Settled != nil {
				t.Errorf("%s: a holder's doubts about %q would not be tried", name, order.Settled)
			}
			return report
		}
		for len(s.Memo.past) < 3 {
			s.step()
		}
		rollout := &s.Record.Progress.Rollout
		tried := s.Memo.Tried(diagnose.Of(s.Fleet, 0), nil)
		if err := json.Unmarshal(testkit.Must(json.Marshal(tried)), &rollout.Tried); err != nil || !reflect.DeepEqual(tried, rollout.Tried) {
			t.Fatalf("%s: %+v is saved as %+v: %v", name, tried, rollout.Tried, err)
		}
		s.Memo, rollout.Suspects = Memo{}, c.suspects
		clear(ran)
		got := s.finish(t)
		if len(ran) != c.runs || heldFor(got) != "" || got.Samples != shapes || len(got.Gaps) != 1 {
			t.Errorf("%s: it has run %v, and got %+v", name, ran, *got)
		}
		if left := s.Memo.Tried(diagnose.Of(s.Fleet, 0), nil); left != nil {
			t.Errorf("%s: beside the result, the record has %+v", name, left)
		}
	}
}

func TestADryRunGoesOnWithNoRolloutsList(t *testing.T) {
	if past := resumed(fleet.Rollout{Release: 2, Tried: []fleet.Tried{{With: 1}}}, 3); past != nil {
		t.Errorf("got %v", past)
	}
}

func TestAShapeForWhichNoTryHasTimeHoldsTheRelease(t *testing.T) {
	s, hurried := newStage(1, 1), same
	hurried.Hurried = owed
	s.holder = always(hurried)
	if got := s.finish(t); heldFor(got) != forRoute {
		t.Errorf("got %+v", *got)
	}
}

func TestSlowShapesGetFurtherTriesWhileEachRunsMore(t *testing.T) {
	const shapes = 3 * usualTries
	s := newStage(1, 1)
	s.holder = func(_ string, order *control.ComparisonOrder) control.Comparison {
		report := same
		if report.Shapes = append(slices.Clone(order.Shapes), uint32(len(order.Shapes))); len(report.Shapes) < shapes {
			report.Hurried = owed
		}
		return report
	}
	if got := s.finish(t); heldFor(got) != "" || got.Samples != shapes || got.Omitted != "" {
		t.Errorf("got %+v", *got)
	}
}

func TestAReleaseWaitsIfWhatLookedDifferentHasGone(t *testing.T) {
	s := newStage(1, 1)
	s.Record.Progress.Rollout.Suspects, s.holder = owed, always(idle)
	if held := heldFor(s.finish(t)); held != forRoute {
		t.Errorf("after a purge of the route's only sample, it is held for %q", held)
	}
	s = newStage(1, 1)
	s.holder = always(control.Comparison{Began: true, Comparing: true, Owed: []string{}, Findings: differing(1)})
	s.run(time.Second)
	s.Nodes[0].Name, s.holder = "heir", always(same)
	if held := heldFor(s.finish(t)); held != forDoubt {
		t.Errorf("after the loss of a doubt's node, it is held for %q", held)
	}
}
