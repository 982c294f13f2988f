package comparison

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func differing(runs int) compare.Findings {
	return compare.Findings{"GET /a": {Compared: 1, Counts: []compare.Count{{Spot: compare.Spot{Path: "body", Kind: compare.Value}, Samples: 1, Differed: runs}}}}
}

var (
	owed    = []string{"GET /a"}
	idle    = control.Comparison{Owed: []string{}}
	owing   = control.Comparison{Began: true, Comparing: true, Owed: owed}
	same    = control.Comparison{Owed: []string{}, Findings: differing(0)}
	differs = control.Comparison{Owed: []string{}, Findings: differing(compare.Repeats)}
)

// heldFor lists what a release waits for.
func heldFor(c *fleet.Comparison) string {
	var all []string
	for _, d := range c.Differences[:c.Unaccepted] {
		all = append(all, strings.Join(strings.Fields(d.Route+" "+d.Path+" "+string(d.Kind)), " "))
	}
	return strings.Join(all, "; ")
}

const (
	forValue, forDoubt = "GET /a body value", "GET /a body unfinished"
	forRoute, forAll   = "GET /a unfinished", everyRoute + " unfinished"
)

func always(found control.Comparison) func(string, *control.ComparisonOrder) control.Comparison {
	return func(string, *control.ComparisonOrder) control.Comparison { return found }
}

func (s *stage) run(d time.Duration) {
	for end := s.Now + d; s.Now < end; {
		s.step()
	}
}

func TestAComparisonThatDoesNotFinishIsTriedAgainAndThenHolds(t *testing.T) {
	type reports = [2]control.Comparison
	skipping := func(why compare.Skip) control.Comparison {
		return control.Comparison{Findings: compare.Findings{"GET /a": {Skipped: map[compare.Skip]int{why: 1}}}}
	}
	var (
		silent      = control.Comparison{Comparing: true}
		outOfTime   = control.Comparison{Owed: owed}
		cutShort    = control.Comparison{Broken: true, Owed: []string{}, Findings: differing(0)}
		doubting    = control.Comparison{Findings: differing(2)}
		halfSure    = control.Comparison{Findings: differing(compare.Repeats / 2)}
		onlyRefusal = control.Comparison{Owed: owed, OwedServed: owed, Findings: compare.Findings{"GET /a": {Compared: 1, Refused: 1}}}
		owesOther   = control.Comparison{Owed: []string{"GET /b"}}
	)
	for name, c := range map[string]struct {
		first, second reports
		change        func(*stage)
		again         bool
		heldFor       string
	}{
		"no traffic":                     {first: reports{idle, idle}},
		"another holder tried the route": {first: reports{outOfTime, same}},
		"a route that needs the network": {first: reports{skipping(compare.NeedsNetwork), outOfTime}},
		"starved once":                   {first: reports{owing, owing}, second: reports{same, same}, again: true},
		"each is cut short once":         {first: reports{cutShort, same}, second: reports{same, cutShort}, again: true},
		"one is cut short, and differs":  {first: reports{cutShort, same}, second: reports{differs, same}, again: true, heldFor: forValue},
		"one is cut short twice":         {first: reports{cutShort, same}, second: reports{cutShort, same}, again: true, heldFor: forAll},
		"no holder gets anywhere":        {first: reports{silent, silent}, second: reports{silent, silent}, again: true, heldFor: forAll},
		"no time for a route":            {first: reports{outOfTime, idle}, second: reports{outOfTime, skipping(compare.NoSample)}, again: true, heldFor: forRoute},
		"no time, as 0.4.0 says it":      {first: reports{skipping(compare.NoTime), idle}, second: reports{skipping(compare.NoTime), idle}, again: true, heldFor: forRoute},
		"cells that cannot be read":      {first: reports{skipping(compare.CellUnread), idle}, second: reports{skipping(compare.CellUnread), idle}, again: true, heldFor: forRoute},
		"only a refusal was tried":       {first: reports{onlyRefusal, idle}, second: reports{onlyRefusal, idle}, again: true, heldFor: forRoute},
		"a sample that has been purged":  {first: reports{outOfTime, idle}, second: reports{idle, idle}, again: true},
		"a doubt that stays":             {first: reports{doubting, same}, second: reports{doubting, same}, again: true, heldFor: forDoubt},
		"a doubt whose sample has gone":  {first: reports{doubting, same}, second: reports{same, same}, again: true, heldFor: forDoubt},
		"doubts that add up":             {first: reports{halfSure, same}, second: reports{halfSure, same}, again: true, heldFor: forValue},
		"the first try's difference":     {first: reports{differs, owesOther}, second: reports{idle, idle}, again: true, heldFor: forValue},
		"the route is accepted":          {first: reports{doubting, outOfTime}, change: func(s *stage) { s.Record.Releases[1].Accept = owed }},
		"urgent":                         {first: reports{cutShort, idle}, change: func(s *stage) { s.Record.Releases[1].Urgent = true }},
		"compare: report":                {first: reports{cutShort, idle}, change: func(s *stage) { s.Record.Spec.Rollout.Compare = fleet.ReportOnDifference }},
	} {
		s, again := newStage(1, 2), false
		if c.change != nil {
			c.change(s)
		}
		s.holder = func(node string, order *control.ComparisonOrder) control.Comparison {
			said := c.first
			if order.Extra > 0 && s.Memo.Processes(s.Fleet)[0].KeepPriority {
				said, again = c.second, true
			}
			return said[node[len(node)-1]-'0']
		}
		var held string
		if got := s.finish(t); got.Holds(s.Record.Newest(), s.Record.Spec.Rollout) {
			held = heldFor(got)
		}
		if held != c.heldFor || again != c.again {
			t.Errorf("%s: it is held for %q, and a second try is %v", name, held, again)
		}
	}
}

