package nodetest

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/node"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/restore"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/undo"
)

// Moment returns a point between all commits so far and all later ones.
func Moment() cellops.Point {
	next := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(next))
	return cellops.Point{At: next}
}

// RestoreOne restores a cell as a restore of its own, even one that has been deleted. Its errors are those that an operator gets.
func RestoreOne(ctx context.Context, n *node.Node, id int, cell string, to cellops.Point) (cellops.Finding, error) {
	found, err := n.Restorer.FindCell(ctx, cell, cellops.Question{Point: to, IncludeDeleted: true})
	if err != nil || found.Verdict != cellops.Take {
		return found, command.AboutPast(err)
	}
	outcome, proof, err := n.Restorer.RestoreTo(ctx, OrderFor(id, found))
	if err == nil && outcome != undo.Restored {
		err = fmt.Errorf("the outcome is %d", outcome)
	}
	if err == nil {
		err = kernel.Prove(ctx, proof)
	}
	return found, command.AboutPast(err)
}

func (w *World) TryRestore(cell string, to cellops.Point) (cellops.Finding, error) {
	return RestoreOne(w.T.Context(), w.Node, int(w.IDs.Add(1)), cell, to)
}

func (w *World) RestoreCell(cell string, to cellops.Point) cellops.Finding {
	return Must(w.TryRestore(cell, to))
}

func (w *World) Ranges() []keyspace.Range {
	_, ranges, err := w.Cells(w.T.Context())
	Check(err)
	return ranges
}

// Plan returns an order to take back all that the node finds, but for its range.
func (w *World) Plan(id int, q cellops.Question) cellops.TakeBack {
	order := cellops.TakeBack{ID: id, Since: q.Start(), BytesPerSecond: 1e9}
	for _, span := range w.Ranges() {
		for _, f := range Must(w.Restorer.Find(w.T.Context(), cellops.Find{Range: span, Question: q})).Findings {
			if f.Verdict == cellops.Take {
				order.Moves = append(order.Moves, cellops.Move{Cell: cellops.IDOf(f.Cell), From: f.From, To: f.To})
			}
		}
	}
	slices.SortFunc(order.Moves, func(a, b cellops.Move) int { return a.Cell.Compare(b.Cell) })
	return order
}

// Announce has the node acknowledge a notice that is later than all before.
func (w *World) Announce(notice cellops.Notice) {
	notice.Version = uint64(w.IDs.Add(1))
	Check(w.Holds.Acknowledge(w.T.Context(), notice))
}

func Restoring(id int) cellops.Notice {
	return cellops.Notice{Over: id - 1, Holds: []cellops.Hold{{ID: id, Restoring: true}}}
}

var OfReleaseTwo = cellops.Question{Point: cellops.Point{BeforeRelease: 2}}

func OrderFor(id int, f cellops.Finding) restore.CellOrder {
	return restore.CellOrder{
		Order: undo.Order{ID: id, From: f.From, To: f.To}, Cell: f.Cell,
		Spend: restore.Unmetered, Room: semaphore.NewWeighted(math.MaxInt64), Allowed: func(int) error { return nil },
	}
}

func (w *World) Obey(order restore.CellOrder) undo.Outcome {
	outcome, proof, err := w.Restorer.RestoreTo(w.T.Context(), order)
	Check(err)
	Check(kernel.Prove(w.T.Context(), proof))
	return outcome
}
