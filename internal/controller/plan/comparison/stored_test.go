package comparison

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/samples"
)

// storing gives a stage's fleet two stored samples for each of so many shapes of GET /a.
func storing(s *stage, shapes int) *stage {
	for i := range 2 * shapes {
		s.Sealing.Samples = append(s.Sealing.Samples, samples.Stored{
			Place: samples.Place{Object: fmt.Sprint(i)}, Description: samples.Description{Route: "GET /a", Shape: uint32(i / 2), Wrote: true}, Release: 1,
		})
	}
	for _, n := range s.Nodes {
		n.Report.Protocol = samples.Since
	}
	return s
}

// runningStored is a holder that has no samples of its own, and finds something in the stored ones that it gets.
func runningStored(found control.Comparison) func(string, *control.ComparisonOrder) control.Comparison {
	return func(_ string, order *control.ComparisonOrder) control.Comparison {
		if len(order.Stored) == 0 {
			return idle
		}
		report := found
		report.Stored = map[string]bool{}
		for _, one := range order.Stored {
			report.Stored[one.Object] = true
		}
		return report
	}
}

func TestStoredSamplesAreComparedWhoeverHasLostTheirOwn(t *testing.T) {
	for name, s := range map[string]*stage{"after a restart": newStage(1, 2), "beside a bad release": afterABadRelease(idle, idle)} {
		storing(s, 3).holder = runningStored(differs)
		if held := heldFor(s.finish(t)); held != forValue {
			t.Errorf("%s: it is held for %q", name, held)
		}
	}
}

func TestTheStoredSamplesOfALostHolderGoToAnotherUnderAnyLeader(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		s := storing(newStage(1, 20), 1)
		s.holder = func(name string, _ *control.ComparisonOrder) control.Comparison {
			return control.Comparison{Began: true, Comparing: name == "node0", Owed: []string{}}
		}
		s.run(time.Second)
		if s.Nodes[0].Name, s.holder = "heir", runningStored(differs); newLeader {
			s.Memo = Memo{}
		}
		if held := heldFor(s.finish(t)); held != forValue {
			t.Errorf("with a new leader %v, it is held for %q", newLeader, held)
		}
	}
}

func TestAStoredShapeThatHasNotRunHoldsTheReleaseThoughItsRouteHas(t *testing.T) {
	for name, c := range map[string]struct {
		ran    map[string]bool
		change func(*stage)
		held   string
	}{
		"one sample of each shape counts":   {ran: map[string]bool{"0": true, "3": true}},
		"a shape has not run":               {ran: map[string]bool{"0": true}, held: forRoute},
		"a shape has another sample to run": {ran: map[string]bool{"0": true, "2": false}, held: forRoute},
		"a shape has none left":             {ran: map[string]bool{"0": true, "2": false, "3": false}},
		"a shape has been purged meanwhile": {ran: map[string]bool{"0": true}, change: func(s *stage) { s.Sealing.Samples = s.Sealing.Samples[:2] }},
		"a shape is excused": {ran: map[string]bool{"0": true}, change: func(s *stage) {
			s.Sealing.Samples[2].Excused, s.Sealing.Samples[3].Excused = true, true
		}},
		"a sample that has differed has not run": {ran: map[string]bool{"0": true, "2": true}, held: forRoute},
	} {
		s, found := storing(newStage(1, 1), 2), same
		if c.ran["2"] {
			s.Sealing.Samples[3].DifferedFrom = 1
		}
		found.Stored = c.ran
		s.holder = always(found)
		if s.step(); c.change != nil {
			c.change(s)
		}
		if held := heldFor(s.finish(t)); held != c.held {
			t.Errorf("%s: it is held for %q", name, held)
		}
	}
}

func TestHoldersOfAnOlderProtocolAreComparedOnTheirOwnSamples(t *testing.T) {
	s := storing(newStage(1, 1), 1)
	s.Nodes[0].Report.Protocol = samples.Since - 1
	s.holder = func(_ string, order *control.ComparisonOrder) control.Comparison {
		if order.Stored != nil {
			t.Error("it gets stored samples")
		}
		return differs
	}
	if held := heldFor(s.finish(t)); held != forValue {
		t.Errorf("it is held for %q", held)
	}
}

