package owner

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	parallelCheckpoints = 16
	longestPause        = 250 * time.Millisecond
	retirePatience      = 5 * time.Second
	// trimPatience is how long checkpoints wait for a trim, which also deletes garbage.
	trimPatience = 2 * time.Second
	// A batch is bulk if so many like it would force a checkpoint.
	bulkSlots = 512
	// Bulk is pipelined once the log has grown by this part of what forces a checkpoint.
	pipelineFrom = 8
)

// checkpointer keeps the log short, and closes it when the node retires.
type checkpointer struct {
	*life
	table      *table
	journal    *nodelog.Writer
	library    *library
	books      *books
	stragglers stragglers
	// beforeClose, if set, is the last work of a node that retires.
	beforeClose func(context.Context) error

	// trimming is held while the log is trimmed, swept or closed.
	trimming *semaphore.Weighted
	// borrowsNoMore is set once the node has carried or been flushed. Trimming guards it.
	borrowsNoMore bool
	// sweepAt is when the next sweep is due.
	sweepAt atomic.Int64
	// lastTrim is run's alone.
	lastTrim *task
}

func (c *checkpointer) run() {
	var last uint64
	shortenedAt := c.clock.Now()
	c.putOffSweep()
	for clock.Wait(c.ctx, c.clock, clock.Beat(c.clock, tick), c.books.filled) == nil {
		if c.table.spent() {
			c.closeLog()
			return
		}
		if c.books.loggedBytes.Load() >= c.CheckpointBytes/pipelineFrom && c.journal.Pipeline(int(c.CheckpointBytes/bulkSlots)) != nil {
			return // The engine has stopped.
		}
		next, _ := c.journal.Progress()
		grown := c.books.loggedBytes.Load() >= c.CheckpointBytes || c.books.tailBytes.Load() > c.TailBytes
		// Safeguard: trimming as often as a lane's bytes need.
		crowds := c.journal.CrowdsLanes()
		switch {
		case next > last && (grown || c.journal.TrimDue(c.CheckpointSlots, c.LaneTrim) || crowds && c.clock.Now()-shortenedAt >= c.LaneTrim):
			last, shortenedAt = next, c.clock.Now()
			c.shorten(grown)
		case next > last && crowds: // Packing so often would only make packs smaller.
			last = next
			c.trimAside(func() error { return c.trim(false) })
		case c.books.overdue.Swap(false):
			c.shorten(false)
		case c.sweepIn() <= 0:
			c.putOffSweep()
			c.trimAside(c.sweep)
		// Safeguard: a checkpoint for stalled commits.
		case c.books.tailsHalfFull() && c.books.stalledBytes.Load() > 0: // They add nothing to the log, which may so never grow enough.
			c.makeRoom()
		}
	}
}

// makeRoom packs tails for the sake of stalled commits. Those that it keeps must leave them room beside the stuck ranges'.
func (c *checkpointer) makeRoom() {
	tuning := c.Tuning
	if stuck := c.books.stuckBytes.Load(); stuck > 0 {
		tuning.KeptBytes = min(tuning.KeptBytes, (c.TailBytes-stuck)/4)
	}
	c.checkpointAll(tuning.worthPacking(sizesOf(c.table.all()), c.Calendar.Now()), noRest)
}

// trimAside runs a trim, unless the last one is still going on. One that takes long is left to itself: writes
// would stop without checkpoints, while a long log only slows a recovery.
func (c *checkpointer) trimAside(trim func() error) {
	if c.lastTrim != nil && !c.lastTrim.ended() {
		return
	}
	c.lastTrim = startTask(func() error {
		if err := trim(); err != nil && c.ctx.Err() == nil {
			c.Log.Warn("could not trim the log", "error", err)
		}
		return nil
	})
	if clock.Wait(c.ctx, c.clock, trimPatience, c.lastTrim.done) == nil && !c.lastTrim.ended() {
		c.Log.Warn("a trim of the log is taking long: the store may be failing to delete")
	}
}

// shorten packs the tails that are worth it, and trims the log. In a flood all are: they would be by the next time.
func (c *checkpointer) shorten(flood bool) {
	c.books.loggedBytes.Store(0)
	holdings := c.table.all()
	if flood {
		c.governor.NoteFlood()
	} else {
		holdings = c.worthPacking(sizesOf(holdings), c.Calendar.Now())
	}
	c.checkpointAll(holdings, c.governor.RestAfter)
	c.trimAside(func() error { return c.trim(flood) })
}

