package fleet

import (
	"cmp"
	"slices"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/paths"
)

// This file says which cell a path leads to, and who may change that. A fleet has one table of routes at a time, whatever release its cells are on.

// Routing is all that decides a path's cell.
type Routing struct {
	// Routes are those of the last release to reach every cell, or of a rollback that is on its way.
	Routes paths.Table `json:"routes,omitempty"`
	// Apart is empty, unless a rollback, or any release under Sluice 0.6.0, has moved paths while a group was held.
	Apart []HeldRoutes `json:"apart,omitempty"`
	// Former has the last tables that were in force and led some path to another cell than Routes does, newest first.
	// FormerRelease is the last release that had the first of them.
	Former        []paths.Table `json:"former,omitempty"`
	FormerRelease int           `json:"formerRelease,omitempty"`
	// Leased says that some release in the history has routes. A gateway must then keep reading the record, since a rollback changes them at once.
	Leased bool `json:"leased,omitempty"`
}

// HeldRoutes are those of a held group's release. They count for the paths that they send to the group's cells.
type HeldRoutes struct {
	// Release is for gateways of 0.6.0.
	Release int         `json:"release"`
	Routes  paths.Table `json:"routes,omitempty"`
	Members []Member    `json:"members"`
}

// mostFormerTables bounds the tables that are compared with the present one, and so the cells in which a key is looked up.
const mostFormerTables = 4

// routingProtocol is the protocol from which gateways use routes only under a lease.
const routingProtocol = 8

// hasBeenLive reports whether gateways go by a release, or have.
func (f Fleet) hasBeenLive(r Release) bool { return f.Progress.Reached(r.Number) || r.SkipsStops() }

// inFront returns the release whose routes and pages gateways serve.
func (f Fleet) inFront() Release {
	if live, found := f.lastRelease(f.hasBeenLive); found {
		return live
	}
	return f.Newest()
}

// Routing returns what gateways are to go by.
func (f Fleet) Routing() Routing {
	routing := Routing{Routes: f.inFront().Config.Routes}
	compared := []paths.Table{routing.Routes}
	for _, r := range slices.Backward(f.Releases) {
		table := r.Config.Routes
		routing.Leased = routing.Leased || len(table) > 0
		if !f.hasBeenLive(r) || len(compared) > mostFormerTables || slices.ContainsFunc(compared, table.Equal) {
			continue
		}
		if compared = append(compared, table); slices.ContainsFunc(table.MovesTo(routing.Routes), paths.Move.HasOtherCell) {
			routing.Former, routing.FormerRelease = append(routing.Former, table), cmp.Or(routing.FormerRelease, r.Number)
		}
	}
	for _, k := range f.Progress.Kept {
		if held, known := f.Release(k.Release); known && f.IsHeld(k.Group) && len(held.Config.Routes.MovesTo(routing.Routes)) > 0 {
			routing.Apart = append(routing.Apart, HeldRoutes{k.Release, held.Config.Routes, f.Spec.Groups[k.Group]})
		}
	}
	return routing
}

// TableFor returns the table that chooses the cell for a path's segments.
func (r Routing) TableFor(segments []string) paths.Table {
	for _, held := range r.Apart {
		if cell, _ := held.Routes.CellOf(segments); slices.Contains(held.Members, Members(cell)[0]) {
			return held.Routes
		}
	}
	return r.Routes
}

// RouteMoves returns the routes whose paths a release will take from their cells once it has reached every cell. A person must accept each.
// A bad release's routes count too, since they say where the data is. A preview has none, because its routes are its parent's choice.
func (f Fleet) RouteMoves(next Release) []paths.Move {
	live, found := f.lastRelease(f.hasBeenLive)
	if !found || f.Parent != "" {
		return nil
	}
	moves := live.Config.Routes.MovesTo(next.Config.Routes)
	if next.RollbackTo == 0 {
		return moves
	}
	// A rollback takes away what a later release has added. Such a path gets 404, so no write goes astray.
	return slices.DeleteFunc(moves, func(m paths.Move) bool { return !m.HasOtherCell() })
}

// checkHeldRoutes refuses an order that brings a hold and a move of paths together. The group's paths would leave its cells, and its release.
func (f Fleet) checkHeldRoutes(next Fleet) error {
	made := next.Newest()
	for _, h := range next.Holds {
		holdsMore := !f.IsHeld(h.Group) || !keepsAll(f.Spec.Groups[h.Group], next.Spec.Groups[h.Group], isSame)
		if release := f.keptOnOtherRoutes(); holdsMore && release != 0 {
			return conflict("some cells are still on release %d, whose routes lead paths to other cells, so the group %s can get no more cells held: end any hold on that release, and wait until its cells have caught up", release, h.Group)
		}
		isNew := !f.IsHeld(h.Group) || made.Number != f.Newest().Number && made.RollbackTo == 0
		if !isNew {
			continue
		}
		switch moves := next.RouteMoves(made); {
		case len(moves) == 0:
		case f.IsHeld(h.Group):
			return conflict("the group %s is held, and the routes would take the paths of %s from their cells: run `sluice group unhold %s %[1]s` first", h.Group, moves[0].Route, f.Name)
		default:
			return conflict("release %d takes the paths of %s from their cells, so no group can be held: wait until it has reached every cell, or roll it back", made.Number, moves[0].Route)
		}
	}
	return nil
}

// keptOnOtherRoutes returns a release that has been left cells, and leads paths to other cells than the fleet now does, or zero.
// Holding one more of those cells would take its paths back.
func (f Fleet) keptOnOtherRoutes() int {
	for _, k := range f.Progress.Kept {
		if kept, known := f.Release(k.Release); known && slices.ContainsFunc(kept.Config.Routes.MovesTo(f.inFront().Config.Routes), paths.Move.HasOtherCell) {
			return k.Release
		}
	}
	return 0
}

// HasSameMoves reports false if some path may have changed its cell between two routings. The end of a hold can do that too.
func (r Routing) HasSameMoves(other Routing) bool {
	sameCells := func(a, b HeldRoutes) bool { return a.Routes.Equal(b.Routes) && slices.Equal(a.Members, b.Members) }
	return r.FormerRelease == other.FormerRelease && slices.EqualFunc(r.Apart, other.Apart, sameCells)
}

// CheckGateways refuses a release that moves paths, while the cluster has a gateway that would go on using the old routes for any length of time.
func (f Fleet) CheckGateways(next Fleet, cluster []Process) error {
	old := slices.IndexFunc(cluster, func(p Process) bool { return p.Role == "gateway" && p.Protocol != 0 && p.Protocol < routingProtocol })
	if old < 0 || next.Newest().Number == f.Newest().Number || len(next.RouteMoves(next.Newest())) == 0 {
		return nil
	}
	return conflict("the routes would take paths from their cells, and the gateway %s is of an earlier version: upgrade it first, or run `sluice cluster forget %[1]s` if it is gone", cluster[old].Name)
}

// StoredFormat keeps a gateway of 0.5.0 from a record that has routes or assets. No leader answers such a gateway, so it reads records
// itself. It would let any path's first segment name a cell, and programs of 0.6.0 would serve that.
func (f Fleet) StoredFormat() int {
	hasFrontDoor := func(c Config) bool { return len(c.Routes) > 0 || c.Assets != "" }
	if hasFrontDoor(f.Config) || slices.ContainsFunc(f.Releases, func(r Release) bool { return hasFrontDoor(r.Config) }) {
		return record.WillFormat
	}
	return record.SharedFormat
}