func TestOneLateHolderOfManyHoldsOnlyForWhatNobodyElseHasTried(t *testing.T) {
	for want, late := range map[string]control.Comparison{
		"":                     owing,
		"GET /rare unfinished": {Comparing: true, Owed: []string{"GET /a", "GET /rare"}},
		forAll:                 {Comparing: true},
	} {
		s := newStage(4, 32)
		s.holder = func(name string, _ *control.ComparisonOrder) control.Comparison {
			if name == "node1" {
				return late
			}
			return same
		}
		if got := s.finish(t); heldFor(got) != want || got.Omitted+got.Unfinished != "node1 did not finish" {
			t.Errorf("got %+v, want a hold for %q", *got, want)
		}
	}
}

func TestALostHolderDoesNotLetAReleasePassUncompared(t *testing.T) {
	for want, heirFinds := range map[string]control.Comparison{forValue: differs, "": same, forRoute: idle} {
		s := newStage(1, 1)
		heir := *s.Nodes[0]
		heir.Name, s.holder = "heir", always(owing)
		s.run(time.Second)
		s.Nodes[0].Exited = s.Now
		s.run(time.Minute)
		s.Nodes, s.holder = []*observe.Node{&heir}, always(heirFinds)
		if got := s.finish(t); heldFor(got) != want {
			t.Errorf("got %+v, want a hold for %q", *got, want)
		}
	}
}

func TestAReleaseThatComesInAFailoverIsComparedAfterIt(t *testing.T) {
	s := newStage(1, 1)
	heir := *s.Nodes[0]
	heir.Name, s.Nodes[0].Exited, s.holder = "heir", 1, always(differs)
	s.run(time.Minute)
	s.Nodes = []*observe.Node{&heir}
	if got := s.finish(t); heldFor(got) != forValue {
		t.Errorf("got %+v", *got)
	}
}

func TestAFleetThatNeverGetsWellComesToWaitForAPerson(t *testing.T) {
	s := newStage(1, 1)
	s.Nodes[0].Exited = 1
	if got := s.finish(t); heldFor(got) != forAll || got.Unfinished != "node0 was lost" {
		t.Errorf("got %+v", *got)
	}
}

func TestHostsThatAreSilentForAWhileChangeNoResult(t *testing.T) {
	for _, from := range []time.Duration{0, time.Second} {
		for want, found := range map[string]control.Comparison{"": same, forValue: differs} {
			s := newStage(3, 3)
			hosts := s.Hosts
			s.holder = always(owing)
			s.run(from)
			s.Hosts, s.host = nil, func(Process) observe.SealedProcess { return observe.SealedProcess{Refusal: "connection refused"} }
			s.run(2 * time.Minute)
			s.Hosts, s.host, s.holder = hosts, running, always(found)
			if got := s.finish(t); got.Samples == 0 || heldFor(got) != want {
				t.Errorf("got %+v, want samples, and a hold for %q", *got, want)
			}
		}
	}
}

