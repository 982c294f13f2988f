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

// otherTime is how much earlier migrations are run again, to see what they take from the clock. Every part of a date and a time then differs.
const otherTime = 400*24*time.Hour + time.Hour + time.Minute + time.Second + time.Millisecond

// withoutIdleWrites clears the steps that would cost a cell its later writes, although they are not known to have changed a value.
func (rs *Restorer) withoutIdleWrites(ctx context.Context, cell string, steps cellops.Steps, q cellops.Question) (cellops.Steps, error) {
	for {
		run, found := undo.FirstSuspect(steps, q)
		if !found {
			return steps, nil
		}
		rs.Pace.GiveWay(ctx)
		difference, err := comparison{rs, cell, steps, run}.judge(ctx)
		if errors.Is(err, ErrUnreadable) && !celldb.IsCorrupt(err) { // SQL has failed on sound states, as for lack of memory.
			difference, err = cellops.Unsure, nil
		}
		if err != nil || difference == cellops.Different || difference == cellops.Unsure && q.IncludeUnknown {
			return steps, UnlessUnreadable(err) // A state that is damaged differs.
		}
		steps = run.Cleared(steps, difference)
	}
}

// comparison is that of the states on either side of a run.
type comparison struct {
	*Restorer
	cell  string
	steps cellops.Steps
	run   undo.Suspect
}

// judge says whether the run has changed what the app can see.
//
// The earlier state is first given the earlier releases' migrations that the run has applied. Where those do not do the same
// each time, as when they fill a column with the time, it cannot be told what the run has made of their values.
func (c comparison) judge(ctx context.Context) (cellops.Difference, error) {
	if c.run.Migrations > len(c.kernel.App.Migrations) { // A rollback has taken some away.
		c.run.Migrations, c.run.May = len(c.kernel.App.Migrations), cellops.FilledAdditions
		difference, err := c.judge(ctx)
		return max(difference, cellops.Unsure), err
	}
	difference, err := c.compare(ctx, nil)
	if err != nil || difference != cellops.Different || c.run.Migrations == 0 {
		return difference, err
	}
	unrepeatable, err := c.unrepeatable(ctx)
	if err != nil || len(unrepeatable) == 0 {
		return difference, err
	}
	difference, err = c.compare(ctx, unrepeatable)
	return max(difference, cellops.Unsure), err
}

func (c comparison) earlierMigrations() []string { return c.kernel.App.Migrations[:c.run.Migrations] }

func (c comparison) compare(ctx context.Context, except []celldb.Column) (cellops.Difference, error) {
	// Each InState tells a failure of the store from one of SQL only for its own file. So the later state's error must not pass through the earlier's.
	var laterErr error
	var found, left undo.Pending
	values, err := InState(ctx, c.kernel, c.cell, cellops.Point{Position: c.run.Before}, func(before *celldb.Session, _ time.Duration) (values cellops.Difference, err error) {
		if err := before.Migrate(c.earlierMigrations()); err != nil {
			return values, err
		}
		if found, err = cellfile.PendingOf(before); err != nil {
			return values, err
		}
		values, laterErr = InState(ctx, c.kernel, c.cell, cellops.Point{Position: c.run.After}, func(after *celldb.Session, _ time.Duration) (_ cellops.Difference, err error) {
			if left, err = cellfile.PendingOf(after); err != nil {
				return cellops.Different, err
			}
			return cellfile.CompareValues(before, after, c.run.May, except)
		})
		if errors.Is(laterErr, ErrUnreadable) {
			return values, laterErr
		}
		return values, nil
	})
	if err == nil {
		err = laterErr
	}
	if err != nil || values == cellops.Different {
		return cellops.Different, err
	}
	pending, err := c.run.ComparePending(c.steps, found, left, func(at cellops.Position) (undo.Pending, error) {
		return InState(ctx, c.kernel, c.cell, cellops.Point{Position: at}, func(db *celldb.Session, _ time.Duration) (undo.Pending, error) {
			return cellfile.PendingOf(db)
		})
	})
	return max(values, pending), err
}

// unrepeatable returns the columns to which the earlier migrations give other values now than at a time before the run.
func (c comparison) unrepeatable(ctx context.Context) ([]celldb.Column, error) {
	var digests [2]celldb.ColumnDigests
	for i, now := range []time.Time{c.kernel.Calendar.Now(), time.Unix(c.run.Before.At, 0).Add(-otherTime)} {
		var err error
		digests[i], err = InState(ctx, c.kernel, c.cell, cellops.Point{Position: c.run.Before}, func(db *celldb.Session, _ time.Duration) (celldb.ColumnDigests, error) {
			if err := db.StopClockAt(now); err != nil {
				return nil, err
			}
			if err := db.Migrate(c.earlierMigrations()); err != nil || db.SchemaOnly() {
				return nil, err
			}
			return cellfile.DigestColumns(db)
		})
		if err != nil || digests[i] == nil {
			return nil, UnlessUnreadable(err) // The first comparison then stands.
		}
	}
	return digests[0].Unlike(digests[1]), nil
}