func TestNoComparisonBeginsBeforeTheIndexIsRead(t *testing.T) {
	s := newStage(1, 1)
	s.Sealing.SamplesUnread = true
	if s.run(time.Minute); s.Result != nil || s.Waiting == nil {
		t.Errorf("got %v", s.Result)
	}
}

func TestARouteIsUntestedUntilOneOfItsWritesCounts(t *testing.T) {
	for writes, want := range map[int]string{0: forRoute, 1: ""} {
		s := newStage(1, 1)
		s.holder = always(control.Comparison{Owed: []string{}, Findings: compare.Findings{"GET /a": {Compared: 1, Writes: writes, Skipped: map[compare.Skip]int{compare.Untested: 1}}}})
		if held := heldFor(s.finish(t)); held != want {
			t.Errorf("with %d writes, it is held for %q", writes, held)
		}
	}
}

func TestAReleaseThatLackedSamplesIsComparedAgainOnceRequestsHaveCome(t *testing.T) {
	for name, c := range map[string]struct {
		first, later control.Comparison
		requests     uint64
		held         string
	}{
		"no request has come":  {first: control.Comparison{Owed: owed}, later: same, held: forRoute},
		"it is the same":       {first: control.Comparison{Owed: owed}, later: same, requests: 1},
		"it differs":           {first: control.Comparison{Owed: owed}, later: differs, requests: 1, held: forValue + "; " + forRoute},
		"another route is hit": {first: control.Comparison{Owed: owed}, later: idle, requests: 1, held: forRoute},
		"it has differed":      {first: differs, later: same, requests: 1, held: forValue},
		"it was in doubt":      {first: control.Comparison{Findings: differing(2)}, later: same, requests: 1, held: forDoubt},
	} {
		s := newStage(1, 1)
		s.holder = always(c.first)
		s.finish(t)
		s.holder = always(c.later)
		var last *fleet.Comparison
		for i := range 1500 {
			if s.step(); i > 10 {
				s.Nodes[0].Report.Traffic.Requests = c.requests
			}
			if last = s.Result; last == nil {
				t.Fatalf("%s: the result has gone", name)
			}
		}
		if held := heldFor(last); held != c.held {
			t.Errorf("%s: it is held for %q", name, held)
		}
	}
}

func TestSlowStoredSamplesGetFurtherTriesWhileEachRunsMore(t *testing.T) {
	s := storing(newStage(1, 1), 3*usualTries)
	s.holder = func(_ string, order *control.ComparisonOrder) control.Comparison {
		report := same
		report.Stored = map[string]bool{order.Stored[0].Object: true}
		return report
	}
	if held := heldFor(s.finish(t)); held != "" {
		t.Errorf("it is held for %q", held)
	}
}

func TestAWaitForEveryRouteStillNamesThoseThatOtherRequestsMustNotSettle(t *testing.T) {
	for name, lose := range map[string]func(*stage){
		"it has differed, and all samples have gone": func(s *stage) {
			s.Tallies[1], s.Record.Progress.Rollout.Suspects = judge.Tally{All: judge.Counts{Requests: 100}}, owed
		},
		"its only holder is lost, and the heir has no sample": func(s *stage) {
			s.holder = always(control.Comparison{Comparing: true, Owed: owed})
			s.run(time.Second)
			s.Nodes[0].Name, s.Tallies[1] = "heir", judge.Tally{All: judge.Counts{Requests: 100}}
		},
	} {
		s := newStage(1, 1)
		lose(s)
		s.holder = always(idle)
		s.finish(t)
		for range 1500 {
			s.step()
			s.Nodes[0].Report.Traffic.Requests = 1
		}
		if held := heldFor(s.Result); !strings.Contains(held, forRoute) {
			t.Errorf("%s: once another route has been called, it is held for %q", name, held)
		}
	}
}
