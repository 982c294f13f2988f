package comparison

import (
	"cmp"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// routesAlone is the result where the comparison is off, and nil unless a path would lose its cell. Nobody is asked about a rollback or a preview.
func (s subject) routesAlone() *fleet.Comparison {
	moved := s.movedRoutes()
	if len(moved) == 0 || s.release.RollbackTo != 0 || s.Record.Parent != "" {
		return nil
	}
	result := fleet.Comparison{With: cmp.Or(s.Record.Progress.LastCompleted(), s.Predecessor()), Differences: masked(s, moved)}
	return cutToSize(result.AcceptingOnly(s.Record.Accepts(s.release)))
}

// movedRoutes returns a difference for each route whose paths the release would take away from their cells. Their data would seem lost.
// A held group's routes do not count: what has changed since those was accepted for the fleet.
func (s subject) movedRoutes() (found []compare.Difference) {
	completed := s.Record.Progress.LastCompleted()
	for _, old := range s.Record.Releases {
		serves := old.Number == completed || old.Number > completed && s.Record.Progress.State(old.Number).Passed > 0
		if !serves || old.Number == s.release.Number || s.Broken(old.Number) {
			continue
		}
		for _, move := range old.Config.Routes.MovesTo(s.release.Config.Routes) {
			found = append(found, compare.Difference{Route: move.Route, Spot: compare.Spot{Path: "cell", Kind: compare.OtherCell}, Old: move.From, New: move.To})
		}
	}
	return found
}
