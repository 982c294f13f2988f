package rehearse

import (
	"cmp"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/timing"
)

// This file says on which node a holder samples its requests, when it has no successor of its own. Only some
// successors run at a time, but every holder samples: a rare route may be called on any of them.

// keptSuccessor returns the node on which a holder has been sampling, unless that can no longer be used.
// A change of node starts the sampling again, so one late report is no reason for it.
func (p *Planner) keptSuccessor(holder *node, roll Rollout) *node {
	last := p.samplingOrder(holder, roll.Rollout)
	if last == nil {
		return nil
	}
	successor := p.f.Running(last.To.Name)
	if successor == nil || successor.Holds() || successor.State != diagnose.Well && successor.State != diagnose.Unwell {
		return nil
	}
	return successor
}

// spread shares the pairs' vacant successors evenly among holders, given the orders so far. Successors come up
// one by one, so while others are awaited each takes only its part, and a holder whose own is awaited waits for that.
func (p *Planner) spread(holders []*node, pairs []Pair, orders Orders, began time.Duration) (placed []Pair) {
	var successors []*node
	for _, pair := range pairs {
		if !pair.Successor.Holds() {
			successors = append(successors, pair.Successor)
		}
	}
	if len(holders) == 0 || len(successors) == 0 {
		return nil
	}
	users := map[string]int{}
	for _, order := range orders {
		users[order.To.Name]++
	}
	awaited, awaitsOwn := p.awaited(len(successors), len(orders)+len(holders), began), map[string]bool{}
	nearby, awaitsNearby := p.awaitedNearby(began), map[string]bool{}
	for _, n := range slices.Concat(awaited, nearby) {
		awaitsOwn[n.For] = true
	}
	for _, n := range nearby {
		awaitsNearby[n.Host] = true
	}
	expected := len(successors) + max(len(awaited), len(nearby))
	most := (len(orders) + len(holders) + expected - 1) / expected
	place := func(holder *node, suits func(successor *node) bool) bool {
		free := slices.DeleteFunc(slices.Clone(successors), func(successor *node) bool { return users[successor.Name] >= most || !suits(successor) })
		if len(free) == 0 {
			return false
		}
		successor := slices.MinFunc(free, func(a, b *node) int { return cmp.Compare(users[a.Name], users[b.Name]) })
		users[successor.Name]++
		placed = append(placed, Pair{holder, successor})
		return true
	}
	// The holder's own host comes first, so that a slow or distant host delays only its own holders.
	var far []*node
	for _, n := range holders {
		if !awaitsOwn[n.Name] && !place(n, func(successor *node) bool { return successor.Host == n.Host }) && !awaitsNearby[n.Host] {
			far = append(far, n)
		}
	}
	for _, n := range far {
		if !place(n, func(*node) bool { return true }) {
			break
		}
	}
	return placed
}

// awaited returns the successors that are still starting, if they are worth the wait: the rehearsal ends that much later.
// Where holders must share anyway, it is enough that most are up, which gives each under twice its part.
func (p *Planner) awaited(up, holders int, began time.Duration) []*node {
	f := p.f
	starting := f.Nodes.Filter(p.isStarting)
	shared := holders > up+len(starting)
	if shared && up > len(starting) || began != 0 && f.Since(began) >= timing.SuccessorWait {
		return nil
	}
	return starting
}
