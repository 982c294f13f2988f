package relay

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine/nodelog"
)

const parallelRecords = 64

// keepUp anchors and trims the lane until it ends. An empty lane costs no request.
func (c *carrier) keepUp() error {
	var trim, next uint64 // as the record has them
	amended, idle := c.clock.Now(), true
	// What can wait must not delay the anchor.
	var deleting, asking errgroup.Group
	deleting.SetLimit(1)
	asking.SetLimit(1)
	for {
		pause := c.fleet.config.Upkeep
		if idle {
			pause = 24 * time.Hour
		}
		if err := clock.Wait(c.ctx, c.clock, pause, c.needed); err != nil {
			return err
		}
		var heads map[string]uint64
		err := c.with(func(h *hold, now time.Duration) {
			if silent := h.tidy(now); len(silent) > 0 {
				asking.TryGo(func() error { return c.askAfter(silent) })
			}
			c.work.Ring()
			c.fleet.metrics.held.WithLabelValues(c.id).Set(float64(h.held))
			// A purge waits for the mark to move. And only the record shows that the store has lost a lane's last slots.
			// Safeguard: recording how far a lane is saved.
			if h.next-next >= h.AmendSlots || h.trim > trim || next < h.awaitedNext || h.next > trim && now-amended >= h.AmendAge {
				trim, next, heads, amended = h.trim, h.next, h.heads(), now
			}
			idle = len(h.waiting) == 0 && h.trim+uint64(len(h.slots)) == trim && c.log.Deleted() == trim
		})
		began := c.clock.Wary()
		switch {
		case err != nil:
			return context.Cause(c.ctx)
		case heads != nil:
			// The mark moves first, so that a fencer never takes a deleted slot for a lost one.
			err = c.log.Amend(c.ctx, trim, next, heads)
		default:
			err = c.log.Check(c.ctx)
		}
		if err != nil {
			return err
		}
		c.anchor(began)
		deleting.TryGo(func() error { return c.log.DeleteSome(c.ctx) })
	}
}

// askAfter reads the records of nodes that have stopped saying how far those have come.
func (c *carrier) askAfter(nodes []string) error {
	var group errgroup.Group
	group.SetLimit(parallelRecords)
	for _, node := range nodes {
		group.Go(func() error {
			needed, err := nodelog.FirstNeeded(c.ctx, c.fleet.store, node)
			return c.with(func(h *hold, now time.Duration) { h.noteRecord(node, needed, err, now) })
		})
	}
	return group.Wait()
}
