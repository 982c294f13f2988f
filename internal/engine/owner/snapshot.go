package owner

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/governor"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

var errSnapshotWrites = errors.New("a snapshot cannot commit a change")

// cellSnapshot is an engine.Snapshot. It takes each block from the first of these that applies:
//
//   - the cache that the writer uses, if no commit has changed the block since the snapshot began;
//   - what [books.preserve] kept for it when the first such commit was made;
//   - the packs and the tail that the cell had when it began.
//
// No block that it has been given ever changes, so it copies from them without a lock.
type cellSnapshot struct {
	*txn
	// alive is the Context.
	alive context.Context
	end   context.CancelCauseFunc
	// since is when it began, on the node's clock.
	since  time.Duration
	proof  commitProof
	layers []pack.Layer
	tail   []patch.Patch

	// The mu of [snapshots] guards the rest.

	// changed has the blocks that later commits have changed. One is nil if it was not kept.
	changed map[int64]*keptBlock
	// cut is the number of the first block that a later commit has cut or resized. Those from there on count as changed too.
	cut int64
	// unwatch is nil once the snapshot is closed.
	unwatch func() bool
}

// Snapshot implements engine.Engine.
func (e *Engine) Snapshot(ctx context.Context, name string) (engine.Snapshot, error) {
	for {
		began, err := e.Begin(ctx, name)
		if err != nil {
			return nil, err
		}
		if s, err := began.(*txn).freeze(); !errors.Is(err, errOvertaken) {
			return s, err
		}
	}
}

// freeze makes a snapshot of a transaction that has read nothing, and is that snapshot's commit point.
func (t *txn) freeze() (engine.Snapshot, error) {
	if err := t.lock(); err != nil {
		return nil, err
	}
	b, h := t.books, t.holding
	defer h.mu.Unlock()
	s := &cellSnapshot{txn: t, since: b.clock.Now(), layers: h.layers, tail: slices.Clip(t.cell.tail), cut: blocksOf(t.info.Bytes)}
	// Safeguard: a snapshot's answer waits for the commits that it shows.
	s.proof = commitProof{proof{b.journal, t.cell.savedBy, b.clock.Wary()}, t.cell.neededBy, h.noted}
	s.alive, s.end = context.WithCancelCause(context.Background())
	b.table.snapshots.add(s)
	return s, nil
}

// watch has the end of h's tenure end the snapshot, unless that is a split. The caller has the mu of [snapshots].
func (s *cellSnapshot) watch(h *holding) {
	s.unwatch = context.AfterFunc(h.tenure, func() {
		h.mu.Lock()
		half := h.halfOf(s.info.Name)
		h.mu.Unlock()
		if half == nil {
			s.end(s.books.table.movedError())
			return
		}
		all := &s.books.table.snapshots
		all.mu.Lock()
		defer all.mu.Unlock()
		if s.unwatch != nil {
			s.watch(half)
		}
	})
}

// halfOf returns nil unless the range has been split. The caller has mu.
func (h *holding) halfOf(name string) *holding {
	for _, half := range h.halves {
		if half.span.Contains(keyspace.HashOf(name)) {
			return half
		}
	}
	return nil
}

func (s *cellSnapshot) Context() context.Context { return s.alive }
func (s *cellSnapshot) Close()                   { s.books.table.snapshots.remove(s) }

func (s *cellSnapshot) FollowSplit() (context.Context, bool) { return s.alive, s.alive.Err() == nil }

func (s *cellSnapshot) Image() (engine.Image, bool) {
	image := engine.Image{Info: s.info, Age: s.Age(), Holder: s.books.Node, Tail: s.tail, Pieces: engine.PiecesOf(s.layers, s.info.Name)}
	return image, s.alive.Err() == nil
}

func (s *cellSnapshot) Commit(change *engine.Change) (engine.Proof, error) {
	if change != nil {
		return nil, errSnapshotWrites
	}
	if err := context.Cause(s.alive); err != nil {
		return nil, err
	}
	return s.proof, nil
}

func (s *cellSnapshot) ReadAt(p []byte, offset int64) (read int, _ error) {
	for read < len(p) {
		at := offset + int64(read)
		if at < 0 || at >= s.info.Bytes {
			return read, io.EOF
		}
		if at < s.window.Offset || at >= s.window.End() {
			run, err := s.blocksAround(at, int64(len(p)-read))
			if err != nil {
				return read, err
			}
			s.window = run
		}
		read += copy(p[read:], s.window.Data[at-s.window.Offset:])
	}
	return read, nil
}

