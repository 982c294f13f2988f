package owner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// books keeps the held cells' newest states. It runs their transactions, and accounts for their memory.
type books struct {
	*life
	table   *table
	journal *nodelog.Writer
	library *library
	cache   *cache
	// filled rings when enough has been logged for a checkpoint.
	filled clock.Bell

	storedBytes atomic.Int64 // of all held cells
	tailBytes   atomic.Int64 // not yet in packs
	loggedBytes atomic.Int64 // since the last checkpoint began
	// stuckBytes is about how much of tailBytes the stuck ranges have.
	stuckBytes atomic.Int64
	// tailFreed is closed and replaced whenever tailBytes falls.
	tailFreed atomic.Pointer[chan struct{}]
	// stalledBytes is the weight of the commits that wait to be logged.
	stalledBytes atomic.Int64
	// resumedAt was the log's first unsaved slot when a stalled commit last joined a backlog.
	resumedAt atomic.Uint64
	// overdue says that a will has brought a tail that is old enough to be packed.
	overdue atomic.Bool
	large   largeCommits
}

func newBooks(l *life, t *table, journal *nodelog.Writer, library *library) *books {
	b := &books{life: l, table: t, journal: journal, library: library, filled: clock.NewBell()}
	b.cache = &cache{budget: b.cacheBudget}
	freed := make(chan struct{})
	b.tailFreed.Store(&freed)
	return b
}

// cacheBudget makes room for a tail that checkpoints have fallen behind. The log's queue or a pack has a second copy of that.
// It also makes room for the commits that are in no tail, and for what snapshots keep.
func (b *books) cacheBudget() int64 {
	behind := max(b.tailBytes.Load()-b.CheckpointBytes, 0)
	return max(b.CacheBytes-2*behind-b.stalledBytes.Load()-b.large.bytes.Load()-b.table.snapshots.keptBytes.Load(), b.CacheBytes/8)
}

// load waits until h knows its cells. The work goes on if ctx ends, and starts afresh after a failure.
func (b *books) load(ctx context.Context, h *holding) error {
	if loading := b.startLoading(h); loading != nil {
		if err := loading.wait(ctx); err != nil {
			return err
		}
	}
	return h.closedForRepair(ctx)
}

// startLoading returns nil if h knows its cells.
func (b *books) startLoading(h *holding) *task {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.cells != nil {
		return nil
	}
	if h.loading == nil {
		packs, inherited := h.record.Value.Packs, h.legacy
		h.loading = startTask(func() error { return b.damage.note(h.tenure, b.loadIndexes(h, packs, inherited)) })
	}
	return h.loading
}

var reloads = backoff.Policy{First: time.Second, Most: failureShows / 3}

// reloadDue tries again the loads that have failed. No request may come to do that, and until then no timer of the range fires.
func (b *books) reloadDue() {
	now := b.clock.Now()
	for _, h := range b.table.all() {
		h.mu.Lock()
		due := h.cells == nil && h.failedLoads > 0 && now >= h.reloadAt && !h.closed()
		h.mu.Unlock()
		if due {
			b.startLoading(h)
		}
	}
}

