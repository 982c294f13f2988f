package autoscale

import (
	"cmp"
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// relievedTo is the share of autoscale.cpu down to which an overloaded node sheds ranges, unless the fleet's mean is higher.
const relievedTo = 0.8

// taker is a node that may be given ranges, with what it has been given so far.
type taker struct {
	node       string
	cpu, cells float64
}

// relief has the bounds on the moves of one step.
type relief struct {
	// A giver sheds down to floor, and a taker is filled up to ceiling. One cell that costs viral gets its node to itself. All are shares of a node's cores.
	floor, ceiling, viral float64
	mostCells             float64
}

// Relieve returns the moves that take costly ranges off overloaded nodes, to the least busy of the others. Only processor time counts
// here, and Rebalance evens out cells and bytes later. No taker is brought near overload, so a range is not passed on and on.
// The samples of the others need no ranges.
func Relieve(aim fleet.Autoscale, overloaded, others []Sample) (moves []Move) {
	overloaded, others = usable(overloaded, 0), usable(others, 0)
	if len(overloaded) == 0 {
		return nil
	}
	all, nodes := loadOf(slices.Concat(overloaded, others)), float64(len(overloaded)+len(others))
	r := relief{
		floor: max(all.cpu/nodes, relievedTo*float64(aim.CPU)), ceiling: takersCeiling(aim, all.cpu/nodes), viral: timing.Relieved,
		mostCells: tolerance * max(float64(aim.Cells), all.cells/nodes),
	}
	takers := make([]taker, len(others))
	for i, s := range others {
		takers[i] = taker{s.Node, s.demand(), float64(s.After.Storage.Cells)}
	}
	slices.SortStableFunc(overloaded, func(a, b Sample) int { return cmp.Compare(b.demand(), a.demand()) })
	for _, giver := range overloaded[:min(len(overloaded), timing.ReliefNodes)] {
		slices.SortStableFunc(takers, func(a, b taker) int { return cmp.Compare(a.cpu, b.cpu) })
		moves = append(moves, r.shed(giver, takers[:min(len(takers), timing.Peers)])...)
	}
	return moves
}

// shed returns one giver's moves, and adds them to the takers' loads. It returns none if they would not be worth making.
func (r relief) shed(giver Sample, takers []taker) (moves []Move) {
	parts, left := giver.parts(), giver.demand()
	if len(parts) < 2 {
		return nil
	}
	reason := fmt.Sprintf("%s is asked for %.0f%% of its processor time", giver.Node, 100*left)
	viral := parts[0].Cells <= 1 && parts[0].cpu >= r.viral
	if viral {
		reason, parts = fmt.Sprintf("one cell, in range %s, needs %s to itself", parts[0].Range, giver.Node), parts[1:]
	} else {
		parts = parts[:len(parts)-1] // A node without ranges would be retired.
	}
	filled, given := slices.Clone(takers), make([][]keyspace.Range, len(takers))
	for _, p := range parts {
		if !viral && (left <= r.floor || p.cpu == 0) {
			break
		}
		if i := r.roomFor(p, filled); i >= 0 {
			filled[i].cpu, filled[i].cells = filled[i].cpu+p.cpu, filled[i].cells+float64(p.Cells)
			given[i], left = append(given[i], p.Range), left-p.cpu
		}
	}
	if !viral && giver.demand()-left < worthwhile*giver.cpu() {
		return nil
	}
	copy(takers, filled)
	for i, ranges := range given {
		if len(ranges) > 0 {
			moves = append(moves, Move{fleet.Transfer{From: giver.Node, To: takers[i].node, Ranges: ranges}, reason})
		}
	}
	return moves
}

// roomFor returns the index of the emptiest taker that has room for a range, or -1.
func (r relief) roomFor(p part, takers []taker) int {
	fullness := func(t taker) float64 { return t.cpu/r.ceiling + t.cells/r.mostCells }
	best, ceiling := -1, r.ceiling
	if p.Cells <= 1 { // No split can make it fit.
		ceiling = timing.Relieved
	}
	for i, t := range takers {
		// Safeguard: relief overloads no taker.
		fits := t.cpu+p.cpu <= ceiling && t.cells+float64(p.Cells) <= r.mostCells
		if fits && (best < 0 || fullness(t) < fullness(takers[best])) {
			best = i
		}
	}
	return best
}
