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
		run, idle, err := rs.compare(ctx, cell, steps, run)
		if !idle {
			return steps, UnlessUnreadable(err) // States that cannot be compared may differ.
		}
		steps = run.Cleared(steps)
	}
}

// compare returns the first part of a run that can be judged by itself, and whether that has changed no value.
func (rs *Restorer) compare(ctx context.Context, cell string, steps cellops.Steps, run undo.Suspect) (_ undo.Suspect, idle bool, _ error) {
	// Each InState tells a failure of the store from one of SQL only for its own file. So the later state's error must not pass through the earlier's.
	var laterErr error
	idle, err := InState(ctx, rs.kernel, cell, cellops.Point{Position: run.Before}, func(before *celldb.Session, _ time.Duration) (idle bool, _ error) {
		migrations := rs.kernel.App.Migrations
		if err := before.Migrate(migrations[:min(run.Migrations, len(migrations))]); err != nil || run.Migrations > len(migrations) {
			return false, err
		}
		found, err := cellfile.PendingOf(before)
		if err != nil {
			return false, err
		}
		run = run.Within(steps, found)
		idle, laterErr = InState(ctx, rs.kernel, cell, cellops.Point{Position: run.After}, func(after *celldb.Session, _ time.Duration) (bool, error) {
			left, err := cellfile.PendingOf(after)
			if err != nil || !run.LeavesPending(found, left) {
				return false, err
			}
			return cellfile.SameValues(before, after, run.May)
		})
		if errors.Is(laterErr, ErrUnreadable) {
			return false, laterErr
		}
		return idle, nil
	})
	if err != nil {
		return run, false, err
	}
	return run, idle, laterErr
}
