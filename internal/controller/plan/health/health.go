// Package health says whether a fleet is known to be well enough for a step.
//
// Check weighs a report from every node that holds a range, and sorts what is wrong under the four gates on
// health. Missing or old evidence never counts as good. Which reports count as fresh is decided here and nowhere else.
package health

import (
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/timing"
)

// Memo is what Check keeps from one plan to the next. Losing it only makes a wait start over.
type Memo struct {
	// UnknownSince is when the fleet's health became unknown, or zero if it is known.
	UnknownSince time.Duration
	// Closing has the hosts whose live nodes close a gate, and since when they have without a break.
	Closing map[string]time.Duration
}

// Report is what the nodes' reports show.
type Report struct {
	// These close all_ranges_held, fresh_evidence, logs_keeping_up and no_cells_restoring.
	Unheld, Stale, Lagging, Restoring wait.Reason
	// Unreached closes gateways_reach.
	Unreached wait.Reason
	// Damaged closes no_new_damage.
	Damaged wait.Reason
	// Ask names the nodes whose next report may open a gate.
	Ask  []string
	Memo Memo
}

// Restored reports whether fresh reports show that no cell is restoring.
func (r Report) Restored() bool { return r.Stale == nil && r.Restoring == nil }

// Good reports whether nothing is wrong or unknown.
func (r Report) Good() bool { return r.Restored() && r.Unheld == nil && r.Lagging == nil }

// InTheWay names the hosts whose nodes have closed a gate for seconds on end. It names none if a sound host is among them, since no emptying would open the gate.
func (r Report) InTheWay(f *diagnose.Fleet) (names []string) {
	for name, since := range r.Memo.Closing {
		if f.Since(since) >= timing.HoldsUp {
			names = append(names, name)
		}
	}
	// Safeguard: no host is blamed for a gate that sound ones close too.
	if len(names) > 1 && slices.ContainsFunc(names, func(name string) bool { return !f.Host(name).Slow.Named() }) {
		return nil
	}
	return names
}

// Check weighs the holders' reports. Last is the Memo of the Report before.
func Check(f *diagnose.Fleet, last Memo) Report { return check(f, f.Holders, last) }

// ForEviction is Check for a step that empties slow hosts. It asks nothing of their live nodes, whose troubles the step is there to end.
func ForEviction(f *diagnose.Fleet) Report {
	// Safeguard: a slow host's lag does not hold its emptying back.
	excused := func(n *diagnose.Node) bool { return n.On.Slow.Vacate && !n.Gone() }
	return check(f, slices.DeleteFunc(slices.Clone(f.Holders), excused), Memo{})
}

func check(f *diagnose.Fleet, holders diagnose.Nodes, last Memo) (r Report) {
	var unheld, stale, lagging, restoring wait.Several
	switch {
	case f.Damage != "":
		unheld.Add(damagedLease(f.Damage))
	case len(f.Unheld) > 0:
		unheld.Add(noHolder{len(f.Unheld)})
	case f.Unknown > 0 && f.Moving == 0:
		unheld.Add(unreported{f.Unknown})
	}
	older := sync.OnceValue(func() bool { return f.Nodes.Any((*diagnose.Node).PredatesWills) })
	faults := func() int { return unheld.Count + stale.Count + lagging.Count + restoring.Count }
	for _, n := range holders {
		before := faults()
		switch outdated := staleness(f, n); {
		// Its troubles are what the rollout is there to end. But a recovery that failed may still be moving ranges, unless a hold has kept them out of it.
		case f.WrittenOff(n) && (!n.Fenced() || n.OnlyHeld):
		case n.Gone():
			unheld.Add(unrecovered{n.Name, len(n.Ranges)})
		case outdated != nil:
			if f.Moving == 0 || !n.Answers {
				stale.Add(outdated)
			}
			r.askIfResting(f, n)
		case n.CannotRead() && !f.Newest.SkipsStops():
			unheld.Add(unreadable{n.Name})
		case len(n.Owed)+n.Report.Storage.Moving > 0:
			unheld.Add(unserved{n.Name, len(n.Owed) + n.Report.Storage.Moving})
		case n.Report.Storage.Abandoned > 0:
			stale.Add(abandonedOrder{n.Name})
			r.Ask = append(r.Ask, n.Name)
		// Lag is what such a rollback is there to end. Each step still needs a target that saves.
		case n.Lagging() && !f.LeavesLag:
			lagging.Add(logBehind{n.Name, n.Report.Storage.LogLag})
		case n.Report.Storage.LeaseLag >= timing.LeaseLag && !f.LeavesLag:
			lagging.Add(leasesBehind{n.Name, n.Report.Storage.LeaseLag})
		case n.Report.Storage.Willed > 0 && older() && !f.LeavesFlood:
			lagging.Add(leasesWilled{n.Name, n.Report.Storage.Willed})
			r.Ask = append(r.Ask, n.Name)
		// A node that wakes from a pause reports its ranges before it has found out whether it still has them.
		case n.Report.Storage.MayBeFenced && !f.LeavesLag:
			stale.Add(mayBeFenced{n.Name})
			// A gateway's new link can end a taker's read lease, which one append renews. When the store stalls, all nodes lose theirs.
			if n.Report.Storage.LogLag < timing.Heartbeat/4 {
				r.Ask = append(r.Ask, n.Name)
			}
		// Safeguard: the restore gate.
		case n.Report.Storage.Restoring > 0:
			restoring.Add(cellsRestoring{n.Name, n.Report.Storage.Restoring})
			r.Ask = append(r.Ask, n.Name)
		}
		if faults() > before && !n.Gone() {
			if r.Memo.Closing == nil {
				r.Memo.Closing = map[string]time.Duration{}
			}
			r.Memo.Closing[n.Host] = wait.Since(last.Closing[n.Host], f.Now, true)
		}
	}
	r.Unreached = unreached(f)
	if n := f.NewDamage(); n != nil {
		r.Damaged = newDamage{n.Name, n.Said().Storage.Damage}
	}
	// A step that is merely under way does not make health unknown.
	r.Memo.UnknownSince = wait.Since(last.UnknownSince, f.Now, unheld.Count+stale.Count+lagging.Count > 0 || r.Unreached != nil || r.Damaged != nil)
	if f.Moving > 0 && stale.Count == 0 {
		stale.Add(rangesMoving{})
	}
	r.Unheld, r.Stale, r.Lagging, r.Restoring = unheld.Reason(), stale.Reason(), lagging.Reason(), restoring.Reason()
	return r
}

// unreached says why users' requests may not be getting to the nodes, so that their reports show too little. That holds no way
// out: neither a rollback that skips the stops, nor the replacement of a node that is written off.
func unreached(f *diagnose.Fleet) wait.Reason {
	if f.Newest.SkipsStops() {
		return nil
	}
	matters := func(n *diagnose.Node) bool { return n.Holds() && !f.WrittenOff(n) || f.Gateways.Await(n.Node) }
	if n := f.Nodes.Find(func(n *diagnose.Node) bool { return f.Unreached(n) && matters(n) }); n != nil {
		return outOfReach{f.Gateways.Complainer(n.Node), n.Name}
	}
	// One to which no user comes keeps nothing from the nodes.
	if len(f.Gateways.Failing) > 0 && f.Holders.Any(matters) {
		return outOfReach{"gateway " + f.Gateways.Failing[0], "any node"}
	}
	return wait.If(f.Gateways.Lost(), gatewaysLost{})
}
