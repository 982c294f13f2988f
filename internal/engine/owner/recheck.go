package owner

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// recheckEvery is often enough to keep lasting damage in the reports.
const recheckEvery = damageShows / 6

// cellRead is a read of a cell's bytes in [from, to), which lie in one window.
type cellRead struct {
	cell     string
	from, to int64
}

// failedReads has the reads that met a missing or corrupt pack, until they are known to work. The zero value is ready for concurrent use.
type failedReads struct {
	mu    sync.Mutex
	reads map[cellRead]struct{}
}

func (f *failedReads) add(r cellRead) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.reads == nil {
		f.reads = map[cellRead]struct{}{}
	}
	f.reads[r] = struct{}{}
}

func (f *failedReads) forget(r cellRead) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.reads, r)
}

func (f *failedReads) all() []cellRead {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.SortedFunc(maps.Keys(f.reads), func(a, b cellRead) int {
		return cmp.Or(cmp.Compare(a.cell, b.cell), cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to))
	})
}

// readCell is library.cellBytes. It leaves a read that meets damage to recheckDamage.
// A preview does not: it cannot sleep while it reports damage, and would keep a sibling's place.
func (b *books) readCell(ctx context.Context, r cellRead, pieces []pack.Piece, tail []patch.Patch) ([]byte, error) {
	data, err := b.library.cellBytes(ctx, pieces, tail, r.from, r.to)
	if errors.Is(err, record.ErrDamaged) && !b.Confined {
		b.failed.add(r)
	}
	return data, err
}

// recheckDamage repeats the failed reads, so that damage is reported until it is mended, though no user comes back to it.
// One that still fails is enough for that, and ends the round.
func (b *books) recheckDamage() {
	for _, r := range b.failed.all() {
		if err := b.reread(r); err != nil {
			_ = b.damage.note(b.ctx, err)
			_ = clock.Sleep(b.ctx, b.clock, recheckEvery) // The engine's end also ends the rounds.
			return
		}
		b.failed.forget(r)
	}
}

var errPacksReplaced = errors.New("the packs were replaced during the read")

// reread makes a read of the cell as it is now. It returns nil if the cell has left this node, or no longer has those bytes.
func (b *books) reread(r cellRead) error {
	h := b.table.find(keyspace.HashOf(r.cell))
	if h == nil {
		return nil
	}
	h.mu.Lock()
	c := h.cells[r.cell]
	if c == nil {
		h.mu.Unlock()
		return nil
	}
	layers, tail, size, revision := h.layers, c.tail, c.size, h.record.Revision
	h.mu.Unlock()
	_, err := b.library.cellBytes(context.WithValue(h.tenure, inPassing{}, true), pack.Pieces(layers, r.cell), tail, r.from, min(r.to, size))
	if err != nil && (b.table.find(keyspace.HashOf(r.cell)) != h || h.lease().Revision != revision) {
		return errPacksReplaced
	}
	return err
}
