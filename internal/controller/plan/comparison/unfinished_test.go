package comparison

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestAComparisonThatDoesNotFinishIsTriedAgainAndThenHolds(t *testing.T) {
	type reports = [2]control.Comparison
	differing := func(runs int) compare.Findings {
		return compare.Findings{"GET /a": {Compared: 1, Counts: []compare.Count{{Spot: compare.Spot{Path: "body", Kind: compare.Value}, Samples: 1, Differed: runs}}}}
	}
	owed, tried := map[string]bool{"GET /a": false}, map[string]bool{"GET /a": true}
	var (
		idle       = control.Comparison{}
		silent     = control.Comparison{Comparing: true}
		starting   = control.Comparison{Comparing: true, Tried: owed}
		outOfTime  = control.Comparison{Tried: owed}
		cutShort   = control.Comparison{Broken: true, Tried: owed}
		cutLate    = control.Comparison{Broken: true, Tried: tried}
		confirming = control.Comparison{Broken: true, Tried: tried, Confirming: "GET /a", Findings: differing(2)}
		same       = control.Comparison{Tried: tried}
		differs    = control.Comparison{Tried: tried, Findings: differing(compare.Repeats)}
		owesOther  = control.Comparison{Tried: map[string]bool{"GET /b": false}}
	)
	const unfinished, different = "its comparison with release 1 did not finish in two tries: ", "it differs from release 1: GET /a: body: value (1 of 1 samples)"
	secondRefused := func(s *stage) {
		s.host = func(p Process) observe.SealedProcess {
			if p.KeepPriority {
				return observe.SealedProcess{Refusal: "it is leaving"}
			}
			return running(p)
		}
	}
	for name, c := range map[string]struct {
		first, second reports
		change        func(*stage)
		again         bool
		heldFor       string
	}{
		"no traffic":                     {first: reports{idle, idle}},
		"another holder tried the route": {first: reports{cutShort, same}},
		"only the last trials were slow": {first: reports{cutLate, cutLate}},
		"starved once":                   {first: reports{starting, starting}, second: reports{same, same}, again: true},
		"starved once, and differs":      {first: reports{cutShort, idle}, second: reports{differs, idle}, again: true, heldFor: different},
		"starved twice":                  {first: reports{starting, idle}, second: reports{cutShort, idle}, again: true, heldFor: unfinished + "GET /a"},
		"no time for a route":            {first: reports{outOfTime, idle}, second: reports{outOfTime, idle}, again: true, heldFor: unfinished + "GET /a"},
		"no holder gets anywhere":        {first: reports{silent, silent}, second: reports{silent, silent}, again: true, heldFor: unfinished + everyRoute},
		"a doubt that goes":              {first: reports{confirming, same}, second: reports{same, same}, again: true},
		"a doubt that stays":             {first: reports{confirming, same}, second: reports{confirming, same}, again: true, heldFor: unfinished + "GET /a"},
		"the first try's difference":     {first: reports{differs, owesOther}, second: reports{idle, idle}, again: true, heldFor: different},
		"no second set":                  {first: reports{cutShort, cutShort}, change: secondRefused, heldFor: unfinished + "GET /a"},
		"the route is accepted":          {first: reports{cutShort, idle}, change: func(s *stage) { s.Record.Releases[1].Accept = fleet.Routes{"GET /a"} }},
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
		var heldFor string
		if got := s.finish(t); got.Unaccepted > 0 {
			heldFor = got.String()
		}
		if heldFor != c.heldFor || again != c.again {
			t.Errorf("%s: it is held for %q, and a second try is %v", name, heldFor, again)
		}
	}
}

func TestAnExitThatItsHostReportsLateIsNotTakenForALackOfTime(t *testing.T) {
	s, started := newStage(1, 1), map[string]time.Duration{}
	s.holder = func(string, *control.ComparisonOrder) control.Comparison { return control.Comparison{Broken: true} }
	s.host = func(p Process) observe.SealedProcess {
		if started[p.Name] = cmp.Or(started[p.Name], s.Now); s.Now > started[p.Name]+5*time.Second {
			return observe.SealedProcess{Addr: p.Name, Exit: "exit status 1"}
		}
		return running(p)
	}
	if got := s.finish(t); got.Unaccepted > 0 || got.Omitted != "release 1 does not run sealed: exit status 1" {
		t.Errorf("got %+v", *got)
	}
}

