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
		n.Ranges, n.Share = []keyspace.Range{keyspace.Root}, 1/float64(holders)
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
		n.Report, n.Asked = &control.Report{Protocol: n.Report.Protocol, Nonce: s.Barrier + 1}, s.Now
		if order := s.Memo.Orders[n.Name]; order != nil {
			found := s.holder(n.Name, order)
			found.Set, n.Report.Comparison = order.Set, &found
		}
	}
}

// finish checks that no step may be taken until there is a result, and that no process is left then.
func (s *stage) finish(t *testing.T) *fleet.Comparison {
	t.Helper()
	began := s.Now
	for s.step(); s.Result == nil; s.step() {
		if s.Waiting == nil || s.Now > began+longestRest+time.Second {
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
		host         func(Process) observe.SealedProcess
		why, heldFor string
	}{
		"the new release alone": {exiting(func(p Process) bool { return p.Release == 2 }), "release 2 does not run sealed: exit status 1", "Process exits exits; " + forAll},
		"the new one, once":     {exiting(func(p Process) bool { return strings.HasSuffix(p.Name, "-0-1") }), "", ""},
		"two purges":            {purging, "", ""},
		"both releases":         {exiting(func(Process) bool { return true }), "release 1 does not run sealed: exit status 1", forAll},
		"one host":              {refusing("host1"), "", ""},
		"every host":            {refusing("host0 host1"), "host host0 runs no sealed process: no seccomp", forAll},
	} {
		s := newStage(2, 2)
		s.host, s.holder = c.host, func(name string, order *control.ComparisonOrder) control.Comparison {
			found := finding()(name, order)
			found.Broken = s.Sealing.Processes[order.Set.New].Exit != ""
			return found
		}
		if got := s.finish(t); got.Unfinished != c.why || heldFor(got) != c.heldFor {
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
	if got := s.finish(t); got.Differs() {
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
		"for a rollback":              func(s *stage) { s.Record.Releases[1].RollbackTo = 1 },
	} {
		s := newStage(2, 2)
		change(s)
		if s.step(); s.Waiting != nil || s.Result != nil || len(s.Sealing.Processes) > 0 {
			t.Errorf("%s: got %+v", name, s.Outcome)
		}
	}
}

func TestNobodyAcceptsADifferenceThatIsCutOff(t *testing.T) {
	var counts []compare.Count
	for i := range maxDifferences/2 + 1 {
		counts = append(counts, compare.Count{Spot: compare.Spot{Path: fmt.Sprint("body.key", i), Kind: compare.Missing}, Differed: compare.Repeats})
	}
	for unseen, accept := range map[int]fleet.Routes{0: {"GET /a", "GET /b"}, 3: nil} {
		s := newStage(1, 1)
		s.Record.ID, s.Record.Releases[1].Accept = "id", accept
		s.holder = always(control.Comparison{Findings: compare.Findings{"GET /a": {Counts: counts}, "GET /b": {Counts: counts}, "GET /z": {Counts: counts[:1]}}})
		got := s.finish(t)
		if got.Unseen() != unseen || (got.Differences[0].Route == "GET /z") != (unseen == 0) || len(got.Differences) != maxDifferences || got.More != 3 {
			t.Errorf("got %+v", got)
		}
		if _, err := (fleet.Order{Seen: s.Record.Seen()}).AcceptDifferences(s.Record); (err != nil) != (unseen > 0) {
			t.Errorf("accepting, with %d unseen: %v", unseen, err)
		}
	}
}

func TestASetAvoidsABusyHostHoweverFewNodesThatHas(t *testing.T) {
	s := newStage(3, 2)
	s.Hosts[0].Busy, s.Hosts[1].Busy, s.Hosts[2].Busy = 0.21, 0.22, 0.9
	if s.step(); s.Memo.Processes(s.Fleet)[0].Host != "host1" {
		t.Errorf("got %v", s.Memo.Processes(s.Fleet))
	}
}
