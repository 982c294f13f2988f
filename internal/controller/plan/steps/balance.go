package steps

import (
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/controller/autoscale"
	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file has the steps that even out a fleet, and those that relieve its overloaded nodes.

// rebalancing spreads nodes over hosts and zones once the whole fleet is calm, and otherwise load over nodes.
func (m Maker) rebalancing(moves []autoscale.Move) []Step {
	if f := m.Fleet; f.Since(f.Disturbed) >= timing.Calm {
		if need, uneven := place.Spread(f); uneven {
			return []Step{m.Succession(fleet.ForBalance, m.Pool.FillOne(need))}
		}
	}
	return m.advised(fleet.ForBalance, moves)
}

// relief moves costly ranges off overloaded nodes. While a rollout goes on, that would blur the comparison of the releases, so only growth relieves nodes.
func (m Maker) relief(goal Goal) []Step {
	replacingHosts := goal.Rollout.Open() && m.Fleet.Newest.ReplaceHosts // A cell might end on the host where it began.
	if len(goal.Relief) == 0 || goal.Rollout.UnderWay() && !goal.Rollout.Bakes() || replacingHosts || m.Fleet.CatchingUp() {
		return nil
	}
	return m.advised(fleet.ForRelief, goal.Relief)
}

// advised makes one step of those of the autoscaler's moves that can still be made.
func (m Maker) advised(purpose fleet.Purpose, moves []autoscale.Move) []Step {
	f := m.Fleet
	var transfers []fleet.Transfer
	var reasons []string
	for _, move := range moves {
		from, to := f.Running(move.From), f.Running(move.To)
		if from != nil && to != nil && f.Staying(from) && f.Staying(to) && to.Release == from.Release && len(from.Held(move.Ranges)) > 0 {
			transfers, reasons = append(transfers, move.Transfer), append(reasons, move.Reason)
		}
	}
	if reasons = slices.Compact(reasons); len(reasons) == 0 {
		return nil
	} else if len(reasons) > 1 {
		reasons[0] += fmt.Sprintf(", and is one of %d nodes that give", len(reasons))
	}
	return []Step{m.step(purpose, reasons[0], transfers...)}
}

// urgentGrowth gives all the ready newcomers their shares in one step, if that relieves an overloaded donor. It returns nil otherwise.
func (m Maker) urgentGrowth(donors []*node, share float64, offers []place.Offer) []Step {
	f := m.Fleet
	if !slices.ContainsFunc(donors, canBeRelieved) || f.CatchingUp() {
		return nil
	}
	var takers []*node
	for _, o := range offers {
		if o.Unready() == nil && len(takers) < timing.ReliefNodes {
			takers = append(takers, o.Node)
		}
	}
	transfers := place.Skim(donors, m.Heat.Of, share, takers...)
	relieves := slices.ContainsFunc(transfers, func(t fleet.Transfer) bool { return canBeRelieved(f.Node(t.From)) })
	if !relieves || slices.ContainsFunc(transfers, func(t fleet.Transfer) bool { return f.Node(t.From).Release != f.Node(t.To).Release }) {
		return nil
	}
	return []Step{m.step(fleet.ForRelief, offers[0].Why, transfers...)}
}

// canBeRelieved reports whether a node is overloaded, and has a range to spare.
func canBeRelieved(n *node) bool { return n.Overloaded() && len(n.Ranges) > 1 }
