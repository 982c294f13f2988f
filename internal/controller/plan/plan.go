// Package plan decides what a controller does next. One pure function serves repair,
// provisioning, rollouts, drains, scaling, rebalancing and previews, so that they
// share one gate and one claim and cannot work against each other.
package plan

import (
	"fmt"
	"reflect"
	"time"

	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	// The loop is woken by what it hears. These only bound how late a timer is noticed.
	busyTick = 50 * time.Millisecond
	calmTick = 250 * time.Millisecond
)

// Plan returns the next actions for a fleet. It changes neither argument, and its
// cost follows the number of nodes and hosts, not that of ranges or cells.
func Plan(f fleet.Fleet, o Observed) Decision {
	p := newPlanner(f, o)
	switch {
	case !f.Exists() || f.Deleted:
		p.tearDown()
	case f.Parent != "" && !f.Expires.IsZero() && !o.Wall.Before(f.Expires):
		p.doForFleet(Action{Kind: Expire, Why: "its time to live is over"})
	case p.newest.Number == 0:
		p.d.Reason, p.d.Again = "no release has been deployed", 0
	case f.Progress.Asleep:
		p.sleepOn()
	case !f.Progress.Provisioned:
		p.d.Reason = "creating leases"
		p.doForFleet(Action{Kind: Provision})
	default:
		p.run()
	}
	if !reflect.DeepEqual(p.next, f.Progress) {
		p.next.Epoch = o.Epoch
		p.d.Progress = &p.next
	}
	return p.d
}

// planner holds the workings of one Plan.
type planner struct {
	Observed
	f      fleet.Fleet
	newest fleet.Release
	next   fleet.Progress
	d      Decision

	byName  map[string]*Node
	holders []*Node
	// arriving counts the empty nodes that are being given ranges, or may have been since their last report.
	arriving int
	pool     pool
	gate     gate
	roll     rollout
	finding  judge.Finding
	// unplaced says why the last node that found no host found none.
	unplaced string
}

func newPlanner(f fleet.Fleet, o Observed) *planner {
	p := &planner{Observed: o, f: f, newest: f.Newest(), next: f.Progress, byName: make(map[string]*Node, len(o.Nodes))}
	p.d = Decision{Phase: fleet.Provisioning, Memo: o.Memo, Again: o.Now + calmTick}
	for _, n := range o.Nodes {
		p.byName[n.Name] = n
		if n.Holds() {
			p.holders = append(p.holders, n)
		} else if !n.Gone() && !n.current() {
			p.arriving++
		}
		if n.Serving() && n.Release == p.newest.Number {
			p.d.Moved += n.Share
		}
	}
	p.pool = newPool(o)
	// In mid-step a node and its successor both hold ranges, and one of the two is surplus all the same.
	if claim := f.Progress.Claim; claim != nil {
		for _, t := range claim.Transfers {
			if from, to := p.byName[t.From], p.byName[t.To]; len(t.Ranges) == 0 && from != nil && from.Serving() && to != nil && to.Serving() {
				p.pool.surge++
			}
		}
	}
	return p
}

// run plans for a fleet that should be serving. The order is that of priority for spare nodes and hosts.
func (p *planner) run() {
	p.next.Epoch = p.Epoch
	if p.next.Rollout.Release != p.newest.Number {
		p.next.Rollout = fleet.Rollout{Release: p.newest.Number, Began: p.Wall}
	}
	if !p.Surveyed {
		p.summarize()
		p.d.Reason = "a new leader is asking hosts and nodes"
		return
	}
	p.resize()
	p.checkGate()
	p.assessRollout()

	p.repair()
	p.provide()
	stepping := p.carryOutClaim()
	steps := p.prepareSteps()
	if !stepping {
		p.claim(steps)
		p.finishRollout()
	}
	p.cleanUp()
	p.shareBudget()
	p.summarize()
}

func (p *planner) preview() bool { return p.f.Parent != "" }

// do takes an action on a node, unless the last one of its kind is under way or has just failed.
func (p *planner) do(n *Node, a Action) bool {
	if p.Now < n.Cooldown[a.Kind] {
		return false
	}
	a.Node = n.Name
	p.d.Actions = append(p.d.Actions, a)
	return true
}

