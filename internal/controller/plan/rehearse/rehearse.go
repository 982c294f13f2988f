// Package rehearse decides which holders try a release on which node, and what their findings mean.
//
// A holder rehearses on a node of the new release, which runs copies of the holder's cells. There are two parts.
// Requests are sampled once, before a rollout's first step, within one budget for the fleet (budget.go) and on all
// the successors that have been started (spread.go). Cells are migrated and checked before each step that moves them.
//
// A plan makes one Planner. The rollout asks it to Judge the findings, each step asks what is Unrehearsed, and
// Orders then says what each holder's polls are to carry. A dry run and a rollback's trial have their own orders in dry.go.
package rehearse

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

type node = diagnose.Node

// Memo is what is kept from one plan to the next. Losing it only makes a rehearsal start over.
type Memo struct {
	// Orders are the standing orders.
	Orders Orders
	// Straggling is since when some holder has finished sampling its requests, or zero.
	Straggling time.Duration
	// Began is since when some holder has had an order to sample its requests, or zero.
	Began time.Duration
	// Cold is since when requests have failed that a warm-up may explain, or zero.
	Cold time.Duration
}

// Planner answers one plan's questions about rehearsals. It changes nothing.
type Planner struct {
	f    *diagnose.Fleet
	last Memo
	// traffic returns the requests a second of all holders together.
	traffic func() float64
}

// New returns a Planner. Last is the Memo of the plan before.
func New(f *diagnose.Fleet, last Memo) *Planner {
	return &Planner{f: f, last: last, traffic: sync.OnceValue(func() float64 { return trafficOf(f.Holders) })}
}

// Rehearses reports whether holders can and must try a release. Confined code reaches no other node.
func (p *Planner) Rehearses(number int) bool {
	release, _ := p.f.Record.Release(number)
	return !release.SkipsStops() && !p.f.Confined
}

// Samples reports whether requests are rehearsed before the newest release's first step.
func (p *Planner) Samples() bool {
	return p.f.Record.Spec.Rollout.Rehearse > 0 && p.Rehearses(p.f.Newest.Number)
}

// NeedsCells reports whether cells must be rehearsed before they go from one node to the other.
func (p *Planner) NeedsCells(from, to *node) bool {
	spared := from.Report != nil && to.Report != nil && to.Report.Schema.Spares(from.Report.Schema)
	return to.Release != from.Release && p.Rehearses(to.Release) && !spared
}

// Unrehearsed says what keeps some ranges from going to a node. No step is claimed or ordered unless it is nil.
func (p *Planner) Unrehearsed(from, to *node, ranges []keyspace.Range) wait.Reason {
	if to.Release != from.Release && to.Said().Schema.Trying {
		return MigratingEmpty{to.Name}
	}
	if !p.NeedsCells(from, to) {
		return nil
	}
	// Passed is sorted, as the node's ranges were in the order.
	found, left := cmp.Or(p.Findings(from, to.Release), &control.Rehearsal{}), 0
	for _, r := range p.f.MayAdvance(ranges) {
		if _, passed := slices.BinarySearch(found.Passed, r); !passed {
			left++
		}
	}
	// Safeguard: rehearsing cells before they move.
	if left == 0 {
		return nil
	}
	return rangesRemain{node: from.Name, ranges: left, cellsTried: found.Cells.Tried, obstacle: found.Obstacle}
}

// NeedsStandIn reports whether the cells that go to a node must be rehearsed on another. One that holds cells runs no Check, and replays no run.
func NeedsStandIn(target *node) bool {
	schema := target.Said().Schema
	return target.Holds() && (schema.Checks || schema.Runs)
}

// MayCheck reports whether a node can rehearse what remains of another's cells.
func (p *Planner) MayCheck(from, successor *node) bool {
	return !NeedsStandIn(successor) || p.Unrehearsed(from, successor, from.Ranges) == nil
}

// Findings returns what a holder last said of its rehearsal of a release, or nil.
func (p *Planner) Findings(n *node, release int) *control.Rehearsal {
	return p.f.Findings(n.Said(), release)
}

// sampled reports whether a holder's requests are worth rehearsing. A broken release's answers are no standard.
func (p *Planner) sampled(n *node) bool { return !p.f.IsNew(n) && !n.Gone() && !p.f.Broken(n.Release) }
