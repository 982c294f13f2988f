package restore

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// maxWhereTime is for each cell.
const maxWhereTime = 20 * time.Second

var errSlowWhere = fmt.Errorf("it took %v and was stopped", maxWhereTime)

// narrow keeps the findings of the cells in which a statement returns a row, and counts the others.
// It also keeps those of cells that lack one of its names, since only the controller knows whether the restore would leave them anyway.
func (rs *Restorer) narrow(ctx context.Context, found cellops.Found, o cellops.Find) (cellops.Found, error) {
	matches := make([]bool, len(found.Findings))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelFindings)
	for i, f := range found.Findings {
		rs.Pace.GiveWay(ctx)
		reads.Go(func() (err error) {
			if matches[i], err = rs.hasRow(ctx, f.Cell, o.Where); o.KnowsLacks && celldb.LacksName(err) {
				matches[i], found.Findings[i].Lacks = true, err.Error()
				return nil
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return cellops.Found{}, err
	}
	var kept []cellops.Finding
	for i, f := range found.Findings {
		if matches[i] {
			kept = append(kept, f)
		}
	}
	found.Findings, found.Unmatched = kept, len(matches)-len(kept)
	return found, nil
}

// hasRow reads a cell as the app would find it now, with all migrations. So a deleted cell has the tables of a new one.
// If the statement fails, the order is refused: neither taking the cell nor leaving it is known to be right.
func (rs *Restorer) hasRow(ctx context.Context, cell, where string) (bool, error) {
	job := kernel.Job[bool]{Run: func(c *kernel.Call) (bool, error) {
		if c.DB.Migrations() < len(c.App.Migrations) {
			if err := c.DB.Migrate(c.App.Migrations); err != nil {
				return false, err
			}
		}
		ctx, cancel := context.WithTimeoutCause(ctx, maxWhereTime, errSlowWhere)
		defer cancel()
		found, err := c.DB.HasRow(ctx, where)
		return found, cmp.Or(context.Cause(ctx), err)
	}}
	found, proof, err := kernel.Read(ctx, rs.kernel, sched.Background, cell, kernel.ReadJob[bool]{Job: job, Scans: true})
	switch {
	case err == nil:
		err = kernel.Prove(ctx, proof)
	case !command.IsPassing(err) && ctx.Err() == nil:
		return false, command.Refuse(http.StatusBadRequest, fmt.Errorf("--where fails: %.150w, in the cell %q", err, cell))
	}
	return found, command.ForOperator(nil, err, false)
}