// lockHolding takes the mu of the holding that has the cell now, if the snapshot may go on.
func (s *cellSnapshot) lockHolding() error {
	for s.alive.Err() == nil {
		h := s.holding
		h.mu.Lock()
		if !h.closed() {
			return nil
		}
		half := h.halfOf(s.info.Name)
		h.mu.Unlock()
		if half == nil {
			return s.books.table.awaitMove(s.ctx, h)
		}
		s.holding = half
	}
	return context.Cause(s.alive)
}

// blocksAround returns a run of blocks that has the byte at an offset, for a read of some length.
func (s *cellSnapshot) blocksAround(at, length int64) (none patch.Extent, _ error) {
	ctx, all, number := s.ctx, &s.books.table.snapshots, at/pack.SliceSize
	if s.window.Data != nil {
		ctx = governor.Urgent(ctx)
	}
	for {
		if err := s.lockHolding(); err != nil {
			return none, err
		}
		block, changed := all.find(s, number)
		if !changed {
			block = s.books.cache.get(s.cell, at).Data
		}
		s.holding.mu.Unlock()
		switch {
		case block != nil:
			return blockAt(number, block), nil
		case changed:
			return s.rebuild(ctx, at, length)
		}
		// All the reads of a busy cell lack the same blocks after a move.
		loaded, first := all.beginLoad(s.cell, number)
		if first {
			defer all.endLoad(s.cell, number)
			return s.load(ctx, at, length)
		}
		select {
		case <-loaded:
		case <-ctx.Done():
			return none, context.Cause(ctx)
		}
	}
}

// load reads a run of unchanged blocks from the cell's present packs and tail. It puts in the cache those that no commit changes meanwhile.
func (s *cellSnapshot) load(ctx context.Context, at, length int64) (none patch.Extent, _ error) {
	b, all := s.books, &s.books.table.snapshots
	var run patch.Extent
	var failure error
	var tried *holding
	var revision uint64
	for {
		if err := s.lockHolding(); err != nil {
			return none, err
		}
		h := s.holding
		_, changed := all.find(s, at/pack.SliceSize)
		// Safeguard: a snapshot caches no block that has changed.
		if run.Data != nil && !changed {
			from, to := all.unchangedAround(s, at, run.Offset, run.End())
			b.cache.put(s.cell, patch.Clip([]patch.Extent{run}, from, to)[0])
		}
		samePacks := h == tried && h.record.Revision == revision
		layers, tail := h.layers, s.cell.tail
		tried, revision = h, h.record.Revision
		h.mu.Unlock()
		switch {
		case run.Data != nil:
			return run, nil
		case failure != nil && (samePacks || ctx.Err() != nil):
			return none, b.damage.note(ctx, failure)
		case changed:
			return s.rebuild(ctx, at, length)
		}
		pieces := pack.Pieces(layers, s.info.Name)
		from, to := s.ahead.around(pieces, at, length, s.info.Bytes)
		from, to = all.unchangedAround(s, at, from, min(to, s.info.Bytes))
		run.Offset = from
		run.Data, failure = b.library.cellBytes(ctx, pieces, tail, from, to)
	}
}

// rebuild reads a run of blocks from the packs and the tail that the cell had when the snapshot began. Only a neighbour's purge deletes those so soon.
func (s *cellSnapshot) rebuild(ctx context.Context, at, length int64) (none patch.Extent, _ error) {
	pieces, number := pack.Pieces(s.layers, s.info.Name), at/pack.SliceSize
	from, to := s.ahead.around(pieces, at, length, s.info.Bytes)
	data, err := s.books.library.cellBytes(ctx, pieces, s.tail, from, min(to, s.info.Bytes))
	if errors.Is(err, record.ErrDamaged) { // If the cell is damaged, the next snapshot finds that.
		return none, engine.ErrOutdated
	} else if err != nil {
		return none, err
	}
	block := data[number*pack.SliceSize-from:]
	s.books.table.snapshots.keep([]*cellSnapshot{s}, number, slices.Clone(block[:min(len(block), pack.SliceSize)]), s.books.keptBudget())
	return patch.Extent{Offset: from, Data: data}, nil
}
