package comparison

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

const (
	// A fleet has a set for each holdersPerSet holders, and usually at most maxSets, but one for each old release. Each keeps about one core busy.
	holdersPerSet, maxSets = 2, 4
	// In one try, a set's processes may end by themselves maxExits times. The new release differs once its process alone has exitsToDiffer times.
	maxExits, exitsToDiffer = 3, 2
	// A host that has refused a set is asked again after about retryPause, until it has refused maxRefusals.
	retryPause, maxRefusals = time.Second, 3
	// longestQueue is how long a comparison's time stands still while other fleets' sets fill the hosts.
	longestQueue = 10 * time.Minute
)

// set is three sealed processes on one host.
type set struct {
	// old is the release of its holders.
	old int
	// part is how much of a usual set's time it needs, if its release has more sets than usual. Otherwise it is zero.
	part float64
	// host is empty while the set does not run. left is when it last lost one.
	host string
	left time.Duration
	// restarts counts those so far, exits those for which a process had ended by itself, and newExits those for which only the new release's had.
	restarts, exits, newExits int
	// trouble says why the set does not run, and over that it has been given up.
	trouble string
	over    bool
}

// rebuffs counts the sets that a host has had no room for, and those that it has refused for any other reason.
type rebuffs struct{ full, refused int }

func (t try) newKeepsExiting() bool {
	return slices.ContainsFunc(t.sets, func(s set) bool { return s.newExits >= exitsToDiffer })
}

// Process is a sealed process that a host is to run.
type Process struct {
	Name, Host string
	Release    int
	// KeepPriority is as in host.SealOrder.
	KeepPriority bool
}

// Processes returns all that are wanted now.
func (m Memo) Processes(f *observe.Fleet) (all []Process) {
	for i, s := range m.try.sets {
		if three := m.try.processes(f, m.release, i); s.host != "" && m.ended == 0 {
			all = append(all, three[:]...)
		}
	}
	return all
}

// processes returns a set's old one, its new one, and its old one again. No name is used twice, even by another leader.
func (t try) processes(f *observe.Fleet, release, i int) (three [3]Process) {
	s := t.sets[i]
	was, now := roles(f, s.old, release)
	for place, runs := range [...]int{was, now, was} {
		three[place] = Process{fmt.Sprintf("%s-c%d-e%d-%d%d-%d-%d", f.Record.Name, release, f.Epoch, t.number, i, s.restarts, place), s.host, runs, t.number > 1}
	}
	return three
}

// roomy returns the hosts that can take a set, the least busy first. Of two that are about as busy, the one with fewer nodes for each core is first.
// Hosts that are slow or shunned are better than none.
func roomy(f *diagnose.Fleet) (names []string) {
	hosts := slices.DeleteFunc(slices.Clone(f.Hosts), func(h diagnose.Host) bool {
		return h.Drained || h.Silent > 0 || h.MemoryFree < 3*observe.NodeMemory
	})
	if sound := slices.DeleteFunc(slices.Clone(hosts), func(h diagnose.Host) bool { return !h.Sound() || h.Away > 0 }); len(sound) > 0 {
		hosts = sound
	}
	slices.SortStableFunc(hosts, func(a, b diagnose.Host) int {
		return cmp.Or(cmp.Compare(int(10*a.Busy), int(10*b.Busy)), cmp.Compare(a.Nodes*max(b.Cores, 1), b.Nodes*max(a.Cores, 1)))
	})
	for _, h := range hosts {
		names = append(names, h.Name)
	}
	return names
}

// setsFor returns how many sets a release gets that has some of all the holders, if the fleet may have most.
func setsFor(most, holders, all int) int {
	return max(1, min((holders+holdersPerSet-1)/holdersPerSet, most*holders/all))
}

func (t try) seen(s subject, i int) (three [3]observe.SealedProcess) {
	for place, p := range t.processes(s.Fleet.Fleet, s.release.Number, i) {
		three[place] = s.Sealing.Processes[p.Name]
	}
	return three
}

// addresses reports false until all three processes have one.
func (t try) addresses(s subject, i int) (_ control.SealedSet, ready bool) {
	seen := t.seen(s, i)
	return control.SealedSet{Old: seen[0].Addr, New: seen[1].Addr, Again: seen[2].Addr}, seen[0].Addr != "" && seen[1].Addr != "" && seen[2].Addr != ""
}

// lastAsked is when the host was last asked about all three processes.
func (t try) lastAsked(s subject, i int) time.Duration {
	seen := t.seen(s, i)
	return min(seen[0].Asked, seen[1].Asked, seen[2].Asked)
}

func answers(f *diagnose.Fleet, host string) bool {
	return slices.ContainsFunc(f.Hosts, func(h diagnose.Host) bool { return h.Name == host && h.Silent == 0 })
}

