package cellops

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// hasRunsSQL has a row in a cell that has ever had a run.
const hasRunsSQL = `SELECT 1 FROM sqlite_schema WHERE name = '_sluice_runs'`

// hasOpenRunsSQL has a row if one of those has not ended.
const hasOpenRunsSQL = `SELECT 1 FROM _sluice_runs WHERE state NOT IN ('done', 'failed', 'cancelled') LIMIT 1`

// parallelPasts is how many cells of one range are asked about their past runs at once.
const parallelPasts = 16

// dropsRuns reports whether the node is of 0.5.0. It then leaves out of a cell's copies the tables that it does not know, and its restores hold no run.
func (n Node) dropsRuns(ctx context.Context) (bool, error) {
	_, err := n.ListRuns(ctx, "")
	if _, answered := errors.AsType[*rpc.Error](err); answered || err == nil {
		return errors.Is(err, errRunsUnknown), nil
	}
	return false, err
}

func wouldLoseRuns(cell string) error {
	return &rpc.Error{Status: http.StatusConflict, Message: fmt.Sprintf(
		"cell %q has had runs, which its program of Sluice 0.5.0 would leave out of the copy: build the app with a newer Sluice, and deploy that first", cell)}
}

// CheckExportKeepsRuns fails if ExportAt would leave the cell's runs out.
func (n Node) CheckExportKeepsRuns(ctx context.Context, t Target) error {
	if drops, err := n.dropsRuns(ctx); !drops {
		return err
	}
	t.SQL = hasRunsSQL
	found, err := n.QueryAt(ctx, t)
	if err == nil && len(found.Rows) > 0 {
		return wouldLoseRuns(t.Cell)
	}
	return err
}

// CheckBackupKeepsRuns is the same for ReadRange. On a node of 0.5.0 it opens each of the range's cells.
// One that cannot be opened cannot be backed up either, and the backup says so itself.
func (n Node) CheckBackupKeepsRuns(ctx context.Context, span keyspace.Range) error {
	if drops, err := n.dropsRuns(ctx); !drops {
		return err
	}
	for query := (BatchQuery{Batch: Batch{Range: span}, SQL: hasRunsSQL, AsStored: true}); ; {
		body, err := rpc.Open(ctx, n.Client, n.Addr, QueryRangePath, query)
		if err != nil {
			return err
		}
		page, err := ReceivePage(body, func(int64) error { return nil })
		body.Close()
		for _, cell := range page.Cells {
			if len(cell.Rows) > 0 {
				return wouldLoseRuns(cell.Cell)
			}
		}
		if query.After = page.Next; err != nil || page.Next == "" {
			return err
		}
	}
}

// WithoutOpenRuns leaves out of an order the cells whose runs the node would take back without holding them. It returns their tally.
func (n Node) WithoutOpenRuns(ctx context.Context, o TakeBack) (_ []Move, refused Tally, _ error) {
	if drops, err := n.dropsRuns(ctx); !drops || len(o.Moves) == 0 {
		return o.Moves, refused, err
	}
	names, err := n.namesFor(ctx, o)
	if err != nil {
		return nil, refused, err
	}
	reasons := make([]string, len(o.Moves))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(parallelPasts)
	for i, m := range o.Moves {
		if name, found := names[m.Cell]; found { // Any other has been purged, and stays so.
			asking.Go(func() (err error) {
				reasons[i], err = n.objectionTo(ctx, name, m.To)
				return err
			})
		}
	}
	if err := asking.Wait(); err != nil {
		return nil, refused, err
	}
	var rest []Move
	for i, reason := range reasons {
		if reason == "" {
			rest = append(rest, o.Moves[i])
		} else {
			refused = refused.Plus(Tally{Failed: 1, Failure: reason})
		}
	}
	return rest, refused, nil
}

func (n Node) namesFor(ctx context.Context, o TakeBack) (map[CellID]string, error) {
	names := map[CellID]string{}
	for _, name := range o.Names {
		names[IDOf(name)] = name
	}
	if len(o.Names) > 0 {
		return names, nil
	}
	order := NameCells{Range: o.Range, Since: o.Since, Restore: o.Since}
	for _, m := range o.Moves {
		order.Cells = append(order.Cells, m.Cell)
	}
	found, err := n.NameCells(ctx, order)
	for _, cell := range found {
		names[IDOf(cell.Name)] = cell.Name
	}
	return names, err
}

// objectionTo says why a node of 0.5.0 must not take a cell back to a state, if it must not. Its words name no cell.
func (n Node) objectionTo(ctx context.Context, cell string, state Position) (string, error) {
	const advice = ": build the app with a newer Sluice, deploy that, and restore again"
	for _, sql := range []string{hasRunsSQL, hasOpenRunsSQL} {
		found, err := n.QueryAt(ctx, Target{Cell: cell, SQL: sql, Past: Point{Position: state}})
		refusal, refused := errors.AsType[*rpc.Error](err)
		switch {
		case refused && refusal.Status == http.StatusNotFound: // The cell did not exist then.
			return "", nil
		case refused && (refusal.Status == http.StatusBadRequest || refusal.Status == http.StatusUnprocessableEntity):
			return "the cell's past cannot be read, and may have runs, which a program of Sluice 0.5.0 would not hold" + advice, nil
		case err != nil || len(found.Rows) == 0:
			return "", err
		}
	}
	return "the cell had runs then, which a program of Sluice 0.5.0 would let repeat their steps" + advice, nil
}
