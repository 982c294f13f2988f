package owner

import (
	"context"
	"io"
	"slices"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine/history"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/protocol/lease"
)

// compaction replaces a range's packs from a position on with their merge, and revises its history.
//
// A large one takes minutes, so it has the range's turn only as it begins and for its swap. Checkpoints and large commits add
// packs meanwhile, which then follow the merged ones. Any other change of the lease stops it first: see [leaseChange].
type compaction struct {
	ctx     context.Context
	abandon context.CancelFunc
	ended   chan struct{}
	// after is the lease as it began, and layers are that lease's packs.
	after  lease.Record
	layers []pack.Layer
	from   int
	// erased has the cells whose erasure it is a part of.
	erased []string
	// repairs says that it gives up all of the past that cannot be read.
	repairs bool
	// These are what it has saved.
	merged  []pack.Layer
	history history.Revision
}

// loses returns history.Archiver's Loses. Without a repair, that is only a past which has expired or is being erased anyway.
func (job *compaction) loses(r history.Retention) func(string, int64) bool {
	return func(cell string, until int64) bool {
		return job.repairs || until < r.Horizon() || slices.Contains(job.erased, cell)
	}
}

// beginCompaction returns nil if one is under way. The caller has the turn.
func (h *holding) beginCompaction() *compaction {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.compaction != nil {
		return nil
	}
	job := &compaction{ended: make(chan struct{}), after: h.record, layers: h.layers}
	job.ctx, job.abandon = context.WithCancel(h.tenure)
	h.compaction, h.rest.abandon = job, job.abandon
	return job
}

func (job *compaction) end(h *holding) {
	job.abandon()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.compaction = nil
	close(job.ended)
}

// stop reports false if ctx ends before the compaction has.
func (job *compaction) stop(ctx context.Context) bool {
	job.abandon()
	select {
	case <-job.ended:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// backlog is pack.Backlog.
func (l *life) backlog(h *holding) float64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return pack.Backlog(h.record.Value, h.liveBytes, l.StoredBytes > 0)
}

// runBesideTurn is called with the turn, and ends it. It takes the turn back early if it
// becomes overdue, so that packs stop piling up however long the store keeps it waiting.
func (c *compactor) runBesideTurn(h *holding, job *compaction) error {
	saving := startTask(func() error { return c.save(h, job) })
	if c.backlog(h) < 1 {
		h.endTurn()
		// Safeguard: an overdue compaction that takes the turn.
		for c.backlog(h) < 1 && !saving.ended() {
			_ = clock.Wait(context.Background(), c.clock, tick, saving.done) // That context never ends.
		}
		if !h.takeTurn(job.ctx, forCompactionSwap) {
			<-saving.done
			c.dropCopies(job.merged)
			return context.Cause(job.ctx)
		}
	}
	defer h.endTurn()
	if <-saving.done; saving.err != nil {
		c.dropCopies(job.merged)
		return saving.err
	}
	return c.swap(h, job)
}

func (c *compactor) dropCopies(unwanted []pack.Layer) {
	for _, l := range unwanted {
		c.library.shelf.Drop(l.Pack)
	}
}

// compactAll merges all of h's packs, for a job that says only why. The caller has the turn forErasure, and keeps it.
func (c *compactor) compactAll(ctx context.Context, h *holding, job *compaction) error {
	h.mu.Lock()
	job.ctx, job.after, job.layers = ctx, h.record, h.layers
	h.mu.Unlock()
	if err := c.save(h, job); err != nil {
		c.dropCopies(job.merged)
		return err
	}
	return c.swap(h, job)
}

// save is all of a compaction but its swap.
func (c *compactor) save(h *holding, job *compaction) (err error) {
	layers, merging, fetch := job.layers, job.layers[job.from:], c.library.fetchInOrder(job.ctx, job.layers, job.from)
	if len(merging) == 0 {
		layers = nil
	} else {
		// Safeguard: dividing a merge that is too large for one object.
		for _, group := range pack.Divide(merging, h.span, c.packBytes(h, c.MergedBytes)) {
			merged, err := c.merge(job.ctx, merge{job.after, merging, group, fetch, &h.waits, h.isPartial()})
			if err != nil {
				return err
			}
			job.merged = append(job.merged, merged)
		}
	}
	job.history, err = c.archivist.revise(job.ctx, job.after, layers, fetch, job.loses(c.archivist.retention()))
	return err
}

// A merge of cold cells may borrow a spoolParts'th of the disk. It writes smaller packs for that, but of leastMerged at least.
const spoolParts, leastMerged = 8, 64 << 20

// packBytes lowers the most that a merge of h's packs puts in one.
func (c *compactor) packBytes(h *holding, most int64) int64 {
	if h.isPartial() {
		return min(most, max(c.library.shelf.Capacity()/spoolParts, leastMerged))
	}
	return most
}

// swap is a compaction's commit point. The caller has the turn.
func (c *compactor) swap(h *holding, job *compaction) error {
	h.mu.Lock()
	// Safeguard: keeping the packs that were added during a compaction.
	current, layers := h.record, slices.Concat(job.layers[:job.from], job.merged, h.layers[len(job.layers):])
	h.mu.Unlock()
	next := current.Value
	next.Packs = nil
	for _, l := range layers {
		next.Packs = append(next.Packs, l.Pack)
	}
	revision := job.history
	// Safeguard: naming a volume in the swap that merges its packs.
	next.History = revision.History
	current, err := h.amend(c.life, current, next)
	if err != nil {
		return err
	}
	h.mu.Lock()
	h.record, h.layers, job.after = current, layers, current
	h.forgetGone()
	h.mu.Unlock()
	var replaced []lease.Pack
	for _, l := range job.layers[job.from:] {
		replaced = append(replaced, l.Pack)
	}
	c.sweeper.replaced(h.sweepable(), replaced, revision.Dropped)
	return nil
}

// merge is what one pack of a compaction is made from.
type merge struct {
	after  lease.Record
	layers []pack.Layer
	cells  pack.Group
	fetch  pack.Fetch
	waits  *storeWaits
	// partial is that of the range's stock.
	partial bool
}

// merge saves one pack. It merges once to learn the pack's name and size, and the upload merges again what the disk has not kept.
func (c *compactor) merge(ctx context.Context, m merge) (pack.Layer, error) {
	local, draft := c.library.shelf, &packDraft{ctx: ctx, keep: keepAll}
	if m.partial {
		// Safeguard: a merge that keeps cold slices off the disk.
		draft.keep = c.library.onDisk(m.layers)
		// An upload reads its body twice, so what the disk does not keep until then is downloaded three times.
		draft.spool = m.cells.Bytes <= local.Capacity()/spoolParts
	}
	merged, err := draft.make(local, func(to io.Writer) (pack.Layer, error) {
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
		local.Drop(merged.Pack)
	} else if draft.spool {
		local.Trim(merged.Pack, draft.kept)
	}
	return merged, err
}