func (c *checkpointer) trim(flood bool) error {
	if err := c.trimming.Acquire(c.ctx, 1); err != nil {
		return err
	}
	defer c.trimming.Release(1)
	needed := c.needed()
	// A stuck range's old commits would keep all later slots.
	if flood && c.books.stuckBytes.Load() == 0 {
		// What came during the packing stays in its slots: a tail object would write it once more.
		for _, commit := range needed.Commits {
			// Safeguard: keeping the slots of a flood.
			needed.From = min(needed.From, commit.Slot)
		}
		needed.Commits = nil
	}
	return c.journal.Trim(c.ctx, needed)
}

// sweep bounds how long the log and its tail objects keep what is in packs.
func (c *checkpointer) sweep() error {
	_, err := c.trimExactly(0)
	return err
}

func (c *checkpointer) putOffSweep() {
	c.sweepAt.Store(int64(c.clock.Now() + laterSweeps*c.SweepGrace))
}

func (c *checkpointer) sweepIn() time.Duration {
	return time.Duration(c.sweepAt.Load()) - c.clock.Now()
}

// needed has the newest saved slot, which shows where the log ends.
func (c *checkpointer) needed() nodelog.Needed {
	next, _ := c.journal.Progress()
	return c.table.unpacked(next - 1)
}

// wake makes run look at once whether the node has retired.
func (c *checkpointer) wake() { c.books.filled.Ring() }

func (c *checkpointer) closeLog() {
	ctx, cancel := clock.WithTimeout(c.ctx, c.clock, retirePatience)
	defer cancel()
	if c.beforeClose != nil {
		if err := c.beforeClose(ctx); err != nil {
			c.Log.Warn("could not delete old packs", "error", err)
		}
	}
	err := c.trimming.Acquire(ctx, 1)
	if err == nil {
		err = c.journal.Close(ctx, c.table.revisions())
	}
	if err != nil {
		c.Log.Warn("leaving the log for another node to delete", "error", err)
	}
	c.stop(engine.ErrRetired)
}

func noRest(int64) time.Duration { return 0 }

func (c *checkpointer) checkpointAll(holdings []*holding, restAfter func(bytes int64) time.Duration) {
	var group errgroup.Group
	group.SetLimit(parallelCheckpoints)
	building := semaphore.NewWeighted(c.CheckpointBytes) // Each pack is whole in memory until it is saved.
	var owed time.Duration
	for _, h := range holdings {
		if owed >= time.Millisecond && max(c.books.loggedBytes.Load(), c.books.tailBytes.Load()/2) < c.CheckpointBytes/2 {
			_ = clock.Sleep(c.ctx, c.clock, min(owed, longestPause)) // A checkpoint sees the end too.
			owed = 0
		}
		h.mu.Lock()
		owed += restAfter(h.tailBytes)
		h.checkpointDue = len(h.tail) > 0
		size, leaving := min(h.tailBytes, c.CheckpointBytes), h.rest.stalled != nil
		h.mu.Unlock()
		if leaving { // Its handoff is waiting for the store, and would have to wait for this pack too.
			continue
		}
		if building.Acquire(c.ctx, size) != nil {
			break
		}
		group.Go(func() error {
			defer building.Release(size)
			if h.takeTurn(h.tenure, forCheckpoint) {
				c.stragglers.run(size, func() {
					defer h.endTurn()
					c.books.checkpoint(h)
				})
			}
			return nil
		})
	}
	_ = group.Wait() // A checkpoint fails only by stopping the engine.
}

// checkpoint folds the saved part of h's tail into a pack. The caller has the turn.
func (b *books) checkpoint(h *holding) {
	next, _ := b.journal.Progress()
	h.mu.Lock()
	current := h.record
	// Safeguard: checkpoints of saved commits only.
	saved := below(h.tail, next)
	h.mu.Unlock()
	if len(saved) == 0 {
		return
	}
	added, err := b.savePack(h, current, deltasOf(saved))
	if err == nil {
		current, err = h.amend(b.life, current, current.Value.Checkpoint(added.Pack, next))
	}
	if err == nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		b.packed(h, saved, current, added)
	}
}

// savePack saves commits as a pack for the revision that follows current. A failure stops the engine.
func (b *books) savePack(h *holding, current lease.Record, commits []patch.Delta) (pack.Layer, error) {
	built, err := pack.Build(current, commits)
	if err == nil {
		end := h.waits.begin(built.Pack.Size)
		err = b.library.upload(b.ctx, built.Pack, bytes.NewReader(built.Data))
		end()
	}
	if err != nil {
		b.stop(err)
		return pack.Layer{}, err
	}
	b.library.shelf.Put(built.Pack, built.Data)
	return pack.Layer{Pack: built.Pack, Index: built.Index}, nil
}

func deltasOf(tail []logged) []patch.Delta {
	deltas := make([]patch.Delta, len(tail))
	for i, l := range tail {
		deltas[i] = l.Delta
	}
	return deltas
}
