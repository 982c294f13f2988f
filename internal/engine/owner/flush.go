package owner

import (
	"context"
	"errors"

	"sluice.dev/sluice/internal/base/clock"
)

// flush returns once the log and its tail objects have no commit from before the call that is in a pack.
func (c *checkpointer) flush(ctx context.Context) error {
	end, _ := c.journal.Progress()
	for done := false; ; {
		err := startTask(func() (err error) {
			done, err = c.trimExactly(end)
			return err
		}).wait(ctx)
		if err != nil || done {
			return err
		}
		// An idle node appends every second, and a mark holds the trim back only until its leases have moved.
		if err := clock.Sleep(ctx, c.clock, tick); err != nil {
			return err
		}
	}
}

// trimExactly reports false, and does nothing, if the log cannot yet be trimmed up to end.
func (c *checkpointer) trimExactly(end uint64) (bool, error) {
	if err := c.trimming.Acquire(c.ctx, 1); err != nil {
		return false, context.Cause(c.ctx)
	}
	defer c.trimming.Release(1)
	// A purge would wait for the lender's objects to go, and flushes this node no more.
	// Safeguard: no loan after a flush.
	c.borrowsNoMore = c.borrowsNoMore || end > 0
	needed := c.needed()
	// Safeguard: a flush that rewrites tail objects.
	if needed.Exactly = true; needed.From < end {
		return false, nil
	}
	// Safeguard: sweeping a live log.
	return true, errors.Join(c.journal.Trim(c.ctx, needed), c.journal.Sweep(c.ctx))
}