func TestAFleetWaitsForItsTurnAtHostsThatAreFull(t *testing.T) {
	for want, full := range map[string]time.Duration{forValue: 5 * time.Minute, forAll: longestQueue + time.Minute} {
		s := newStage(2, 4)
		s.host = func(Process) observe.SealedProcess { return observe.SealedProcess{Refusal: "full", HostFull: true} }
		s.run(full)
		s.host, s.holder = running, always(differs)
		if got := s.finish(t); heldFor(got) != want {
			t.Errorf("after %v: got %+v", full, *got)
		}
	}
}

func TestFindingsAndTimeAddUpAcrossPurges(t *testing.T) {
	for want, runs := range map[string]int{"": 0, forValue: compare.Repeats / 4} {
		s, started := newStage(1, 1), map[string]time.Duration{}
		s.host = func(p Process) observe.SealedProcess {
			if started[p.Name] = cmp.Or(started[p.Name], s.Now); s.Since(started[p.Name]) >= time.Second {
				return observe.SealedProcess{Addr: p.Name, Exit: "its host has ended it", Dismissed: true}
			}
			return running(p)
		}
		var settled []string
		s.holder = func(_ string, order *control.ComparisonOrder) control.Comparison {
			settled = order.Settled
			return control.Comparison{Began: true, Comparing: s.Since(started[order.Set.Old]) < order.For, Owed: []string{}, Findings: differing(runs)}
		}
		if got := s.finish(t); heldFor(got) != want || s.Now > 10*time.Second || !slices.Equal(settled, owed) {
			t.Errorf("after %v, with %q settled: got %+v, want a hold for %q", s.Now, settled, *got, want)
		}
	}
}

func TestEachHolderIsComparedWithItsOwnRelease(t *testing.T) {
	for _, old := range []int{1, 2} {
		s := newStage(1, 2)
		s.Record.Releases, s.Record.Progress.Rollout.Release, s.Nodes[1].Release = append(s.Record.Releases, fleet.Release{Number: 3}), 3, 2
		s.holder = func(name string, order *control.ComparisonOrder) control.Comparison {
			if s.Node(name).Release == old && slices.Contains(s.Memo.Processes(s.Fleet), Process{Name: order.Set.Old, Host: "host0", Release: old}) {
				return differs
			}
			return same
		}
		if got := s.finish(t); heldFor(got) != forValue || got.With != old || got.Samples != 2 {
			t.Errorf("got %+v, want a difference from release %d", *got, old)
		}
	}
}

func TestARepairIsNotCompared(t *testing.T) {
	for _, judgedAfter := range []time.Duration{0, time.Minute} {
		s := newStage(1, 2)
		s.holder = always(owing)
		s.run(judgedAfter)
		s.Record.Progress = s.Record.Progress.After(1, fleet.Judged{Verdict: "errors"})
		if s.step(); s.Result == nil || s.Result.Unaccepted > 0 || !strings.Contains(s.Result.Off, "judged bad") || len(s.Sealing.Processes) > 0 {
			t.Errorf("got %+v", s.Outcome)
		}
	}
}

func TestARollbackToAReleaseThatIsNotKnownToBeGoodIsCompared(t *testing.T) {
	s := newStage(1, 1)
	s.Record.Releases[1].RollbackTo, s.Record.Releases[1].Watched, s.holder = 1, true, always(differs)
	if got := s.finish(t); heldFor(got) != forValue {
		t.Errorf("got %+v", *got)
	}
}

func TestACanaryThatIsJudgedBadMeanwhileOwesNothing(t *testing.T) {
	s := newStage(1, 2)
	s.Record.Releases, s.Record.Progress.Rollout.Release, s.Nodes[1].Release = append(s.Record.Releases, fleet.Release{Number: 3}), 3, 2
	s.holder = func(name string, _ *control.ComparisonOrder) control.Comparison {
		return map[string]control.Comparison{"node0": same, "node1": owing}[name]
	}
	s.run(time.Second)
	s.Record.Progress = s.Record.Progress.After(2, fleet.Judged{Verdict: "crashes"})
	if got := s.finish(t); got.Unaccepted > 0 || got.Samples != 1 {
		t.Errorf("got %+v", *got)
	}
}