func (b *books) loadIndexes(h *holding, packs []lease.Pack, inherited *legacy) error {
	layers := make([]pack.Layer, len(packs))
	err := b.library.eachPack(len(packs), func(i int) lease.Pack { return packs[i] }, func(i int) (err error) {
		layers[i].Pack = packs[i]
		if !packs[i].IsGap() || !h.salvaged.Load() {
			layers[i].Index, err = b.library.index(h.tenure, packs[i])
		}
		return err
	})
	var cells map[string]*cell
	if err == nil {
		cells, err = cellsOf(h.span, layers)
	}
	if err == nil {
		err = inherited.applyTo(cells)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.loading = nil
	if err != nil || h.closed() {
		h.failedLoads++
		h.reloadAt = b.clock.Now() + reloads.After(h.failedLoads)
		return err
	}
	b.table.noteArrival(h)
	h.layers, h.cells, h.timers, h.owingClose = layers, cells, map[*cell]struct{}{}, map[*cell]struct{}{}
	for _, c := range cells {
		h.count(c)
	}
	b.storedBytes.Add(h.liveBytes)
	return nil
}

// cellsOf returns the newest state of each cell, and fails if any lacks a commit.
func cellsOf(span keyspace.Range, layers []pack.Layer) (map[string]*cell, error) {
	most := 0
	for _, l := range layers {
		most = max(most, len(l.Index.Within(span)))
	}
	cells := make(map[string]*cell, most)
	for _, l := range layers {
		for _, entry := range l.Index.Within(span) {
			c, ok := cells[entry.Cell]
			if !ok {
				c = &cell{name: entry.Cell}
				cells[entry.Cell] = c
			}
			if isSequel := entry.IsSequel(); isSequel && c.commit != entry.To || !isSequel && !c.follow(entry.Delta) {
				return nil, fmt.Errorf("%w: %s goes on from a commit that no earlier pack has", record.ErrDamaged, l.Pack.Key())
			}
		}
	}
	return cells, nil
}

// unload frees the memory of a range that has gone.
func (b *books) unload(h *holding) {
	h.mu.Lock()
	defer h.mu.Unlock()
	b.cache.dropAll(h.cells)
	b.storedBytes.Add(-h.liveBytes)
	b.freeTail(h.tailBytes)
	h.layers, h.cells, h.timers, h.owingClose, h.tail, h.schemas = nil, map[string]*cell{}, nil, nil, nil, nil
	h.living, h.liveBytes, h.tailBytes, h.nextWake = 0, 0, 0, 0
}

// tailsFull reports whether h may log no more until a checkpoint. Ranges with short tails have some more room, and
// stuck ones have less, so that those whose checkpoints are held up stop only their own writes. The caller has h.mu.
func (b *books) tailsFull(h *holding) bool {
	const shortTail, reserve = 64, 8 // as parts of TailBytes
	if h.tailBytes < b.TailBytes/shortTail {
		return b.tailBytes.Load() > b.TailBytes+b.TailBytes/reserve
	}
	return b.tailBytes.Load() > b.TailBytes || max(h.tailBytes, b.stuckBytes.Load()) > b.TailBytes/4*3 && h.stuck()
}

// commit logs a change, which the log saves whole or not at all. The caller has h.mu, and h is not closed.
func (b *books) commit(h *holding, c *cell, change *engine.Change, release int) error {
	if b.tailsFull(h) {
		return engine.ErrOverloaded
	}
	commits, err := b.appendCommits(make([]patch.Delta, 0, 1), h, c, change, release)
	if err != nil {
		return err
	}
	entries := make([]nodelog.Entry, 0, 1)
	for _, d := range commits {
		entries = append(entries, nodelog.Entry{Range: h.span, Epoch: h.epoch, Delta: d})
	}
	// Safeguard: a repeatable commit hides no earlier one.
	needed := c.neededBy
	slot := b.journal.Append(entries...)
	// Safeguard: a purge ends its cell's snapshots.
	if change.Afresh {
		b.table.snapshots.outdate(c.name)
	}
	for _, d := range commits {
		b.book(h, c, d, slot)
	}
	if change.Repeatable {
		c.neededBy = needed
	}
	return nil
}

// appendCommits appends to an empty slice the commits that make a change, numbered and stamped,
// unless it is refused. Only the last has extents. The caller has h.mu.
func (b *books) appendCommits(commits []patch.Delta, h *holding, c *cell, change *engine.Change, release int) ([]patch.Delta, error) {
	// Safeguard: no commit beside a large one of its cell.
	if h.uploads.has(c.name) {
		return nil, errOvertaken
	}
	if err := b.checkQuota(change.Size-c.size, change); err != nil {
		return nil, err
	}
	tag := patch.TagOf(change.Origin)
	// Safeguard: a commit has its transaction's release.
	d := patch.Delta{Cell: c.name, Wake: change.Wake, OwesClose: change.OwesClose, Schema: change.Schema, SchemaID: change.SchemaID, Tag: tag, Stamp: b.stamp(release, c.stamped, change.NotBefore), Patch: change.Patch}
	d.Keep = min(d.Keep, d.Size, c.size)
	if change.Afresh && c.size > 0 {
		commits = append(commits, patch.Delta{Cell: c.name, Schema: cellops.NoSchema, Tag: tag, Stamp: d.Stamp})
		d.Keep = 0
	}
	commits = append(commits, d)
	from, to := c.commit, h.nextCommit(c)
	for i := range commits {
		commits[i].From, commits[i].To = from, to
		from, to = to, to+1
	}
	return commits, nil
}

// book applies a commit that has been appended to the log.
func (b *books) book(h *holding, c *cell, d patch.Delta, slot uint64) {
	// Safeguard: a snapshot keeps what a commit overwrites.
	b.preserve(c, d.Patch, true)
	c.savedBy, c.neededBy, c.tail = slot+1, slot+1, append(c.tail, d.Patch)
	b.storedBytes.Add(h.advance(c, d))

	bytes := weight(d.Patch)
	h.tail, h.tailBytes = append(h.tail, logged{d, slot}), h.tailBytes+bytes
	b.tailBytes.Add(bytes)
	b.cache.apply(c, d.Patch)
	if b.loggedBytes.Add(bytes) >= b.CheckpointBytes {
		b.filled.Ring()
	}
}

// checkQuota is given by how much a change grows its cell.
func (b *books) checkQuota(grown int64, change *engine.Change) error {
	quota := b.StoredBytes
	if change.Incidental {
		quota += quota / 8
	}
	grown -= change.MigratedBytes
	if quota > 0 && grown > 0 && !change.Repairs && b.storedBytes.Load()+grown > quota {
		return engine.ErrFull
	}
	return nil
}

// packed takes the start of h's tail out of memory, now that a lease names a pack of it. The caller has the turn and h.mu.
func (b *books) packed(h *holding, saved []logged, l lease.Record, added ...pack.Layer) {
	h.record, h.layers = l, append(slices.Clip(h.layers), added...)
	var freed int64
	for _, commit := range saved {
		freed += weight(commit.Patch)
	}
	h.shed(deltasOf(saved))
	h.checkpointDue = h.checkpointDue && len(saved) == 0
	h.tail, h.tailBytes = append([]logged(nil), h.tail[len(saved):]...), h.tailBytes-freed
	b.freeTail(freed)
}

func (b *books) list(ctx context.Context, holdings []*holding, wanted func(cell string) bool) (cells []cellops.Info, ranges []keyspace.Range, _ error) {
	shown, damaged := proof{journal: b.journal}, cellops.Damaged{}
	for _, h := range holdings {
		if err := b.load(ctx, h); errors.Is(err, record.ErrDamaged) {
			damaged[h.span] = err.Error()
			continue
		} else if err != nil {
			return nil, nil, err
		}
		h.mu.Lock()
		if h.closed() {
			h.mu.Unlock()
			continue
		}
		ranges = append(ranges, h.span)
		for _, c := range h.cells {
			if shown.savedBy = max(shown.savedBy, c.savedBy); c.size > 0 && wanted(c.name) {
				cells = append(cells, c.info())
			}
		}
		h.mu.Unlock()
	}
	shown.committedAt = b.clock.Wary()
	if err := shown.Wait(ctx); err != nil {
		return nil, nil, err
	}
	if len(damaged) > 0 {
		return cells, ranges, damaged
	}
	return cells, ranges, nil
}
