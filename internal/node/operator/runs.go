package operator

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/rundb"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/runs"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// ListRuns describes a cell's runs.
func (op *Commands) ListRuns(ctx context.Context, t cellops.Target) (cellops.Runs, error) {
	return command.Scan(ctx, op.kernel, sched.Request, t.Cell, func(c *kernel.Call) (cellops.Runs, error) {
		all, err := rundb.Of(c.DB).All()
		return describeRuns(all), err
	})
}

// SteerRuns resumes or cancels one run, or all that are held.
func (op *Commands) SteerRuns(ctx context.Context, order cellops.SteerOrder) (cellops.Runs, error) {
	return command.Examine(ctx, op.kernel, sched.Request, order.Cell, func(c *kernel.Call) (none cellops.Runs, _ error) {
		named, err := rundb.Of(c.DB).All()
		named = slices.DeleteFunc(named, func(r rundb.Run) bool { return r.ID != order.ID && (order.ID != "" || r.State != rundb.Held) })
		if err != nil || order.ID != "" && len(named) == 0 {
			return none, cmp.Or(err, command.Refuse(http.StatusNotFound, app.ErrNoRun))
		}
		steer := runs.Resume
		if order.Cancel {
			steer = runs.Cancel
		}
		c.ByOperator = true
		for i, r := range named {
			if r.State.Ended() {
				continue
			}
			if err := steer(c, r.ID); err != nil {
				return none, err
			}
			if named[i], err = rundb.Of(c.DB).Find(r.ID); err != nil {
				return none, err
			}
		}
		return describeRuns(named), nil
	})
}

func describeRuns(all []rundb.Run) cellops.Runs {
	described := make([]cellops.Run, len(all))
	for i, r := range all {
		described[i] = cellops.Run{
			ID: r.ID, Function: r.Function, State: string(r.State), Reason: r.Reason, WaitsFor: r.Wait.Name, Entries: r.Entries, Bytes: r.JournalBytes,
		}
	}
	return cellops.Runs{Runs: described}
}
