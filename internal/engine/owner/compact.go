package owner

import (
	"context"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/protocol/lease"
)

const parallelCompactions = 2

// compactor merges each range's packs, so that reads stay short and the store small.
type compactor struct {
	*life
	table        *table
	library      *library
	checkpointer *checkpointer
	sweeper      *sweeper
	archivist    *archivist
}

func (c *compactor) compactDue() {
	var group errgroup.Group
	group.SetLimit(parallelCompactions)
	for _, h := range c.table.all() {
		if from, due := c.due(h); due {
			pause := c.pauseAfter(h.lease().Value.Packs, from)
			group.Go(func() error {
				c.tryUnlessFailing(h)
				return clock.Sleep(c.ctx, c.clock, pause)
			})
		}
	}
	_ = group.Wait() // Only the engine's end cuts a pause short.
}

func (c *compactor) pauseAfter(packs []lease.Pack, from int) (pause time.Duration) {
	if len(packs) > pack.MaxLayers+2 {
		return 0
	}
	if len(packs) > pack.MaxLayers && !c.checkpointer.flooded() {
		pause = c.CompactGap
	}
	for _, p := range packs[min(from, len(packs)):] {
		pause += time.Duration(p.Size) * c.UpkeepPace
	}
	return min(pause, 8*longestPause)
}

// due returns the position of the first pack to merge. If only history has expired, that is past the last.
func (c *compactor) due(h *holding) (int, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.cells == nil || h.closed {
		return 0, false
	}
	if h.rest.bloated = pack.Bloated(h.record.Value, h.liveBytes); !h.rest.over(c.clock.Now()) || !h.rest.bloated && c.turnstile.crowded() {
		return 0, false
	}
	l := h.record.Value
	retention := c.archivist.retention()
	// The next large commit would interrupt the merge.
	if (len(h.uploads.byCell) > 0 || c.clock.Now() < h.rest.floodUntil) && !pack.Overdue(l, h.liveBytes) {
		return 0, false
	}
	from, due := pack.CompactFrom(l, h.liveBytes, c.checkpointer.flooded())
	if first, old := retention.CompactFrom(l); old && (!due || first < from) {
		from, due = first, true
	}
	if !due {
		// Safeguard: expiry without writes.
		return len(l.Packs), retention.Expired(l.History)
	}
	// History is archived in order, so no fresh pack may stay behind.
	// Safeguard: merging every fresh pack.
	return min(from, l.FirstFresh()), true
}

// tryUnlessFailing leaves a merge to itself once the store is failing its range. Its swap cannot be given up, and other ranges' merges would wait for ever.
func (c *compactor) tryUnlessFailing(h *holding) {
	work := startTask(func() error {
		c.try(h)
		return nil
	})
	for clock.Wait(c.ctx, c.clock, failingAfter, work.done) == nil {
		if work.ended() || h.waits.failing() {
			return
		}
	}
}

func (c *compactor) try(h *holding) {
	if !h.tryTurn() {
		return
	}
	defer h.endTurn()
	ctx, abandon := context.WithCancel(h.tenure)
	defer abandon()
	changeRest([]*holding{h}, func(r *rest) { r.abandon = abandon })
	if from, due := c.due(h); due {
		began := c.clock.Now()
		if err := c.compact(ctx, h, from); err != nil && ctx.Err() == nil {
			c.Log.Warn("could not compact", "range", h.span, "error", c.damage.note(err))
			now := c.clock.Now()
			changeRest([]*holding{h}, func(r *rest) { r.extend(now + max(restAfterFailure, restPerFailedWork*(now-began))) })
		}
	}
}

// compact replaces h's packs from a position on with their merge, and revises its history. The caller has the turn.
func (c *compactor) compact(ctx context.Context, h *holding, from int) error {
	h.mu.Lock()
	current, layers := h.record, h.layers
	h.mu.Unlock()
	next, kept, fetch := current.Value, layers, c.library.fetchInOrder(ctx, layers, from)
	if from == len(layers) {
		layers = nil
	} else {
		next.Packs, kept = slices.Clone(next.Packs[:from]), slices.Clone(layers[:from])
		// Safeguard: dividing a merge that is too large for one object.
		for _, cells := range pack.Divide(layers[from:], h.span, c.MergedBytes) {
			merged, err := c.merge(ctx, merge{current, layers[from:], cells, fetch, &h.waits, h.isPartial()})
			if err != nil {
				return err
			}
			next.Packs, kept = append(next.Packs, merged.Pack), append(kept, merged)
		}
	}
	revision, err := c.archivist.revise(ctx, current, layers, fetch)
	if err != nil {
		return err
	}
	replaced := current.Value.Packs[from:]
	// Safeguard: naming a volume in the swap that merges its packs.
	next.History = revision.History
	if current, err = h.amend(c.life, current, next); err != nil {
		return err
	}
	h.mu.Lock()
	h.record, h.layers = current, kept
	h.forgetGone()
	h.mu.Unlock()
	c.sweeper.replaced(h.sweepable(), replaced, revision.Dropped)
	return nil
}

// merge is what one pack of a compaction is made from.
type merge struct {
	after  lease.Record
	layers []pack.Layer
	cells  []string
	fetch  pack.Fetch
	waits  *storeWaits
	// partial is that of the range's stock.
	partial bool
}

// merge saves one pack. It merges once to learn the pack's name and size, and the upload merges again what the disk has not kept.
func (c *compactor) merge(ctx context.Context, m merge) (pack.Layer, error) {
	keep := keepAll
	if m.partial {
		// Safeguard: a merge that keeps cold slices off the disk.
		keep = c.library.onDisk(m.layers)
	}
	merged, err := c.library.draft(ctx, keep, func(to io.Writer) (pack.Layer, error) {
		return pack.Compact(to, m.after, m.layers, m.cells, m.fetch)
	})
	if err != nil {
		return merged, err
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	// The pack is about to be the only copy of its cells, and the disk may lie. So each block is verified on its way to the store.
	body := orGiveUp{pack.Remake(merged, m.layers, c.library.fetchCopied, m.fetch), giveUp}
	if err = c.library.uploadUnlessRefused(ctx, merged.Pack, body, m.waits); err != nil {
		c.library.shelf.Drop(merged.Pack)
	}
	return merged, err
}
