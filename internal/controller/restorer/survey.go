package restorer

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"sluice.dev/sluice/internal/controller/restore"
	"sluice.dev/sluice/internal/controller/restore/mail"
	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

var errTooManyCells = fleet.ConflictError(fmt.Sprintf("a restore can have at most %d cells: name some of them with --cells-from", restore.MaxCells))

// selection is the cells that a restore is limited to, in order of their IDs. It is empty if there is no limit.
type selection []selected

// selected has no name if it comes from the store.
type selected struct {
	id   cellops.CellID
	name string
}

func (c selected) hash() keyspace.Hash { return c.id.Hash }

func (c selected) compare(other selected) int { return c.id.Compare(other.id) }

func selectNames(names []string) (cells selection) {
	for _, name := range names {
		cells = append(cells, selected{cellops.IDOf(name), name})
	}
	slices.SortFunc(cells, selected.compare)
	return slices.Compact(cells)
}

func (cells selection) ids() (ids []cellops.CellID) {
	for _, c := range cells {
		ids = append(ids, c.id)
	}
	return ids
}

func (cells selection) has(id cellops.CellID) bool {
	_, found := slices.BinarySearchFunc(cells, selected{id: id}, selected.compare)
	return found || len(cells) == 0
}

func (cells selection) wanted() sweep.Wanted {
	if len(cells) == 0 {
		return sweep.Everywhere
	}
	return sweep.Around(cells, selected.hash)
}

// survey makes a plan from what the holder of each range finds.
func survey(ctx context.Context, each mail.Each, find cellops.Find, cells selection, request fleet.RestoreRequest, earlier fleet.Precedents) (restore.Plan, error) {
	var mu sync.Mutex
	var plan restore.Plan
	err := each(ctx, cells.wanted(), func(ctx context.Context, node cellops.Node, span keyspace.Range) error {
		order := find
		order.Range = span
		for _, c := range keyspace.Within(cells, span, selected.hash) {
			if c.name == "" {
				order.Only = append(order.Only, c.id)
			} else {
				order.Names = append(order.Names, c.name)
			}
		}
		found, err := node.Find(ctx, order)
		if err != nil {
			return err
		}
		// A preview's node may answer anything.
		found.Findings = slices.DeleteFunc(found.Findings, func(f cellops.Finding) bool { return !cells.has(cellops.IDOf(f.Cell)) })
		mu.Lock()
		defer mu.Unlock()
		if len(plan.Entries)+len(found.Findings) > restore.MaxCells {
			return errTooManyCells
		}
		plan.Add(found, request, earlier)
		return nil
	})
	plan.Sort()
	return plan, err
}

func mailPlan(q fleet.RestoreRequest, moves []cellops.Move) mail.Plan {
	plan := mail.Plan{ToOneTime: !q.Scope.At.IsZero()}
	for _, m := range moves {
		plan.Moves = append(plan.Moves, letters.Move{Cell: m.Cell, To: m.To})
	}
	return plan
}

// nameCells returns what their holders know of some cells of a restore that has a plan. It leaves out those that have been purged.
func nameCells(ctx context.Context, each mail.Each, r fleet.Restore, since cellops.Point, ids []cellops.CellID) (map[cellops.CellID]cellops.NamedCell, error) {
	ids = slices.Compact(slices.SortedFunc(slices.Values(ids), cellops.CellID.Compare))
	hash := func(id cellops.CellID) keyspace.Hash { return id.Hash }
	var mu sync.Mutex
	named := map[cellops.CellID]cellops.NamedCell{}
	err := each(ctx, sweep.Around(ids, hash), func(ctx context.Context, node cellops.Node, span keyspace.Range) error {
		found, err := node.NameCells(ctx, cellops.NameCells{
			Range: span, Cells: keyspace.Within(ids, span, hash), Since: since, Restore: cellops.Point{BeforeRestore: r.Number, At: r.Began},
		})
		mu.Lock()
		defer mu.Unlock()
		for _, cell := range found {
			named[cellops.IDOf(cell.Name)] = cell
		}
		return err
	})
	return named, err
}
