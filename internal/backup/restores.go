package backup

import (
	"context"
	"fmt"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// A restore takes cells back one by one, and then settles their mail. Copies that were read beside it may be from before it and
// from after it. So a backup waits until no restore is under way, reads, and then looks whether one has begun meanwhile. After a
// restore of many cells it reads all again, which transfers only those that differ. One cell is whole either way, so after its
// restore only the cut of mail is made again. See journal/backup-cut.md.

const (
	// restorePatience is how long a backup waits for a restore that makes no progress.
	restorePatience = 10 * time.Minute
	restorePoll     = 250 * time.Millisecond
	// mostPasses bounds how often restores may spoil a backup.
	mostPasses = 20
)

// copyBetweenRestores copies every cell, and makes the copies a cut.
func (c *creator) copyBetweenRestores(ctx context.Context, layout admin.Layout) error {
	var copied *fleet.RestoreMark
	for range mostPasses {
		before, err := c.awaitRestores(ctx)
		if err != nil {
			return err
		}
		// Safeguard: a backup reads every cell again after a restore of many.
		if copied == nil || copied.Many != before.Many {
			copied = &before
			if err := c.copyAll(ctx, layout); err != nil {
				return err
			}
			continue
		}
		if c.Uncut, err = c.cut(ctx); err != nil {
			return err
		}
		if before.Damaged {
			c.Uncut = restoresUnknown
		}
		after, err := c.fleet.RestoreMark(ctx)
		// Safeguard: no restore overlaps a backup's cut.
		if after == before || err != nil {
			return err
		}
	}
	return fmt.Errorf("restores of %s kept changing its cells: run the command again when there are fewer", c.Fleet)
}

// awaitRestores returns the fleet's mark once no restore is under way.
func (c *creator) awaitRestores(ctx context.Context) (fleet.RestoreMark, error) {
	var last fleet.RestoreMark
	for began, moved := time.Now(), time.Now(); ; {
		mark, err := c.fleet.RestoreMark(ctx)
		// Safeguard: a backup waits for a restore.
		if mark.UnderWay == "" || err != nil {
			return mark, err
		}
		if mark.Single == last.Single && mark != last { // A series of single cells might never end.
			moved = time.Now()
		}
		if last = mark; time.Since(moved) > restorePatience {
			return mark, fmt.Errorf("it has waited %v for %s. Let that end, or cancel it", time.Since(began).Round(time.Minute), mark.UnderWay)
		}
		if err := clock.Sleep(ctx, clock.System(), restorePoll); err != nil {
			return mark, err
		}
	}
}