func TestALostHolderDoesNotLetAReleasePassUncompared(t *testing.T) {
	tried := map[string]bool{"GET /a": true}
	var (
		owing   = control.Comparison{Comparing: true, Tried: map[string]bool{"GET /a": false}}
		same    = control.Comparison{Tried: tried}
		differs = finding(compare.Count{Spot: compare.Spot{Path: "body", Kind: compare.Value}, Samples: 1, Differed: compare.Repeats})("", nil)
	)
	differs.Tried = tried
	const inFirstTry, inSecondTry = time.Second, 40 * time.Second
	for name, c := range map[string]struct {
		holders        int
		lostAt, heirAt time.Duration
		// others is what holders find that get their order after the loss.
		others  control.Comparison
		heldFor compare.Kind
	}{
		"a new node finds the difference": {1, inFirstTry, 3 * time.Second, differs, compare.Value},
		"a new node finds none":           {1, inFirstTry, 3 * time.Second, same, ""},
		"no node comes":                   {1, inFirstTry, 0, same, compare.Unfinished},
		"an idle holder inherits":         {2, inFirstTry, 0, differs, compare.Value},
		"the route is not asked again":    {2, inFirstTry, 0, control.Comparison{}, ""},
		"starved, and then lost":          {2, inSecondTry, 0, control.Comparison{}, compare.Unfinished},
	} {
		s := newStage(1, c.holders)
		heir := *s.Nodes[0]
		heir.Name = "heir"
		s.host = func(p Process) observe.SealedProcess {
			if s.Now == c.lostAt {
				s.Nodes = slices.DeleteFunc(s.Nodes, func(n *observe.Node) bool { return n.Name == "node0" })
			} else if s.Now == c.heirAt && len(s.Nodes) == 0 {
				s.Nodes = append(s.Nodes, &heir)
			}
			return running(p)
		}
		s.holder = func(node string, _ *control.ComparisonOrder) control.Comparison {
			if node == "node0" {
				return owing
			} else if s.Memo.holders[node].ordered > c.lostAt {
				return c.others
			}
			return control.Comparison{}
		}
		var heldFor compare.Kind
		if got := s.finish(t); got.Unaccepted > 0 {
			heldFor = got.Differences[0].Kind
		}
		if heldFor != c.heldFor {
			t.Errorf("%s: it is held for %q, want %q", name, heldFor, c.heldFor)
		}
	}
}

func TestACrashOfEveryHostChangesNoResult(t *testing.T) {
	differs := finding(compare.Count{Spot: compare.Spot{Path: "body", Kind: compare.Value}, Samples: 1, Differed: compare.Repeats})
	for want, heir := range map[compare.Kind]func(string, *control.ComparisonOrder) control.Comparison{"": finding(), compare.Value: differs} {
		s := newStage(3, 3)
		hosts, next := s.Hosts, *s.Nodes[0]
		next.Name = "heir"
		s.holder = func(string, *control.ComparisonOrder) control.Comparison {
			return control.Comparison{Comparing: true, Tried: map[string]bool{"GET /a": false}}
		}
		for range 5 {
			s.step()
		}
		s.Hosts = nil
		s.host = func(Process) observe.SealedProcess { return observe.SealedProcess{Refusal: "connection refused"} }
		for range 10 {
			s.step()
		}
		s.Hosts, s.Nodes, s.host = hosts, []*observe.Node{&next}, running
		s.holder = func(name string, order *control.ComparisonOrder) control.Comparison {
			found := heir(name, order)
			found.Tried = map[string]bool{"GET /a": true}
			return found
		}
		got := s.finish(t)
		if got.Samples == 0 || (got.Unaccepted > 0) != (want != "") || want != "" && got.Differences[0].Kind != want {
			t.Errorf("got %+v, want samples, and a hold for %q", got, want)
		}
	}
}

func TestASetThatHostsRefusedTakesPartInTheSecondTry(t *testing.T) {
	s := newStage(3, 3)
	heir := *s.Nodes[0]
	heir.Name = "heir"
	s.host = func(p Process) observe.SealedProcess {
		if strings.HasPrefix(p.Name, "shop-c2-e0-1-") {
			return observe.SealedProcess{Refusal: "connection refused"}
		}
		return running(p)
	}
	s.holder = func(name string, _ *control.ComparisonOrder) control.Comparison {
		return control.Comparison{Comparing: name != "heir", Tried: map[string]bool{"GET /a": name == "heir"}}
	}
	for i := range 20 {
		if s.step(); i == 10 {
			s.Nodes = nil
		}
	}
	s.Nodes = []*observe.Node{&heir}
	if got := s.finish(t); got.Unaccepted > 0 {
		t.Errorf("a sound release is held: %v", got)
	}
}

func TestAHolderThatDiedBeforeTheSecondTryOwesNothing(t *testing.T) {
	s := newStage(1, 2)
	s.holder = func(name string, _ *control.ComparisonOrder) control.Comparison {
		if name == "node0" {
			return control.Comparison{Broken: true, Tried: map[string]bool{"GET /rare": false}}
		}
		return control.Comparison{Tried: map[string]bool{"GET /a": true}}
	}
	for s.Memo.first == nil && s.Result == nil {
		s.step()
	}
	s.Nodes = s.Nodes[1:]
	if got := s.finish(t); got.Unaccepted > 0 {
		t.Errorf("a sound release is held: %v", got)
	}
}
