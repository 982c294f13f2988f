package restore

import (
	"context"
	"errors"
	"time"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/undo"
)

// withoutIdleWrites clears the steps that would cost a cell its later writes, although they have changed no value.
func (rs *Restorer) withoutIdleWrites(ctx context.Context, cell string, steps cellops.Steps, q cellops.Question) (cellops.Steps, error) {
	for {
		run, found := undo.FirstSuspect(steps, q)
		if !found {
			return steps, nil
		}
		rs.Pace.GiveWay(ctx)
		idle, err := rs.isIdle(ctx, cell, run)
		if !idle {
			return steps, UnlessUnreadable(err) // States that cannot be compared may differ.
		}
		steps = run.Cleared(steps)
	}
}

func (rs *Restorer) isIdle(ctx context.Context, cell string, run undo.Suspect) (bool, error) {
	// Each InState tells a failure of the store from one of SQL only for its own file. So the later state's error must not pass through the earlier's.
	var laterErr error
	idle, err := InState(ctx, rs.kernel, cell, cellops.Point{Position: run.Before}, func(before *celldb.Session, _ time.Duration) (idle bool, _ error) {
		migrations := rs.kernel.App.Migrations
		if err := before.Migrate(migrations[:min(run.Migrations, len(migrations))]); err != nil || run.Migrations > len(migrations) {
			return false, err
		}
		idle, laterErr = InState(ctx, rs.kernel, cell, cellops.Point{Position: run.After}, func(after *celldb.Session, _ time.Duration) (bool, error) {
			return cellfile.SameValues(before, after, run.May)
		})
		if errors.Is(laterErr, ErrUnreadable) {
			return false, laterErr
		}
		return idle, nil
	})
	if err != nil {
		return false, err
	}
	return idle, laterErr
}
