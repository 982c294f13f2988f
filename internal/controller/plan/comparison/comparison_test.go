package comparison

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// stage is a fleet whose release 2 has just been deployed. Its hosts and holders answer as its functions say.
type stage struct {
	*observe.Fleet
	Outcome
	host   func(Process) observe.SealedProcess
	holder func(name string, order *control.ComparisonOrder) control.Comparison
}

func running(p Process) observe.SealedProcess { return observe.SealedProcess{Addr: p.Name} }

func finding(counts ...compare.Count) func(string, *control.ComparisonOrder) control.Comparison {
	return func(string, *control.ComparisonOrder) control.Comparison {
		return control.Comparison{Began: true, Findings: compare.Findings{"GET /a": {Compared: 10, Counts: counts}}}
	}
}

func newStage(hosts, holders int) *stage {
	record := fleet.Fleet{Name: "shop", Spec: fleet.DefaultSpec(), Releases: []fleet.Release{{Number: 1}, {Number: 2}}}
	record.Progress.Rollout.Release = 2
	s := &stage{Fleet: observe.New(record, observe.Policy{}, 0), host: running, holder: finding()}
	s.Sealing = observe.Sealing{On: true}
	for i := range hosts {
		s.Hosts = append(s.Hosts, observe.Host{Name: fmt.Sprint("host", i), MemoryFree: 1 << 30, Cores: 8, Nodes: hosts - i})
	}
	for i := range holders {
		n := &observe.Node{Node: lease.Node{Name: fmt.Sprint("node", i), Release: 1}, Host: "host0", Report: &control.Report{Protocol: 5}}
		n.Ranges = []keyspace.Range{keyspace.Root}
		s.Nodes = append(s.Nodes, n)
	}
	return s
}

// step plans, and has every host and holder answer.
func (s *stage) step() {
	s.Now += 100 * time.Millisecond
	s.Outcome = Plan(diagnose.Of(s.Fleet, 0), s.Record.Progress.Rollout, s.Memo)
	s.Record.Progress.Rollout.Comparison = s.Result
	s.Sealing.Processes = map[string]observe.SealedProcess{}
	for _, p := range s.Memo.Processes(s.Fleet) {
		seen := s.host(p)
		seen.Asked = s.Now
		s.Sealing.Processes[p.Name] = seen
	}
	for _, n := range s.Nodes {
		n.Report = &control.Report{Protocol: 5}
		if order := s.Memo.Orders[n.Name]; order != nil {
			found := s.holder(n.Name, order)
			found.Set, n.Report.Comparison = order.Set, &found
		}
	}
}

// finish checks that no step may be taken until there is a result, and that no process is left then.
func (s *stage) finish(t *testing.T) *fleet.Comparison {
	t.Helper()
	for s.step(); s.Result == nil; s.step() {
		if s.Waiting == nil || s.Now > time.Minute+2*s.Memo.extra() {
			t.Fatalf("after %v it waits for %v", s.Now, s.Waiting)
		}
	}
	if left := s.Memo.Processes(s.Fleet); left != nil {
		t.Errorf("%v still run", left)
	}
	return s.Result
}

func TestAFewSetsOnTheEmptiestHostsServeEveryHolder(t *testing.T) {
	s := newStage(20, 180)
	s.step()
	s.step()
	onHost, ofSet := map[string]int{}, map[control.SealedSet]int{}
	for _, p := range s.Memo.Processes(s.Fleet) {
		onHost[p.Host]++
	}
	for _, order := range s.Memo.Orders {
		ofSet[order.Set]++
		if order.For+overtime > s.Record.Spec.Rollout.Rehearse {
			t.Fatalf("%v does not fit in the rehearsal", order.For)
		}
	}
	if got := fmt.Sprint(onHost); got != "map[host16:3 host17:3 host18:3 host19:3]" || len(ofSet) != maxSets || len(s.Ask) != 180 {
		t.Errorf("processes: %s, holders: %v", got, ofSet)
	}
	if got := s.finish(t); got.Samples != 1800 || got.With != 1 || got.Omitted != "" || s.Waiting != nil {
		t.Errorf("got %+v, and it waits for %v", got, s.Waiting)
	}
}

func TestHoldersCountsAddUpToADifferenceThatOutlastsTheLeader(t *testing.T) {
	s := newStage(2, 4)
	s.holder = finding(compare.Count{Spot: compare.Spot{Path: "body.total", Kind: compare.Missing}, Samples: 1, Differed: compare.Repeats / 4})
	s.finish(t)
	s.Memo = Memo{}
	s.step()
	if got, want := s.Result.String(), "it differs from release 1: GET /a: body.total: missing (4 of 40 samples)"; got != want || len(s.Sealing.Processes) > 0 {
		t.Errorf("got %q, want %q, with %v", got, want, s.Sealing.Processes)
	}
}

