package comparison

import (
	"cmp"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// routesAlone is the result where the comparison is off, and nil unless a path would lose its cell.
func (s subject) routesAlone() *fleet.Comparison {
	moved := s.movedRoutes()
	if len(moved) == 0 {
		return nil
	}
	result := fleet.Comparison{With: cmp.Or(s.Record.Progress.LastCompleted(), s.Predecessor()), Differences: masked(s, moved)}
	return cutToSize(result.AcceptingOnly(s.Record.Accepts(s.release)))
}

// movedRoutes returns a difference for each route whose paths the release would take away from their cells. Their data would seem lost.
func (s subject) movedRoutes() (found []compare.Difference) {
	for _, move := range s.Record.RouteMoves(s.release) {
		found = append(found, compare.Difference{Route: move.Route, Spot: compare.Spot{Path: "cell", Kind: compare.OtherCell}, Old: move.From, New: move.To})
	}
	return found
}
