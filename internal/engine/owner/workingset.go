package owner

import (
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	// blocksPerTick goes through a full cache of the default size in about five seconds.
	blocksPerTick = 2048
	// pinnedFrom is the size of the smallest cell whose head is pinned.
	pinnedFrom = 50 * pack.SliceSize
	// A range's working set is looked at every setLooks. It is saved if half of it is new,
	// or a driftParts'th after setAge. So a range costs a few PUTs an hour, unless its packs are merged.
	setLooks, setAge = 10 * time.Second, 10 * time.Minute
	driftParts       = 16
	setPatience      = 10 * time.Second
)

// workingSets tells the disk, and the hosts with warm copies, which pages of the packs are in use.
type workingSets struct {
	*life
	table *table
	cache *cache
	shelf *shelf.Shelf
}

// notedSet is a working set that has been saved.
type notedSet struct {
	set   lease.WorkingSet
	bytes int64
	// savedAt and lookedAt are on the node's clock.
	savedAt, lookedAt time.Duration
}

// advise tells the disk what it cannot see in its own reads.
func (w *workingSets) advise() {
	w.pinHeads()
	if !w.shelf.Fits(w.shelf.Capacity() / 4) { // An eviction is near.
		w.noteReuse()
	}
}

// pinHeads keeps the first slice of each large cell on the disk. Every request reads that before it can ask for any other,
// so it saves a cold request a round trip, for a fiftieth of the cell at most.
func (w *workingSets) pinHeads() {
	for _, h := range w.table.all() {
		h.mu.Lock()
		layers := h.layers
		h.mu.Unlock()
		for _, l := range layers {
			w.shelf.Pin(l.Pack, func() (heads sparse.Pages) {
				for _, e := range l.Index {
					for part := range e.Parts(0, pack.SlicesOf(0, 1)) {
						if e.Size >= pinnedFrom {
							heads.Add(spanOf(part))
						}
					}
				}
				return heads
			})
		}
	}
}

// noteReuse tells the disk of the blocks that are read from memory. It would otherwise take the busiest for unused.
func (w *workingSets) noteReuse() {
	for _, b := range w.cache.takeReused(blocksPerTick) {
		h := w.table.find(keyspace.HashOf(b.cell.name))
		if h == nil {
			continue
		}
		h.mu.Lock()
		layers, at := h.layers, b.number*pack.SliceSize
		h.mu.Unlock()
		for _, p := range pack.Pieces(layers, b.cell.name) {
			for part := range p.Parts(at/pack.BlockSize, pack.SlicesOf(at, at+1)) {
				// Safeguard: a disk that keeps what is read from memory.
				w.shelf.Use(p.Pack, spanOf(part))
			}
		}
	}
}

// saveDue must not run twice at once. A preview has no warm copy.
func (w *workingSets) saveDue() {
	for _, h := range w.table.all() {
		h.mu.Lock()
		last, packs := h.stock.noted, h.record.Value.Packs
		due := h.stock.partial && h.rest.over(w.clock.Now()) && (last.lookedAt == 0 || w.clock.Now()-last.lookedAt >= setLooks)
		h.mu.Unlock()
		if due && !w.Confined && !w.governor.Crowded() {
			noted := w.saveIfChanged(h.span, packs, last)
			h.mu.Lock()
			h.stock.noted = noted
			h.mu.Unlock()
		}
	}
}

func (w *workingSets) saveIfChanged(span keyspace.Range, packs []lease.Pack, last notedSet) notedSet {
	now := w.clock.Now()
	next, added := notedSet{set: lease.WorkingSet{}, savedAt: now, lookedAt: now}, int64(0)
	for _, p := range packs {
		pages := w.shelf.Pages(p)
		next.set[p.FileName()], next.bytes = pages.Encode(), next.bytes+pages.Bytes(p.Size)
		added += pages.Without(last.set.Pages(p)).Bytes(p.Size)
	}
	changed := last.savedAt == 0 || added > next.bytes/2 || added > next.bytes/driftParts && now-last.savedAt >= setAge
	ctx, cancel := clock.WithTimeout(w.ctx, w.clock, setPatience)
	defer cancel()
	if changed && lease.SaveWorkingSet(ctx, w.Store, span, next.set) == nil {
		return next
	}
	last.lookedAt = now
	return last
}