func anyAnswers(f *diagnose.Fleet) bool {
	return slices.ContainsFunc(f.Hosts, func(h diagnose.Host) bool { return h.Silent == 0 })
}

// tendSets stops the sets that have failed, and finds hosts for those that have work left. The holders of a set that gets none join another.
func (t *try) tendSets(s subject) {
	oldAnswers, needed := make([]bool, len(t.sets)), make([]bool, len(t.sets))
	for name, h := range t.holders {
		oldAnswers[h.set] = oldAnswers[h.set] || h.found != nil && h.found.Began
		needed[h.set] = needed[h.set] || s.Running(name) != nil && !finished(h.found)
	}
	for i := range t.sets {
		if t.sets[i].host != "" {
			t.mend(s, i, oldAnswers[i])
		}
		if t.sets[i].host == "" && !t.sets[i].over && needed[i] {
			t.place(s, &t.sets[i])
		}
	}
	for name, h := range t.holders {
		own := t.sets[h.set]
		if other := slices.IndexFunc(t.sets, func(o set) bool { return o.old == own.old && o.host != "" }); own.host == "" && other >= 0 {
			h.set = other
			t.holders[name] = h
		}
	}
}

// mend takes a set from its host if it has failed. oldAnswers says that the old release has got as far as serving trials.
// Until then, it may yet fail to start as the new one has.
func (t *try) mend(s subject, i int, oldAnswers bool) {
	seen, set := t.seen(s, i), &t.sets[i]
	was, now := roles(s.Fleet.Fleet, set.old, s.release.Number)
	switch refusal := cmp.Or(seen[0].Refusal, seen[1].Refusal, seen[2].Refusal); {
	case refusal != "":
		set.trouble = fmt.Sprintf("host %s runs no sealed process: %s", set.host, refusal)
		t.noteRefusal(s, set.host, seen[0].HostFull || seen[1].HostFull || seen[2].HostFull)
	// Safeguard: a purge uses up no start.
	case seen[0].Dismissed || seen[1].Dismissed || seen[2].Dismissed:
		set.trouble = "its sealed processes kept being ended, as they are at each purge"
	case seen[0].Exit != "" || seen[2].Exit != "":
		set.exits, set.trouble = set.exits+1, fmt.Sprintf("%s does not run sealed: %s", s.nameOf(was), cmp.Or(seen[0].Exit, seen[2].Exit))
	case seen[1].Exit != "" && oldAnswers:
		set.exits, set.trouble = set.exits+1, fmt.Sprintf("%s does not run sealed: %s", s.nameOf(now), seen[1].Exit)
		set.newExits++
	default:
		return
	}
	set.host, set.left, set.restarts = "", s.Now, set.restarts+1
	set.over = set.exits >= maxExits || set.newExits >= exitsToDiffer
}

// noteRefusal holds it against a host only if that is neither down nor busy with other fleets' sets.
func (t *try) noteRefusal(s subject, host string, full bool) {
	counts := t.hosts[host]
	switch {
	case !answers(s.Fleet, host):
		t.disturbed = true
	// Safeguard: fleets that take turns to be compared.
	case full && s.mayBeHeld() && s.Since(t.began) < longestQueue:
		counts.full, t.clocked = counts.full+1, s.Now
	default:
		counts.refused, t.disturbed = counts.refused+1, true
	}
	t.hosts[host] = counts
}

// place gives a set the host that has turned the fewest away, and of those the one that has the fewest.
func (t *try) place(s subject, set *set) {
	hosts := roomy(s.Fleet)
	if len(hosts) == 0 {
		set.trouble, set.over, t.disturbed = "no host has room for sealed processes", !s.mayBeHeld(), t.disturbed || !anyAnswers(s.Fleet)
		return
	}
	hosts = slices.DeleteFunc(hosts, func(host string) bool { return t.hosts[host].refused >= maxRefusals })
	if set.over = len(hosts) == 0; set.over {
		return
	}
	placed := map[string]int{}
	for _, other := range t.sets {
		placed[other.host]++
	}
	turnedAway := func(host string) int { return t.hosts[host].full + t.hosts[host].refused }
	best := slices.MinFunc(hosts, func(a, b string) int {
		return cmp.Or(cmp.Compare(turnedAway(a), turnedAway(b)), cmp.Compare(placed[a], placed[b]))
	})
	// Fleets that came back in step could each take a part of a host's last places, for ever.
	stagger := time.Duration(uint64(keyspace.HashOf(fmt.Sprint(s.Record.Name, set.restarts))) % uint64(retryPause))
	if turnedAway(best) == 0 || set.left == 0 || s.Since(set.left) >= retryPause/2+stagger {
		set.host = best
	}
}
