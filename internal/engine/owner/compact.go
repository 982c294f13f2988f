package owner

import (
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	parallelCompactions = 2
	// restWhileDamaged ends early if the pack is put back. Otherwise a merge can only succeed once all that needs the pack has expired.
	restWhileDamaged = 10 * time.Minute
)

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
	if len(packs) > pack.MaxLayers && !c.governor.Flooded() {
		pause = c.CompactGap
	}
	for _, p := range packs[min(from, len(packs)):] {
		pause += c.governor.RestAfter(p.Size)
	}
	return min(pause, 8*longestPause)
}

// due returns the position of the first pack to merge. If only history has expired, that is past the last.
func (c *compactor) due(h *holding) (int, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.cells == nil || h.closed() || h.salvaged.Load() {
		return 0, false
	}
	if h.rest.bloated = pack.Bloated(h.record.Value, h.liveBytes); !h.rest.over(c.clock.Now()) || !h.rest.bloated && c.governor.Crowded() {
		return 0, false
	}
	l := h.record.Value
	retention := c.archivist.retention()
	flood := c.governor.Flooded() || len(h.uploads.byCell) > 0 || c.clock.Now() < h.rest.floodUntil
	from, due := pack.CompactFrom(l, h.liveBytes, flood)
	// Safeguard: leaving cold packs alone while a merge would gain nothing.
	if h.stock.partial && pack.Lean(l, h.liveBytes) {
		due = false
	}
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
	job := c.begin(h)
	if job == nil {
		return
	}
	defer job.end(h)
	began := c.clock.Now()
	if err := c.runBesideTurn(h, job); err != nil && job.ctx.Err() == nil {
		c.Log.Warn("could not compact", "range", h.span, "error", c.damage.note(job.ctx, err))
		now := c.clock.Now()
		pause := max(restAfterFailure, restPerFailedWork*(now-began))
		if c.damage.refusal(h) != nil {
			pause = max(pause, restWhileDamaged)
		}
		changeRest([]*holding{h}, func(r *rest) { r.extend(now + pause) })
	}
}

// begin returns nil unless a compaction is due, and may begin. Otherwise the caller has the turn.
func (c *compactor) begin(h *holding) *compaction {
	if !h.takeTurn(h.tenure, forCompactionStart) {
		return nil
	}
	job := h.beginCompaction()
	if job == nil {
		h.endTurn()
		return nil
	}
	var due bool
	if job.from, due = c.due(h); !due {
		job.end(h)
		h.endTurn()
		return nil
	}
	return job
}
