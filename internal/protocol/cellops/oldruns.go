package cellops

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// hasRunsSQL has a row in a cell that has ever had a run.
const hasRunsSQL = `SELECT 1 FROM sqlite_schema WHERE name = '_sluice_runs'`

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

// CheckBackupKeepsRuns fails if ReadRange would leave a cell's runs out. On a node of 0.5.0 it opens each of the range's cells.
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