func TestProcessesThatDoNotRun(t *testing.T) {
	exiting := func(exits func(Process) bool) func(Process) observe.SealedProcess {
		return func(p Process) observe.SealedProcess {
			if exits(p) {
				return observe.SealedProcess{Addr: p.Name, Exit: "exit status 1"}
			}
			return running(p)
		}
	}
	refusing := func(hosts string) func(Process) observe.SealedProcess {
		return func(p Process) observe.SealedProcess {
			if strings.Contains(hosts, p.Host) {
				return observe.SealedProcess{Refusal: "no seccomp"}
			}
			return running(p)
		}
	}
	purging := func(p Process) observe.SealedProcess {
		if strings.HasSuffix(p.Name, "-0-1") || strings.HasSuffix(p.Name, "-1-1") {
			return observe.SealedProcess{Addr: p.Name, Exit: "ended by its host", Dismissed: true}
		}
		return running(p)
	}
	for name, c := range map[string]struct {
		host    func(Process) observe.SealedProcess
		omitted string
		held    bool
	}{
		"the new release alone": {exiting(func(p Process) bool { return p.Release == 2 }), "release 2 does not run sealed: exit status 1", true},
		"the new one, once":     {exiting(func(p Process) bool { return strings.HasSuffix(p.Name, "-0-1") }), "", false},
		"two purges":            {purging, "", false},
		"both releases":         {exiting(func(Process) bool { return true }), "release 1 does not run sealed: exit status 1", false},
		"one host":              {refusing("host1"), "", false},
		"every host":            {refusing("host0 host1"), "host host1 runs no sealed process: no seccomp", false},
	} {
		s := newStage(2, 2)
		s.host, s.holder = c.host, func(name string, order *control.ComparisonOrder) control.Comparison {
			found := finding()(name, order)
			found.Broken = s.Sealing.Processes[order.Set.New].Exit != ""
			return found
		}
		if got := s.finish(t); got.Omitted != c.omitted || (got.Unaccepted > 0) != c.held {
			t.Errorf("%s: got %+v, and it waits for %v", name, got, s.Waiting)
		}
	}
}

func TestANewReleaseThatEndsAtItsStartIsNoDifferenceUntilTheOldOneHasStarted(t *testing.T) {
	s := newStage(1, 1)
	s.holder = func(string, *control.ComparisonOrder) control.Comparison { return control.Comparison{Comparing: true} }
	s.host = func(p Process) observe.SealedProcess {
		if p.Release == 2 || s.Now > 3*time.Second {
			return observe.SealedProcess{Addr: p.Name, Exit: "exit status 1"}
		}
		return running(p)
	}
	if got := s.finish(t); got.Differences != nil {
		t.Errorf("got %+v", got)
	}
}

func TestAHolderThatNeverEndsIsNamed(t *testing.T) {
	s := newStage(1, 2)
	s.holder = func(name string, _ *control.ComparisonOrder) control.Comparison {
		return control.Comparison{Comparing: name == "node1"}
	}
	if got := s.finish(t); got.Omitted != "node1 did not finish" {
		t.Errorf("got %+v", got)
	}
}

func TestNothingIsSealed(t *testing.T) {
	for name, change := range map[string]func(*stage){
		"with rehearseWrites: never":  func(s *stage) { s.Record.Spec.Rollout.NeverSeal = true },
		"for a fleet's first release": func(s *stage) { s.Record.Releases = s.Record.Releases[:1] },
		"for a preview":               func(s *stage) { s.Sealing.On = false },
		"without a rehearsal":         func(s *stage) { s.Record.Spec.Rollout.Rehearse = 0 },
		"once cells have moved":       func(s *stage) { s.Record.Progress.Rollout.Steps = 1 },
		"for a watched rollback":      func(s *stage) { s.Record.Releases[1].RollbackTo, s.Record.Releases[1].Watched = 1, true },
		"for a rollback":              func(s *stage) { s.Record.Releases[1].RollbackTo = 1 },
	} {
		s := newStage(2, 2)
		change(s)
		if s.step(); s.Waiting != nil || s.Result != nil || len(s.Sealing.Processes) > 0 {
			t.Errorf("%s: got %+v", name, s.Outcome)
		}
	}
}

func TestADifferenceThatWaitsIsNeverAmongThoseCutOff(t *testing.T) {
	var counts []compare.Count
	for i := range maxDifferences + 1 {
		counts = append(counts, compare.Count{Spot: compare.Spot{Path: fmt.Sprint("body.key", i), Kind: compare.Missing}, Differed: compare.Repeats})
	}
	s := newStage(1, 1)
	s.Record.Releases[1].Accept = fleet.Routes{"GET /a"}
	s.holder = func(string, *control.ComparisonOrder) control.Comparison {
		return control.Comparison{Began: true, Findings: compare.Findings{"GET /a": {Compared: 1, Counts: counts}, "GET /z": {Compared: 1, Counts: counts[:1]}}}
	}
	if got := s.finish(t); got.Unaccepted != 1 || got.Differences[0].Route != "GET /z" || len(got.Differences) != maxDifferences || got.More != 2 {
		t.Errorf("got %+v", got)
	}
}

// Such a program keeps no sample, and would never answer the order.
func TestAProgramOfThePreviousProtocolIsNotWaitedFor(t *testing.T) {
	s := newStage(2, 2)
	s.Nodes[0].Report.Protocol = 4
	if s.step(); s.Result == nil || s.Result.Omitted != "release 1 was built with Sluice 0.3.0" || len(s.Sealing.Processes) > 0 {
		t.Errorf("got %+v", s.Outcome)
	}
}

func TestASetAvoidsABusyHostHoweverFewNodesThatHas(t *testing.T) {
	s := newStage(3, 2)
	s.Hosts[0].Busy, s.Hosts[1].Busy, s.Hosts[2].Busy = 0.21, 0.22, 0.9
	if s.step(); s.Memo.Processes(s.Fleet)[0].Host != "host1" {
		t.Errorf("got %v", s.Memo.Processes(s.Fleet))
	}
}
