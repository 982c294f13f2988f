package timers

import (
	"errors"
	"time"

	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
)

// RetryFailed ends the waits of the timers and letters that have failed in the node's cells, since a release may have mended them.
// It does so once for each release, in the background. Zero is no release.
func (l *Loop) RetryFailed(release int) {
	if release != 0 && l.retriedFor.Swap(int64(release)) != int64(release) {
		go l.retryAll()
	}
}

// retryAll looks at each cell that wakes within the longest wait, since only its own file says why.
func (l *Loop) retryAll() {
	l.inCellsDueBy(l.kernel.Calendar.ForTimers().Add(Retry.Most), l.table.retryNow)
}

// inCellsDueBy runs a transaction in each cell that wakes by then and is not held, in the background.
func (l *Loop) inCellsDueBy(latest time.Time, run func(*kernel.Call) error) {
	l.inCells(l.kernel.Engine.Due(latest.UnixMilli()), run)
}

func (l *Loop) inCells(cells []string, run func(*kernel.Call) error) {
	ctx := l.kernel.Context()
	for _, cell := range cells {
		_, _, err := kernel.Commit(ctx, l.kernel, sched.Background, cell, kernel.Job[struct{}]{Run: func(c *kernel.Call) (none struct{}, _ error) {
			if l.holds.IsHeld(cell) {
				return none, nil
			}
			return none, run(c)
		}})
		if ctx.Err() != nil {
			return
		}
		if err != nil && !kernel.IsMoved(err) {
			l.kernel.Complain("failed work keeps its time", cell, err)
		}
	}
}

func (tb *Table) retryNow(c *kernel.Call) error {
	now := c.Calendar.ForTimers()
	err := timerdb.Of(c.DB).HastenFailed(now.UnixMilli(), now.Add(Retry.Most).UnixMilli())
	for _, own := range tb.Own {
		if own.RetryNow != nil {
			err = errors.Join(err, own.RetryNow(c))
		}
	}
	return err
}
