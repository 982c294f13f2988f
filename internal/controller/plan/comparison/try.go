package comparison

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/controller/plan/health"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	calls "sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/samples"
)

const (
	// A holder may begin rare routes for this long after its time. Its time is that much less than the rehearsal's.
	overtime = 500 * time.Millisecond
	// patience is how long past the rehearsal's time a try may last, with its starts and restarts.
	patience = 30 * time.Second
	// extraTime is what each try after the first has for routes and shapes that have had no trial, and for settling doubts.
	extraTime = 25 * time.Second
	// An unfinished comparison gets usualTries, unless one has had all its extra time. Faults that keep disturbing them get it more, for faultPatience.
	usualTries, faultPatience = 4, time.Minute
	// Tries that each run more of the stored samples go on for up to storedPatience.
	storedPatience = 10 * time.Minute
	// A try that had time left and met no known fault lacked a request, or a cell that can be read. Each waits calmPause longer for that than the last.
	calmPause = 5 * time.Second
	// exitLag is how long a host may take to say that a process has ended, once a holder has noticed.
	exitLag = 3 * time.Second
	// A holder that has been interrupted is asked for its findings after each askPause, since the next interruption loses what it has not told.
	askPause = 200 * time.Millisecond
	// sampledRanges is how many of a holder's ranges its order names.
	sampledRanges = 64
)

// try is one attempt to have every holder run its samples.
//
// The first runs at low priority, so that users do not notice it. A host with no idle processor starves it.
// Later ones run at the priority of a node, and have more time.
type try struct {
	number int
	// last says that none is to follow, whatever comes of it.
	last bool
	// with is the old release that has most cells.
	with int
	// began is when the first try did. This one's time runs from clocked, which moves on while it queues behind other fleets.
	began, clocked time.Duration
	// warmUp is the longest that a holder gives its set for that, and withNetwork the WarmUp of its orders.
	warmUp, withNetwork time.Duration
	sets                []set
	hosts               map[string]rebuffs
	// holders has those that were due when it began, by name. unheld is the share of the key space that had none.
	holders map[string]holder
	unheld  float64
	// stored has the stored samples that they are to run.
	stored []samples.Stored
	// disturbed says that a node or a host has had a fault.
	disturbed bool
	health    health.Memo
}

// holder is one's part in a try.
type holder struct {
	set   int
	share float64
	// stored is its share of the try's.
	stored []samples.Stored
	// worked is how long it has had in earlier starts of its set.
	worked time.Duration
	// ordered is when it got its present order. found is its last report on that, and ended is when that first said that it had stopped.
	ordered, ended time.Duration
	found          *control.Comparison
}

// next begins the try that follows t.
func (t try) next(s subject, past evidence) try {
	next := try{number: t.number + 1, with: t.with, began: cmp.Or(t.began, s.Now), clocked: s.Now, holders: map[string]holder{}, hosts: map[string]rebuffs{}, unheld: s.unheldShare()}
	if next.warmUp = t.warmUp; past.failedSealed() {
		next.withNetwork = t.warmUp
	}
	next.disturbed = next.unheld > 0 || s.Unknown > 0
	due, counts, shares := s.Holders.Filter(s.isDue), map[int]int{}, map[int]float64{}
	for _, n := range due {
		counts[n.Release]++
		if shares[n.Release] += n.Share; shares[n.Release] >= shares[next.with] {
			next.with = n.Release
		}
	}
	for _, old := range slices.Sorted(maps.Keys(counts)) {
		first, sets := len(next.sets), setsFor(mostSets(s.Fleet, next.number), counts[old], len(due))
		each := set{old: old}
		if usual := setsFor(maxSets, counts[old], len(due)); sets > usual {
			each.part = float64(usual) / float64(sets)
		}
		next.sets = append(next.sets, slices.Repeat([]set{each}, sets)...)
		for _, n := range due {
			if n.Release == old {
				next.holders[n.Name] = holder{set: first + len(next.holders)%sets, share: n.Share}
			}
		}
	}
	next.shareStored(due, past.storedRuns(s).left(s.Sealing.Samples))
	return next
}

func (t try) extra() time.Duration {
	if t.number == 1 {
		return 0
	}
	return extraTime
}