func TestAFleetThatHasLostItsSamplesIsNotTakenForOneWithoutUsers(t *testing.T) {
	for want, found := range map[string]control.Comparison{forAll: idle, "": {Findings: compare.Findings{compare.AdmitRoute: {Compared: 1}}}} {
		s := newStage(1, 1)
		s.Tallies[1], s.holder = judge.Tally{All: judge.Counts{Requests: 100}}, always(found)
		if got := s.finish(t); heldFor(got) != want {
			t.Errorf("got %+v, want a hold for %q", *got, want)
		}
	}
}

func TestARouteThatHasDifferedMustBeTriedByTheNextLeaderOrRelease(t *testing.T) {
	for want, found := range map[string]control.Comparison{forRoute: idle, "": same} {
		s, stillComparing := newStage(1, 1), differs
		stillComparing.Comparing = true
		s.holder = always(stillComparing)
		s.run(time.Second)
		s.Record.Progress.Rollout.Suspects = s.Memo.Suspects(diagnose.Of(s.Fleet, 0), nil)
		s.Memo, s.holder = Memo{}, always(found)
		if got := s.finish(t); heldFor(got) != want {
			t.Errorf("the next leader got %+v, want a hold for %q", *got, want)
		}

		s = newStage(1, 1)
		s.holder = always(differs)
		s.finish(t)
		s.Record.Releases, s.holder = append(s.Record.Releases, fleet.Release{Number: 3}), always(found)
		s.Record.Progress.Rollout = fleet.Rollout{Release: 3, Suspects: s.Record.Progress.Suspects()}
		if got := s.finish(t); heldFor(got) != want {
			t.Errorf("the next release got %+v, want a hold for %q", *got, want)
		}
	}
}

func TestAWaitForSamplesDoesNotSayThatANodeWasLost(t *testing.T) {
	for want, change := range map[string]func(*stage){
		"no node has a sample of any request that was served": func(s *stage) { s.Tallies[1] = judge.Tally{All: judge.Counts{Requests: 100}} },
		"no node has a sample of these routes any more":       func(s *stage) { s.Record.Progress.Rollout.Suspects = owed },
	} {
		s := newStage(1, 1)
		s.holder = always(idle)
		change(s)
		if got := s.finish(t); got.Unfinished != want {
			t.Errorf("got %+v, want the reason %q", *got, want)
		}
	}
}

func TestARouteThatOnlyTheSecondTryLeavesOpenIsTriedAgain(t *testing.T) {
	s := newStage(1, 1)
	s.holder = func(string, *control.ComparisonOrder) control.Comparison {
		return []control.Comparison{{Broken: true}, {Owed: owed}, same}[s.Memo.try.number-1]
	}
	if got := s.finish(t); heldFor(got) != "" || got.Samples != 1 {
		t.Errorf("got %+v", *got)
	}
}

func TestAPassingFaultThatTheFleetsHealthDoesNotShowUsesUpNoComparison(t *testing.T) {
	for lasts, meanwhile := range map[time.Duration]control.Comparison{45 * time.Second: {Broken: true}, 12 * time.Second: {Owed: owed}} {
		s := newStage(1, 1)
		s.holder = always(meanwhile)
		s.run(lasts)
		s.holder = always(same)
		if got := s.finish(t); heldFor(got) != "" || got.Samples != 1 {
			t.Errorf("after %v of %+v: got %+v", lasts, meanwhile, *got)
		}
	}
}

func TestTheNextOrderHasWhatIsInDoubt(t *testing.T) {
	s := newStage(1, 1)
	s.holder = func(_ string, order *control.ComparisonOrder) control.Comparison {
		found := differing(1)
		if order.Earlier.Doubts() != nil {
			found = differing(0)
			found["GET /a"].Counts[0].Agreed = compare.Repeats
		}
		return control.Comparison{Findings: found}
	}
	if got := s.finish(t); heldFor(got) != "" {
		t.Errorf("got %+v", *got)
	}
}

func TestAHolderIsNotToldToSkipWhatItOwes(t *testing.T) {
	s := newStage(1, 1)
	s.holder = func(_ string, order *control.ComparisonOrder) control.Comparison {
		if s.Memo.try.number == 1 {
			return control.Comparison{Broken: true, Owed: []string{}, Findings: compare.Findings{"GET /a": {Compared: 1, Refused: 1}}}
		} else if slices.Contains(order.Settled, "GET /a") {
			return control.Comparison{Owed: owed, OwedServed: owed}
		}
		return same
	}
	if got := s.finish(t); heldFor(got) != "" || s.Now >= exitLag+calmPause {
		t.Errorf("after %v: got %+v", s.Now, *got)
	}
}

