package rehearse

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Orders has the order that each holder's polls are to carry, by its name.
type Orders map[string]*control.RehearsalOrder

// Changed names the holders that have yet to hear of their orders.
func (orders Orders) Changed(last Orders) (names []string) {
	for _, name := range slices.Sorted(maps.Keys(orders)) {
		if !reflect.DeepEqual(orders[name], last[name]) {
			names = append(names, name)
		}
	}
	return names
}

// Use reports whether some holder is to rehearse on a node.
func (orders Orders) Use(name string) bool {
	for _, order := range orders {
		if order.To.Name == name {
			return true
		}
	}
	return false
}

// Pair is a holder, and the node of the new release on which it can rehearse.
type Pair struct{ Holder, Successor *node }

// Rollout is what the orders depend on, of a rollout that has not ended.
type Rollout struct {
	// Rollout and Outcome are what Judge returned.
	fleet.Rollout
	Outcome
	// Rejected says that the release has a verdict.
	Rejected bool
	// Halted says that only an operator can let more cells move.
	Halted bool
}

// Orders has each holder that is soon to move try the newest release on its successor.
// While requests are sampled, the other holders share those successors. The pairs are in the order of their steps.
func (p *Planner) Orders(roll Rollout, pairs []Pair) Orders {
	f := p.f
	if roll.Rejected || !p.Rehearses(roll.Release) {
		return nil
	}
	orders, policy := Orders{}, f.Record.Spec.Rollout
	// The findings must go on showing that sampling has ended, until the record says so.
	samples := roll.Sampling != nil || roll.Sampled && !f.Record.Progress.Rollout.Sampled
	release, _ := f.Record.Release(roll.Release)
	order := func(from, successor *node, cells bool) {
		o := &control.RehearsalOrder{To: successor.Node.Node, Round: roll.Round(), Rollback: release.RollbackTo != 0}
		if cells && p.NeedsCells(from, successor) {
			o.Ranges = f.MayAdvance(from.Ranges)
		}
		if samples && p.sampled(from) {
			o.Requests, o.Writes = policy.Rehearse, policy.RehearseWrites
			o.Budget, o.Past = p.budget(from, o), p.past(from, o)
			o.Cores = p.cores(from, o)
		}
		if len(o.Ranges) > 0 || o.Requests > 0 {
			orders[from.Name] = o
		}
	}
	for _, pair := range pairs {
		if kept := p.keptSuccessor(pair.Holder, roll); kept != nil && kept != pair.Successor && p.stillSampling(pair.Holder, roll.Release) {
			order(pair.Holder, kept, false)
		} else {
			order(pair.Holder, pair.Successor, p.copied(pair))
		}
	}
	// A handoff takes a last look at the cells that were written since their turn.
	for _, t := range f.Record.Progress.Transfers() {
		from, to := f.Running(t.From), f.Running(t.To)
		if from == nil || to == nil || orders[t.From] != nil {
			continue
		}
		if f.IsNew(to) && p.MayCheck(from, to) {
			order(from, p.triedOn(from, to), true)
		}
	}
	if roll.Halted {
		return orders
	}
	others := f.Holders.Filter(func(n *node) bool { return orders[n.Name] == nil && !f.IsNew(n) })
	var unplaced []*node
	for _, n := range others {
		if kept := p.keptSuccessor(n, roll); kept != nil {
			order(n, kept, false)
		} else if roll.Sampling != nil && p.sampled(n) {
			unplaced = append(unplaced, n)
		}
	}
	for _, pair := range p.spread(unplaced, pairs, orders, roll.began) {
		order(pair.Holder, pair.Successor, false)
	}
	// Without an order a holder could not say what its successor died of.
	for _, n := range others {
		last := p.lastOrder(n, roll.Release)
		if orders[n.Name] == nil && last != nil && last.Round == roll.Round() && f.Running(last.To.Name) == nil {
			orders[n.Name] = last
		}
	}
	return orders
}

// triedOn returns the node on which a holder rehearses the cells that are about to go to a target.
func (p *Planner) triedOn(holder, target *node) *node {
	if last := p.lastOrder(holder, target.Release); last != nil && NeedsStandIn(target) {
		return cmp.Or(p.f.Running(last.To.Name), target)
	}
	return target
}

// copied reports whether a pair's successor has the holder's files, on which its cells are rehearsed. The few samples of requests need no copy.
func (p *Planner) copied(pair Pair) bool {
	return pair.Successor.Copies[pair.Holder.Name].At != 0 || pair.Successor.Holds() || p.f.Isolated(pair.Holder)
}

// samplingOrder returns a holder's standing order, if that has it sample requests for the rollout as it now stands.
func (p *Planner) samplingOrder(n *node, r fleet.Rollout) *control.RehearsalOrder {
	if order := p.lastOrder(n, r.Release); order != nil && order.Round == r.Round() && order.Requests > 0 {
		return order
	}
	return nil
}

func (p *Planner) stillSampling(n *node, release int) bool {
	found := p.Findings(n, release)
	return found == nil || found.Sampling
}

// lastOrder returns a holder's standing order, if that is for a release.
func (p *Planner) lastOrder(n *node, release int) *control.RehearsalOrder {
	if order := p.last.Orders[n.Name]; order != nil && order.To.Release == release {
		return order
	}
	return nil
}