// follow takes in what holders and hosts have said, and gives each holder its order.
func (m Memo) follow(s subject) (_ Memo, ask []string) {
	last, t := m.Orders, &m.try
	m.Orders, t.holders, t.sets, t.hosts = map[string]*control.ComparisonOrder{}, maps.Clone(t.holders), slices.Clone(t.sets), maps.Clone(t.hosts)
	t.listen(s, last)
	t.tendSets(s)
	addresses, started := make([]control.SealedSet, len(t.sets)), make([]bool, len(t.sets))
	for i := range t.sets {
		addresses[i], started[i] = t.addresses(s, i)
	}
	names := slices.Sorted(maps.Keys(t.holders))
	for _, name := range names {
		if h, order := t.holders[name], last[name]; order != nil && order.Set != addresses[h.set] && !finished(h.found) {
			// Safeguard: findings outlast their set.
			m.past = m.past.with(t.reportOf(name)...)
			t.holders[name] = h.interrupted(s.Now)
		}
	}
	settled := sync.OnceValue(func() map[int][]string { return m.past.settledRoutes(s) })
	runs := sync.OnceValue(func() storedRuns { return m.past.storedRuns(s) })
	earlier := sync.OnceValue(m.past.toGoOn)
	shapes := sync.OnceValue(func() map[int][]uint32 { return m.past.with(t.reports()...).shapes() })
	var mayEnd []string
	for _, name := range names {
		h, n := t.holders[name], s.Running(name)
		switch order := last[name]; {
		case n == nil || !started[h.set] || finished(h.found):
		case order == nil || order.Set != addresses[h.set]:
			whole := max(s.Record.Spec.Rollout.Rehearse-overtime, s.Record.Spec.Rollout.Rehearse/2)
			m.Orders[name] = &control.ComparisonOrder{
				Set: addresses[h.set], Release: s.release.Number, For: max(whole-h.worked, whole/10), Extra: max(t.extra()-max(h.worked-whole, 0), 0), Settled: settled()[t.sets[h.set].old],
				Earlier: earlier()[t.sets[h.set].old], Shapes: shapes()[t.sets[h.set].old], Stored: runs().left(h.stored), Ranges: n.Ranges[:min(len(n.Ranges), sampledRanges)],
			}
			m.Orders[name].Enough, m.Orders[name].WarmUp = time.Duration(t.sets[h.set].part*float64(whole)), t.withNetwork
			m.Orders[name].Floor = t.floor(s)
			h.ordered = s.Now
			t.holders[name], ask = h, append(ask, name)
		default:
			m.Orders[name] = order
			// A later try lasts until each shape has had a trial, and one set's is enough.
			if t.number > 1 && len(shapes()[t.sets[h.set].old]) > len(order.Shapes) {
				m.Orders[name] = new(*order)
				m.Orders[name].Shapes = shapes()[t.sets[h.set].old]
			}
			if h.ended == 0 && (s.Since(h.ordered) >= order.For || h.worked > 0 && s.Since(n.Asked) >= askPause) {
				ask = append(ask, name)
			} else if h.ended == 0 && order.Enough > 0 && s.Since(h.ordered) >= order.Enough {
				mayEnd = append(mayEnd, name)
			}
		}
	}
	if t.unended() <= timing.LastHolders {
		ask = append(ask, mayEnd...)
	}
	return m, ask
}

func (t try) unended() (holders int) {
	for _, h := range t.holders {
		if h.ended == 0 {
			holders++
		}
	}
	return holders
}

// listen takes in the holders' reports on their orders, and notes any fault.
func (t *try) listen(s subject, orders map[string]*control.ComparisonOrder) {
	t.health = health.Check(s.Fleet, t.health).Memo
	t.disturbed = t.disturbed || s.Since(t.health.UnknownSince) >= timing.Suspect
	for name, h := range t.holders {
		n := s.Running(name)
		if n == nil {
			t.disturbed = t.disturbed || !finished(h.found)
		} else if found := n.Said().Comparison; found != nil && orders[name] != nil && found.Set == orders[name].Set {
			h.found, h.ended = found, wait.Since(h.ended, s.Now, !found.Comparing)
			t.holders[name], t.warmUp = h, max(t.warmUp, calls.WarmUpAfter(found.WarmUp))
		}
	}
}

// interrupted returns the holder as it waits for another order.
func (h holder) interrupted(now time.Duration) holder {
	next := holder{set: h.set, share: h.share, stored: h.stored, worked: max(h.worked, 1)}
	if h.found != nil && h.found.Began {
		next.worked += now - h.ordered
	}
	return next
}

func (t try) reportOf(name string) []report {
	h := t.holders[name]
	if h.found == nil {
		return nil
	}
	return []report{{name, t.sets[h.set].old, h.found}}
}

// reports returns each holder's last.
func (t try) reports() (all []report) {
	for _, name := range slices.Sorted(maps.Keys(t.holders)) {
		all = append(all, t.reportOf(name)...)
	}
	return all
}

// metFault reports whether a try that is over has lacked anything but time.
func (t try) metFault() bool {
	return t.disturbed || slices.ContainsFunc(t.reports(), func(r report) bool { return r.found.Broken })
}

// retry reports whether another try may find what this one, which is over, has not. That must wait for a pause.
// advanced says that it has run some of its stored samples, and left others.
func (t try) retry(s subject, advanced bool) (pause time.Duration, worthIt bool) {
	triesLeft := t.number < usualTries
	switch {
	case t.last || t.newKeepsExiting() || !s.mayBeHeld():
		return 0, false
	case advanced && s.Since(t.began) < storedPatience:
		return 0, true
	case t.number == 1 || slices.ContainsFunc(t.sets, func(s set) bool { return s.over }):
		return 0, triesLeft
	case t.metFault():
		return retryPause, triesLeft || s.Since(t.began) < faultPatience
	}
	return time.Duration(t.number-1) * calmPause, triesLeft && s.Since(t.clocked) < extraTime+t.warmUp+t.withNetwork
}

func (t try) isOver(s subject) bool {
	if s.Since(t.clocked) >= s.Record.Spec.Rollout.Rehearse+t.extra()+t.warmUp+t.withNetwork+patience {
		return true
	}
	for name, h := range t.holders {
		if s.Running(name) == nil || t.sets[h.set].over {
			continue
		}
		// Safeguard: waiting for every holder's findings.
		if h.ended == 0 || h.found.Broken && t.lastAsked(s, h.set) <= h.ended+exitLag {
			return false
		}
	}
	return true
}
