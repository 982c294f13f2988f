package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/restore"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/snapshot"
	"sluice.dev/sluice/internal/protocol/cellops"
)

const (
	// maxResultBytes bounds the answer to an operator's query.
	maxResultBytes = 16 << 20
	// maxQueryTime is short enough that the requests which wait behind a statement that writes are not refused. A query takes a core from them.
	maxQueryTime = sched.MaxCellWait / 2
	// abandonQueryTime is for a statement that is inside one of SQLite's functions, where it cannot be interrupted.
	abandonQueryTime = maxQueryTime + time.Second
)

var errSlowQuery = fmt.Errorf("the query took %v and was stopped: export the cell and query the file", maxQueryTime)

// Commands carries out what operators ask about single cells.
type Commands struct {
	Mover *Mover

	kernel     *kernel.Live
	copier     *snapshot.Copier
	overwriter *overwrite.Writer
	restorer   *restore.Restorer
}

// NewCommands reads cells' pasts through restorer.
func NewCommands(k *kernel.Live, copier *snapshot.Copier, overwriter *overwrite.Writer, restorer *restore.Restorer) *Commands {
	return &Commands{&Mover{k, copier, overwriter, restorer.IsHeld}, k, copier, overwriter, restorer}
}

// Mount serves the commands.
func (op *Commands) Mount(mux *http.ServeMux) {
	rpc.Handle(mux, cellops.ListPath, op.List)
	rpc.Handle(mux, cellops.InspectPath, op.Inspect)
	rpc.Handle(mux, cellops.QueryPath, op.Query)
	rpc.Handle(mux, cellops.ExecPath, op.Exec)
	rpc.Handle(mux, cellops.ListRunsPath, op.ListRuns)
	rpc.Handle(mux, cellops.SteerRunsPath, op.SteerRuns)
	rpc.HandleCommand(mux, cellops.DeletePath, op.Delete)
	rpc.Handle(mux, cellops.HistoryPath, op.cellHistory)
	command.MountStream(mux, cellops.ExportPath, op.Export)
	rpc.HandleStream(mux, cellops.SeedPath, op.exportScrubbed)
	rpc.HandleStream(mux, cellops.ExactSeedPath, op.exportScrubbed)
	command.MountStream(mux, cellops.ImportPath, op.ImportFile)
	op.Mover.mount(mux)
}

// List returns a page of the names of the cells that exist.
func (op *Commands) List(ctx context.Context, f cellops.Filter) (cellops.Listing, error) {
	cells, ranges, err := op.kernel.Engine.Cells(ctx)
	damaged, partial := errors.AsType[cellops.Damaged](err)
	if err != nil && !partial {
		return cellops.Listing{}, err
	}
	cells = slices.DeleteFunc(cells, func(c cellops.Info) bool {
		return kernel.IsEmpty(c) || c.Name <= f.After || !strings.HasPrefix(c.Name, f.Prefix)
	})
	slices.SortFunc(cells, func(a, b cellops.Info) int { return strings.Compare(a.Name, b.Name) })
	if f.Limit > 0 && f.Limit < len(cells) {
		cells = cells[:f.Limit]
	}
	return cellops.Listing{Cells: cells, Ranges: ranges, Damaged: damaged}, nil
}

// Inspect describes a cell.
func (op *Commands) Inspect(ctx context.Context, t cellops.Target) (cellops.Details, error) {
	return command.Scan(ctx, op.kernel, sched.Request, t.Cell, func(c *kernel.Call) (cellops.Details, error) {
		details, err := cellfile.Describe(c.DB)
		next := details.Wake // A cell also wakes for Sluice's own work.
		details.Info, details.Node = c.View.Info(), op.kernel.Name
		details.Wake = next
		return details, err
	})
}

// Query runs a statement that only reads, on a cell as it is or was.
func (op *Commands) Query(ctx context.Context, t cellops.Target) (cellops.Result, error) {
	if !t.Past.IsZero() {
		return op.queryPast(ctx, t)
	}
	return command.Scan(ctx, op.kernel, sched.Request, t.Cell, func(c *kernel.Call) (cellops.Result, error) {
		ctx, cancel := context.WithTimeoutCause(ctx, maxQueryTime, errSlowQuery)
		defer cancel()
		defer c.AbandonAfter(abandonQueryTime, command.Refuse(http.StatusBadRequest, errSlowQuery))()
		result, err := c.DB.Query(ctx, t.SQL, maxResultBytes)
		if err != nil {
			return result, command.Refuse(http.StatusBadRequest, cmp.Or(context.Cause(ctx), err))
		}
		return result, nil
	})
}

// Delete deletes a cell. It is safe to repeat under the same key.
func (op *Commands) Delete(ctx context.Context, d cellops.Deletion) error {
	nothing := overwrite.Content{File: overwrite.NoFile(), Key: d.Key, MayRepeat: d.MayRepeat, Receipt: reply.Overwritten}
	return op.overwriter.Transact(ctx, op.kernel, sched.Request, d.Cell, nothing, refuseIfEmpty)
}

func refuseIfEmpty(empty bool) error {
	if empty {
		return command.ErrEmptyCell
	}
	return nil
}
