package judge

import (
	"fmt"
	"math"
	"strings"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// A node that is short of processor queues requests, and then refuses them. Neither shows in its calls' errors or latency.
//
// Overload is usually the world's doing, and often begins when the old release is gone, so the two releases' refusals cannot be
// compared. What a request costs can. The new release is at fault if the old one would have served every request that an overloaded
// node was offered, on far less processor than that node used. More traffic, or a host that gives it less, does not make that true.
// Other requests would, so demand.go first asks whether the requests are still those that the old release had.

const (
	// A node is overloaded if it refuses over errorRate of its requests, or they wait longWait on average.
	longWait = 250 * time.Millisecond
	// costMargin is how many times the old release's cost an overloaded node must spend on each request that it is offered.
	costMargin = 1.25
	// A node that uses less than leastCores spends much of that on being idle, so its cost says nothing.
	leastCores = 0.1
	// overloadLasts outlasts cold caches. One node may have met a cell whose requests are costly on any release, so its time counts for less.
	overloadLasts, oneNode = 5 * time.Second, 1.0 / 3
	// effortSpan is the time constant of a node's recent effort, and effortStale the age at which that says nothing of the present.
	effortSpan, effortStale = time.Second, 3 * time.Second
	// fewestCosted is how many calls it takes to know their cost.
	fewestCosted = 20
	// A release is costly if it adds costlyTimes the old one's cost to each call, and that comes to costlyCores for the fleet's traffic.
	costlyTimes, costlyCores = 2, 0.5
)

// effort is what some nodes did. Its times are in seconds.
type effort struct{ span, cpu, waited, served, refused, arrived float64 }

func effortOf(r *control.Report) effort {
	return effort{
		r.Uptime.Seconds(), r.Usage.CPU.Seconds(), r.Usage.QueueTime.Seconds(),
		float64(r.Traffic.Requests), float64(r.Refusals().Hits), float64(r.Traffic.Arrived),
	}
}

func (e effort) plus(o effort) effort {
	return effort{e.span + o.span, e.cpu + o.cpu, e.waited + o.waited, e.served + o.served, e.refused + o.refused, e.arrived + o.arrived}
}

func (e effort) since(o effort) effort {
	return effort{
		max(e.span-o.span, 0), max(e.cpu-o.cpu, 0), max(e.waited-o.waited, 0),
		max(e.served-o.served, 0), max(e.refused-o.refused, 0), max(e.arrived-o.arrived, 0),
	}
}

// faded is what the effort counts for after some time.
func (e effort) faded(after time.Duration) effort {
	kept := math.Exp(-after.Seconds() / effortSpan.Seconds())
	return effort{kept * e.span, kept * e.cpu, kept * e.waited, kept * e.served, kept * e.refused, kept * e.arrived}
}

func (e effort) offered() float64 { return e.served + e.refused }

// cost is the processor time of a call that was served.
func (e effort) cost() float64 { return e.cpu / max(e.served, 1) }

func (e effort) overloaded(limits fleet.Thresholds) bool {
	strained := e.refused > float64(limits.ErrorRate)*e.offered() || e.waited > longWait.Seconds()*e.served
	return strained && e.offered() >= fewestCosted
}

// costlierThan reports whether the effort would have been far less at another cost.
func (e effort) costlierThan(cost float64) bool { return e.cpu > costMargin*cost*e.offered() }

// workload follows one node's effort.
type workload struct {
	// total is since the node began, as of the instant at.
	total, recent effort
	at            time.Duration
	firstTries    firstTries
}

// overload follows what calls cost the two releases, and for how long the new one has been overloaded by its own fault.
type overload struct {
	// oldLives is the old release's effort before the trial, and oldTrial that in it.
	oldLives, oldTrial effort
	// oldRecent is its effort in the seconds before oldRecentAt, when it was last offered a request.
	oldRecent   effort
	oldRecentAt time.Duration
	// inherited is the old release's cost as an earlier leader knew it.
	inherited float64

	// lasted grows while the new release is at fault, and shrinks while it is not. present is that of its overloaded nodes, if it is.
	lasted  time.Duration
	present effort
	// unexplained is when they were last overloaded and costly during a flood, which may be the cause.
	unexplained time.Duration
}

// addEffort takes in a node's report.
func (t *Trial) addEffort(s *source, r *control.Report) {
	w, o, total := &s.workload, &t.overload, effortOf(r)
	first, more := w.at == 0, total.since(w.total)
	if !first {
		w.recent = w.recent.faded(t.now - w.at).plus(more)
		w.firstTries = w.firstTries.with(more, w.recent)
	}
	w.total, w.at = total, t.now
	switch {
	case s.release != t.Old:
	case first:
		o.oldLives = o.oldLives.plus(total)
	case more.offered() == 0: // It is idle, or has handed its cells on.
	default:
		o.oldTrial = o.oldTrial.plus(more)
		o.oldRecent, o.oldRecentAt = o.oldRecent.faded(t.now-o.oldRecentAt).plus(more), t.now
	}
}

// oldCost returns what a call costs the old release, and reports whether that is known. Calls may
// have just become costlier for both releases, so it is taken at its worst: over the trial, or when it was last heard.
func (t *Trial) oldCost() (cost float64, known bool) {
	o := &t.overload
	switch {
	case o.oldTrial.served >= fewestCosted:
		cost = o.oldTrial.cost()
	case o.oldLives.served >= fewestCosted:
		cost = o.oldLives.cost()
	default:
		cost = o.inherited
	}
	if o.oldRecent.served >= fewestCosted {
		cost = max(cost, o.oldRecent.cost())
	}
	return cost, cost > 0
}

// weighOverload counts a slice that has lasted for some time.
func (t *Trial) weighOverload(span time.Duration, limits fleet.Thresholds) {
	cost, known := t.oldCost()
	squeezed := t.Squeezed && !t.overload.oldTrial.overloaded(limits) && !t.overload.oldRecent.overloaded(limits)
	var overloaded effort
	var nodes, serving, costlier int
	for _, s := range t.nodes {
		recent := s.workload.recent
		if s.release != t.New || t.now-s.workload.at >= effortStale || recent.offered() < 1 {
			continue
		}
		serving++
		if recent.cost() > costMargin*cost {
			costlier++
		}
		if recent.overloaded(limits) && (squeezed || recent.cpu >= leastCores*recent.span) {
			overloaded, nodes = overloaded.plus(recent), nodes+1
		}
	}
	// A release's cost shows on most of its nodes, and that of some cells only on theirs.
	costly := known && overloaded.costlierThan(cost) && 2*costlier > serving
	o, span := &t.overload, min(span, effortSpan)
	// Safeguard: a flood is not the release's doing.
	switch flooded := t.weighDemand(span); {
	case nodes == 0, !costly && !squeezed:
		o.lasted, o.present = max(o.lasted-span, 0), effort{}
	case flooded && !squeezed: // A doubt from before the flood stands until it has worn off.
		o.unexplained = t.now
		if o.lasted = max(o.lasted-span, 0); o.lasted == 0 {
			o.present = effort{}
		}
	case nodes == 1:
		o.lasted, o.present = min(o.lasted+time.Duration(oneNode*float64(span)), 2*overloadLasts), overloaded
	default:
		o.lasted, o.present = min(o.lasted+span, 2*overloadLasts), overloaded
	}
}

// overload finds against a release that has overloaded its nodes. A rollback's speed is not on trial.
func (c Case) overload() Finding {
	o := &c.Trial.overload
	if c.Rollback || o.present.offered() == 0 {
		return Finding{}
	}
	found := Finding{Outcome: Doubtful, Patience: atLength, Urgent: true}
	if o.lasted >= overloadLasts {
		found = Finding{Outcome: Bad}
	}
	before, _ := c.Trial.oldCost()
	symptom := "requests to overloaded nodes wait"
	if percent := math.Round(100 * o.present.refused / o.present.offered()); percent > 0 {
		symptom = fmt.Sprintf("overloaded nodes refuse %.0f%% of their requests, and the rest wait", percent)
	}
	found.Reason = fmt.Sprintf("refusals: %s %s; each takes %s of processor, against %s before",
		symptom, rounded(o.present.waited/max(o.present.served, 1)), rounded(o.present.cost()), rounded(before))
	if c.Trial.Squeezed {
		found.Reason += "; the release lowers limits.memory or limits.cores"
	}
	return found
}

// Undecided reports whether the release's nodes are overloaded by requests that cost more than the old release's did, but
// are not the same ones. Either may be the cause, so it is neither blamed nor cleared until the flood or the overload has ended.
func (c Case) Undecided() bool {
	if c.Trial == nil || c.Rollback {
		return false
	}
	at := c.Trial.overload.unexplained
	return at != 0 && c.Trial.now-at < overloadLasts
}

// explainedBy puts an overload first in a verdict on latency. A node that is short of processor is slow too, and that may be proved sooner.
func (f Finding) explainedBy(overload Finding) Finding {
	if overload.Outcome != Good && strings.HasPrefix(f.Verdict(), "latency: ") {
		f.Reason = overload.Reason + "; " + f.Reason
	}
	return f
}

// rounded returns some seconds to about two digits.
func rounded(seconds float64) time.Duration {
	d, unit := time.Duration(seconds*float64(time.Second)), time.Microsecond
	for d >= 100*unit {
		unit *= 10
	}
	return d.Round(unit)
}

// Cost is the processor time of a call on each release.
type Cost struct{ Old, New time.Duration }

// Costly reports whether the new release's calls take so much more processor that the fleet may not have enough for it.
// A canary spends most of its processor on other things, so this goes by how much slower its cells have become, as far as that bears it out.
func (c Case) Costly() (Cost, bool) {
	t := c.Trial
	if t == nil || c.Rollback {
		return Cost{}, false
	}
	var slowed float64
	var repeats, slower uint64
	for _, l := range t.lines[:evidence.Works] {
		if l.key.Work == evidence.Migrations || l.key.Work == evidence.Invariants {
			continue
		}
		repeats += l.all.Repeats
		for i, calls := range l.all.Slowed {
			slowed, slower = slowed+float64(calls)*middle(i).Seconds(), slower+calls
		}
	}
	before, known := t.oldCost()
	if !known || slower < fewestSlow || slowed < costlyTimes*before*float64(repeats) {
		return Cost{}, false
	}
	var recent effort
	var perSecond float64
	for _, s := range t.nodes {
		if e := s.workload.recent; e.offered() >= 1 && e.span > 0 {
			perSecond += e.offered() / e.span
			if s.release == t.New {
				recent = recent.plus(e)
			}
		}
	}
	cost := min(slowed/float64(repeats), recent.cost())
	return Cost{rounded(before), rounded(cost)}, cost >= costlyTimes*before && cost*perSecond >= costlyCores
}