func TestATryThatWasHurriedIsFollowedByOneWithMoreTime(t *testing.T) {
	hurried := same
	hurried.Hurried, hurried.Shapes = owed, []uint32{7}
	for want, accept := range map[string]fleet.Routes{forValue: nil, "": owed} {
		s := newStage(1, 1)
		s.Record.Releases[1].Accept = accept
		s.holder = func(_ string, order *control.ComparisonOrder) control.Comparison {
			if order.Extra > 0 && slices.Equal(order.Shapes, hurried.Shapes) {
				return differs
			}
			return hurried
		}
		if got := s.finish(t); heldFor(got) != want || got.Differs() != (accept == nil) || got.Omitted != "" {
			t.Errorf("got %+v, want a hold for %q", *got, want)
		}
	}
}

func TestANewLeaderDoesNotTakeAFleetThatHasLostItsSamplesForOneWithoutUsers(t *testing.T) {
	s := newStage(1, 1)
	s.Record.Progress.Served, s.holder = 1, always(idle)
	if got := s.finish(t); heldFor(got) != forAll {
		t.Errorf("got %+v", *got)
	}
}

func TestARouteThatIsInDoubtIsSavedForTheNextLeader(t *testing.T) {
	s := newStage(1, 1)
	s.holder = always(control.Comparison{Comparing: true, Findings: differing(1)})
	s.run(time.Second)
	if got := s.Memo.Suspects(diagnose.Of(s.Fleet, 0), nil); !slices.Equal(got, []string{owed[0], owed[0] + fleet.WhenServed}) {
		t.Errorf("got %q", got)
	}
}

func TestAFaultInTheSecondTryDoesNotDropTheShapesThatWereLeft(t *testing.T) {
	hurried := same
	hurried.Hurried = owed
	for _, mended := range []bool{true, false} {
		s := newStage(1, 1)
		var second *control.ComparisonOrder
		s.holder = func(_ string, order *control.ComparisonOrder) control.Comparison {
			if order.Extra == 0 {
				return hurried
			}
			if second == nil {
				second = order
			}
			if mended && order.Set != second.Set {
				return differs
			}
			return control.Comparison{Broken: true}
		}
		if got := s.finish(t); got.Differs() != mended || got.WaitsUnfinished() == mended {
			t.Errorf("mended is %v: got %+v", mended, *got)
		}
	}
}

func TestAFleetThatWasIdleSinceAnEarlierReleaseIsNotTakenForOneWithoutUsers(t *testing.T) {
	inherited := control.Comparison{Findings: compare.Findings{compare.AdmitRoute: {Compared: 1}}}
	for name, c := range map[string]struct {
		served  int
		found   control.Comparison
		verdict string
		heldFor string
	}{
		"its samples are lost":       {served: 1, found: idle, heldFor: forAll},
		"they were handed on":        {served: 1, found: inherited},
		"it has never had a request": {found: idle},
		"the release is a repair":    {served: 1, found: idle, verdict: "errors"},
	} {
		s := newStage(1, 1)
		s.Record.Releases, s.Record.Progress.Rollout.Release, s.Nodes[0].Release = append(s.Record.Releases, fleet.Release{Number: 3}), 3, 2
		if s.Record.Progress.Served, s.holder = c.served, always(c.found); c.verdict != "" {
			s.Record.Progress = s.Record.Progress.After(2, fleet.Judged{Verdict: c.verdict})
		}
		if got := s.finish(t); heldFor(got) != c.heldFor {
			t.Errorf("%s: got %+v", name, *got)
		}
	}
}

