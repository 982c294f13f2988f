package comparison

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/control"
)

const (
	// A fleet has a set for each holdersPerSet holders, and at most maxSets. Each keeps about one core busy.
	holdersPerSet, maxSets = 2, 4
	// A set is started at most maxStarts times. The new release differs once its process alone has ended exitsToDiffer times.
	maxStarts, exitsToDiffer = 3, 2
)

// set is three sealed processes on one host.
type set struct {
	number int
	host   string
	// restarts counts those so far, and newExits those for which only the new release's process had ended.
	restarts, newExits int
	// failure, if set, says why the set has been given up.
	failure string
	// exited says that its last failure was a process that ended by itself.
	exited bool
}

func (s set) newKeepsExiting() bool { return s.newExits >= exitsToDiffer }

func (s set) over() bool { return s.failure != "" }

// Process is a sealed process that a host is to run.
type Process struct {
	Name, Host string
	Release    int
	// KeepPriority is as in host.SealOrder.
	KeepPriority bool
}

// Processes returns all that are wanted now.
func (m Memo) Processes(f *observe.Fleet) (all []Process) {
	for _, s := range m.sets {
		if three := m.processes(f, s); !s.over() {
			all = append(all, three[:]...)
		}
	}
	return all
}

// processes returns the old one, the new one, and the old one again. No name is used twice, even by another leader.
func (m Memo) processes(f *observe.Fleet, s set) (three [3]Process) {
	for i, release := range [...]int{m.old, m.release, m.old} {
		three[i] = Process{fmt.Sprintf("%s-c%d-e%d-%d-%d-%d", f.Record.Name, m.release, f.Epoch, s.number, s.restarts, i), s.host, release, m.first != nil}
	}
	return three
}

// roomy returns the hosts that can take a set, the least busy first. Of two that are about as busy, the one with fewer nodes for each core is first.
func roomy(f *diagnose.Fleet) (names []string) {
	hosts := slices.DeleteFunc(slices.Clone(f.Hosts), func(h diagnose.Host) bool {
		return !h.Sound() || h.Away > 0 || h.MemoryFree < 3*observe.NodeMemory
	})
	slices.SortStableFunc(hosts, func(a, b diagnose.Host) int {
		return cmp.Or(cmp.Compare(int(10*a.Busy), int(10*b.Busy)), cmp.Compare(a.Nodes*max(b.Cores, 1), b.Nodes*max(a.Cores, 1)))
	})
	for _, h := range hosts {
		names = append(names, h.Name)
	}
	return names
}

// placeSets gives no host two.
func placeSets(f *diagnose.Fleet, holders int) (sets []set) {
	hosts := roomy(f)
	for i := range min((holders+holdersPerSet-1)/holdersPerSet, maxSets, len(hosts)) {
		sets = append(sets, set{number: i, host: hosts[i]})
	}
	return sets
}

func (m Memo) seen(f *diagnose.Fleet, s set) (three [3]observe.SealedProcess) {
	for i, p := range m.processes(f.Fleet, s) {
		three[i] = f.Sealing.Processes[p.Name]
	}
	return three
}

// addresses reports false until all three processes have one.
func (m Memo) addresses(f *diagnose.Fleet, s set) (_ control.SealedSet, ready bool) {
	seen := m.seen(f, s)
	return control.SealedSet{Old: seen[0].Addr, New: seen[1].Addr, Again: seen[2].Addr}, seen[0].Addr != "" && seen[1].Addr != "" && seen[2].Addr != ""
}

// lastAsked is when the host was last asked about all three processes.
func (m Memo) lastAsked(f *diagnose.Fleet, s set) time.Duration {
	seen := m.seen(f, s)
	return min(seen[0].Asked, seen[1].Asked, seen[2].Asked)
}

func answers(f *diagnose.Fleet, host string) bool {
	return slices.ContainsFunc(f.Hosts, func(h diagnose.Host) bool { return h.Name == host && h.Silent == 0 })
}

// mend starts a set again if it has failed, on the next host if its own has refused it. A host that is down uses up none of its starts. oldAnswers
// says that the old release has got as far as serving trials. Until then, it may yet fail to start as the new one has.
func (m Memo) mend(f *diagnose.Fleet, s set, oldAnswers bool) set {
	seen := m.seen(f, s)
	var failure string
	switch refusal := cmp.Or(seen[0].Refusal, seen[1].Refusal, seen[2].Refusal); {
	case s.over():
		return s
	case refusal != "" && !answers(f, s.host):
		if hosts := roomy(f); len(hosts) > 0 {
			s.host, s.number = hosts[s.number%maxSets%len(hosts)], s.number+maxSets
		}
		return s
	case refusal != "":
		failure = fmt.Sprintf("host %s runs no sealed process: %s", s.host, refusal)
		if hosts := roomy(f); len(hosts) > 0 {
			s.host = hosts[(slices.Index(hosts, s.host)+1)%len(hosts)]
		}
	case seen[0].Exit != "" || seen[2].Exit != "":
		failure = fmt.Sprintf("release %d does not run sealed: %s", m.old, cmp.Or(seen[0].Exit, seen[2].Exit))
	case seen[1].Exit != "" && oldAnswers:
		failure = fmt.Sprintf("release %d does not run sealed: %s", m.release, seen[1].Exit)
		if !seen[1].Dismissed {
			s.newExits++
		}
	default:
		return s
	}
	s.exited = slices.ContainsFunc(seen[:], func(p observe.SealedProcess) bool { return p.Exit != "" && !p.Dismissed })
	if s.restarts++; s.restarts == maxStarts || s.newKeepsExiting() {
		s.failure = failure
	}
	return s
}
