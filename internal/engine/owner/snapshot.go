package owner

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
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
		if number := at / pack.BlockSize; s.window == nil || s.windowNumber != number {
			block, err := s.block(number)
			if err != nil {
				return read, err
			}
			s.window, s.windowNumber = block, number
		}
		read += copy(p[read:], s.window[at%pack.BlockSize:])
	}
	return read, nil
}

// lockHolding takes the mu of the holding that has the cell now, if the snapshot may go on.
func (s *cellSnapshot) lockHolding() error {
	for s.alive.Err() == nil {
		h := s.holding
		h.mu.Lock()
		if !h.closed {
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

func (s *cellSnapshot) block(number int64) ([]byte, error) {
	ctx, all := s.ctx, &s.books.table.snapshots
	if s.window != nil {
		ctx = context.WithValue(ctx, goingOn{}, true)
	}
	for {
		if err := s.lockHolding(); err != nil {
			return nil, err
		}
		block, changed := all.find(s, number)
		if !changed {
			block = s.books.cache.get(s.cell, number)
		}
		s.holding.mu.Unlock()
		switch {
		case block != nil:
			return block, nil
		case changed:
			return s.rebuild(ctx, number)
		}
		// All the reads of a busy cell lack the same blocks after a move.
		loaded, first := all.beginLoad(s.cell, number)
		if first {
			defer all.endLoad(s.cell, number)
			return s.load(ctx, number)
		}
		select {
		case <-loaded:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// load reads a block from the cell's present packs and tail, and puts it in the cache unless a commit changes it meanwhile.
func (s *cellSnapshot) load(ctx context.Context, number int64) ([]byte, error) {
	b := s.books
	var block []byte
	var failure error
	var tried *holding
	var revision uint64
	for {
		if err := s.lockHolding(); err != nil {
			return nil, err
		}
		h := s.holding
		_, changed := b.table.snapshots.find(s, number)
		// Safeguard: a snapshot caches no block that has changed.
		if block != nil && !changed {
			b.cache.put(s.cell, number, block)
		}
		samePacks := h == tried && h.record.Revision == revision
		layers, tail, size := h.layers, s.cell.tail, s.cell.size
		tried, revision = h, h.record.Revision
		h.mu.Unlock()
		switch {
		case block != nil:
			return block, nil
		case failure != nil && (samePacks || ctx.Err() != nil):
			return nil, b.confirm(ctx, failure)
		case changed:
			return s.rebuild(ctx, number)
		}
		block, failure = b.library.window(ctx, pack.Pieces(layers, s.info.Name), tail, size, number)
	}
}

// rebuild reads a block from the packs and the tail that the cell had when the snapshot began. Only a neighbour's purge deletes those so soon.
func (s *cellSnapshot) rebuild(ctx context.Context, number int64) ([]byte, error) {
	block, err := s.books.library.window(ctx, pack.Pieces(s.layers, s.info.Name), s.tail, s.info.Bytes, number)
	if errors.Is(err, record.ErrDamaged) { // If the cell is damaged, the next snapshot finds that.
		return nil, engine.ErrOutdated
	}
	if err == nil {
		s.books.table.snapshots.keep([]*cellSnapshot{s}, number, block, s.books.keptBudget())
	}
	return block, err
}