func TestAShapeWhoseTrialShowedNothingHoldsItsRouteUntilItHasHadAnother(t *testing.T) {
	missing, trying := same, same
	missing.Missed, trying.Shapes = map[uint32]string{7: "GET /a"}, []uint32{7}
	for name, c := range map[string]struct {
		later, other control.Comparison
		heldFor      string
	}{
		"it is missed again":      {missing, same, forRoute},
		"later tries are broken":  {control.Comparison{Broken: true, Owed: []string{}}, same, forRoute},
		"the next try has it":     {trying, same, ""},
		"another holder tries it": {missing, trying, ""},
	} {
		s := newStage(1, 2)
		s.holder = func(node string, order *control.ComparisonOrder) control.Comparison {
			if node == "node1" {
				return c.other
			} else if order.Extra > 0 && s.Memo.Processes(s.Fleet)[0].KeepPriority {
				return c.later
			}
			return missing
		}
		if got := s.finish(t); heldFor(got) != c.heldFor {
			t.Errorf("%s: got %+v", name, *got)
		}
	}
}

func TestAReleaseWhoseCellsAreOnTheirWayIsComparedToo(t *testing.T) {
	for _, c := range []struct {
		after   time.Duration
		verdict string
	}{{0, ""}, {10 * time.Second, ""}, {10 * time.Second, "crashes"}} {
		s := newStage(1, 2)
		s.Record.Releases, s.Record.Progress.Rollout.Release = append(s.Record.Releases, fleet.Release{Number: 3}), 3
		heir, ranges := s.Nodes[1], s.Nodes[1].Ranges
		if heir.Release, heir.Ranges, heir.Involved = 2, nil, 1; c.verdict != "" {
			s.Record.Progress = s.Record.Progress.After(1, fleet.Judged{Verdict: c.verdict})
		}
		s.holder = func(name string, _ *control.ComparisonOrder) control.Comparison {
			return map[string]control.Comparison{"node0": same, "node1": differs}[name]
		}
		s.step()
		s.run(c.after)
		heir.Ranges, heir.Involved = ranges, 0
		if got := s.finish(t); heldFor(got) != forValue {
			t.Errorf("%+v: got %+v", c, *got)
		}
	}
}

// afterABadRelease has a holder of release 1 and one of release 2, which is judged bad. Release 3 has just been deployed.
func afterABadRelease(sound, bad control.Comparison) *stage {
	s := newStage(1, 2)
	s.Record.Releases, s.Record.Progress.Rollout.Release, s.Nodes[1].Release = append(s.Record.Releases, fleet.Release{Number: 3}), 3, 2
	s.Record.Progress = s.Record.Progress.After(2, fleet.Judged{Verdict: "errors"})
	s.holder = func(name string, _ *control.ComparisonOrder) control.Comparison {
		return map[string]control.Comparison{"node0": sound, "node1": bad}[name]
	}
	return s
}

func TestTheSamplesOfABadReleaseAreNamedAndDelayNoRepair(t *testing.T) {
	const left = "those on the nodes of release 2, which is judged bad or cannot serve"
	s := afterABadRelease(same, owing)
	if got := s.finish(t); heldFor(got) != "" || got.Omitted != left || s.Now > time.Second {
		t.Errorf("after %v: got %+v", s.Now, *got)
	}
	hurried := same
	hurried.Hurried = owed
	if got := afterABadRelease(hurried, owing).finish(t); heldFor(got) != forRoute || got.Omitted != left {
		t.Errorf("beside a shape that was left: got %+v", *got)
	}
}

func TestARefusalSettlesOnlyARouteThatHasDifferedOnRefusals(t *testing.T) {
	differing := []compare.Count{{Spot: compare.Spot{Path: "body.total", Kind: compare.Missing}, Samples: 1, Differed: compare.Repeats}}
	trying := func(r compare.Route) func(string, *control.ComparisonOrder) control.Comparison {
		return always(control.Comparison{Began: true, Findings: compare.Findings{"GET /a": &r}})
	}
	for refusals, holds := range map[int]bool{0: true, 1: false} {
		s := newStage(1, 1)
		s.holder = trying(compare.Route{Compared: 1, Refused: refusals, Counts: differing})
		s.finish(t)
		for number := 3; number <= 5; number++ {
			s.Record.Releases = append(s.Record.Releases, fleet.Release{Number: number})
			s.Record.Progress.Rollout = fleet.Rollout{Release: number, Suspects: s.Record.Progress.Suspects()}
			if s.holder = trying(compare.Route{Compared: 1, Refused: 1}); number == 5 {
				s.holder, holds = trying(compare.Route{Compared: 2, Refused: 1}), false
			}
			if got := s.finish(t); got.WaitsUnfinished() != holds {
				t.Errorf("after a difference on %d refusals, release %d has %+v", refusals, number, got)
			}
		}
	}
}