func (p *planner) doForFleet(a Action) {
	if p.Now >= p.Cooldown[a.Kind] {
		p.d.Actions = append(p.d.Actions, a)
	}
}

// resize settles the number of nodes. A rollout lets it rise, and makes a fall wait.
func (p *planner) resize() {
	bounds := p.f.Spec.Nodes
	size, reason := p.next.Size, p.next.SizeReason
	if p.Advice.Size != 0 && p.Advice.Size != size {
		size, reason = p.Advice.Size, p.Advice.Reason
	}
	switch {
	case p.preview():
		size, reason = 1, "a preview has one node"
	case bounds.Min == bounds.Max:
		size, reason = bounds.Min, "nodes.min and nodes.max are equal"
	case size < bounds.Min:
		size, reason = bounds.Min, "nodes.min"
	case size > bounds.Max:
		size, reason = bounds.Max, "nodes.max"
	}
	if size < p.next.Size && p.next.Rollout.Ended.IsZero() && len(p.holders) > 0 {
		p.roll.shrinkTo = size
		return
	}
	p.next.Size, p.next.SizeReason = size, reason
}

// shareBudget divides the byte budget among the nodes that are copying or warming, or are about to.
func (p *planner) shareBudget() {
	active := map[string]bool{}
	for _, n := range p.Nodes {
		restoring := n.Report != nil && n.Report.Storage.Restoring > 0
		if !n.Gone() && (restoring || n.Cooldown[Prepare] == UnderWay && p.copies(n, n.For)) {
			active[n.Name] = true
		}
	}
	for _, a := range p.d.Actions {
		if a.Kind == Prepare && p.copies(p.byName[a.Node], a.Other) {
			active[a.Node] = true
		}
		for _, move := range a.Moves {
			active[move.To.Name] = true
		}
	}
	p.d.BytesPerSecond = max(int64(p.f.Spec.Rollout.BytesPerSecond)/int64(max(len(active), 1)), 1)
}

// copies reports whether preparing n for the named node's cells sends them over the network.
func (p *planner) copies(n *Node, from string) bool {
	source := p.byName[from]
	return source == nil || source.Host != n.Host
}

// unknownForLong is how long health must be unknown before the phase says so.
const unknownForLong = time.Second

func (p *planner) summarize() {
	d, serving := &p.d, 0
	for _, n := range p.holders {
		if n.Serving() {
			serving++
		}
	}
	for _, c := range d.Conditions {
		if !c.Met && d.Reason == "" {
			d.Reason = c.String()
		}
	}
	saved := p.f.Progress.Rollout
	done := saved.Release == p.newest.Number && !saved.Ended.IsZero()
	switch verdict := p.f.Progress.Verdict(p.newest.Number); {
	case verdict != "":
		d.Phase, d.Reason = fleet.Paused, fmt.Sprintf("%s: release %d is bad: %s", ReleaseHealthy, p.newest.Number, verdict)
	case !done && p.f.Paused:
		d.Phase, d.Reason = fleet.Paused, NotPaused+": "+pausedByOperator
	case done && (serving >= p.f.Spec.Nodes.Min || p.f.Progress.Asleep):
		d.Phase = fleet.Ready
	case done || len(p.next.Completed) == 0 && !p.roll.hasOld:
		d.Phase = fleet.Provisioning
	case d.AwaitsPromotion || p.since(d.Memo.Unknown) >= unknownForLong:
		d.Phase = fleet.Paused
	default:
		d.Phase = fleet.RollingOut
	}
	switch {
	case d.Reason == "" && !done && p.roll.leftOver != "":
		d.Reason = "waiting for " + p.roll.leftOver + " to exit"
	case d.Reason != "" && p.roll.shrinkTo != 0:
		d.Reason += fmt.Sprintf("; the shrink to %d nodes waits for the rollout to end", p.roll.shrinkTo)
	}
	if !p.Surveyed || !done || !p.gate.open() || len(d.Actions) > 0 {
		d.Again = p.Now + busyTick
	}
}
