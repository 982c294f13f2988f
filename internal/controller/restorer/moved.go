package restorer

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// withoutMoved leaves out of a node's order the cells that have been in a move between fleets, unless the node knows of such moves.
// It would lift their fences, or take them back to before they arrived. It also returns their tally.
func (s *Restorer) withoutMoved(moves []cellops.Move, node string, signs cellmove.Signs) ([]cellops.Move, cellops.Tally) {
	hasSign := func(m cellops.Move) bool { return signs.Has(m.Cell) }
	knowsMoves := func(n Node) bool { return n.Name == node && n.KnowsMoves }
	if !slices.ContainsFunc(moves, hasSign) || slices.ContainsFunc(s.Fleet.Nodes().Live, knowsMoves) {
		return moves, cellops.Tally{}
	}
	rest := slices.DeleteFunc(slices.Clone(moves), hasSign)
	return rest, cellops.Tally{Failed: len(moves) - len(rest), Failure: "the cell has been in a move between fleets, so only a program of Sluice 0.6.0 or later may restore it"}
}
