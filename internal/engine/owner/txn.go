package owner

import (
	"context"
	"errors"
	"io"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/governor"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

var errOvertaken = errors.New("another transaction has committed to the cell")

type txn struct {
	books *books
	ctx   context.Context
	// holding is began, or a half of that.
	began, holding *holding
	// pinned keeps holding from changing.
	pinned  bool
	cell    *cell
	info    cellops.Info
	stamped int64
	release int
	// window has the bytes around those that were read last.
	window patch.Extent
	ahead  lookAhead
}

func (b *books) begin(ctx context.Context, name string) (engine.Txn, error) {
	h := b.table.find(keyspace.HashOf(name))
	if h == nil {
		return nil, b.table.movedError()
	}
	h.requests.Add(1)
	err := b.load(ctx, h)
	h.mu.Lock()
	if h.closed() || h.tenure.Err() != nil {
		h.mu.Unlock()
		return nil, b.table.awaitMove(ctx, h)
	}
	defer h.mu.Unlock()
	if err != nil {
		return nil, err
	}
	c, ok := h.cells[name]
	if !ok {
		c = &cell{name: name}
	}
	return &txn{books: b, ctx: ctx, began: h, holding: h, cell: c, info: c.info(), stamped: c.stamped, release: b.number.get(), ahead: lookAhead{disk: b.library}}, nil
}

func (b *books) holds(ctx context.Context, name string) error {
	h := b.table.find(keyspace.HashOf(name))
	if h == nil {
		return b.table.movedError()
	}
	h.mu.Lock()
	gone, at := h.closed() || h.tenure.Err() != nil, b.clock.Wary()
	h.mu.Unlock()
	if gone {
		return b.table.awaitMove(ctx, h)
	}
	return b.journal.Unfenced(ctx, at)
}

func (t *txn) Info() cellops.Info      { return t.info }
func (t *txn) Stamped() int64          { return credible(t.stamped, t.books.Calendar.Now()) }
func (t *txn) Release() int            { return t.release }
func (t *txn) Tenure() context.Context { return t.began.tenure }
func (t *txn) Age() time.Duration      { return t.books.clock.Now() - t.began.origin }

func (t *txn) Charge(took time.Duration) { t.began.busy.Add(int64(took)) }

func (t *txn) FollowSplit() (context.Context, bool) {
	h := t.began.lockHolderOf(t.info.Name)
	defer h.mu.Unlock()
	return h.tenure, h.tenure.Err() == nil
}

// lockHolderOf takes the mu of the holding that has one of h's cells now, and returns that holding. It is h unless h has been split.
func (h *holding) lockHolderOf(name string) *holding {
	for {
		h.mu.Lock()
		half := h.halfOf(name)
		if half == nil {
			return h
		}
		h.mu.Unlock()
		h = half
	}
}

// lock takes the mu of the holding that has the cell now, if the transaction may go on.
func (t *txn) lock() error {
	h := t.holding.lockHolderOf(t.info.Name)
	if t.pinned && h != t.holding {
		h.mu.Unlock()
		return t.books.table.movedError()
	}
	if t.holding = h; h.closed() {
		h.mu.Unlock()
		return t.books.table.awaitMove(t.ctx, h)
	}
	if t.overtaken() {
		h.mu.Unlock()
		return errOvertaken
	}
	return nil
}

// overtaken needs the holding's mu.
func (t *txn) overtaken() bool {
	if t.cell.commit != t.info.Commit {
		return true
	}
	// An empty cell may not be in the holding, and another transaction may have put its own there.
	if t.info.Bytes > 0 {
		return false
	}
	listed, ok := t.holding.cells[t.info.Name]
	return ok && listed != t.cell
}

func (t *txn) ReadAt(p []byte, offset int64) (int, error) {
	read := 0
	for read < len(p) {
		at := offset + int64(read)
		if at < 0 || at >= t.info.Bytes {
			return read, io.EOF
		}
		if err := t.lockWindow(at, int64(len(p)-read)); err != nil {
			return read, err
		}
		read += copy(p[read:], t.window.Data[at-t.window.Offset:])
		t.holding.mu.Unlock()
	}
	return read, nil
}

// lockWindow is lock that also makes window have the byte at an offset, for a read of some length.
func (t *txn) lockWindow(at, length int64) error {
	if err := t.lock(); err != nil {
		return err
	}
	if t.window.Offset <= at && at < t.window.End() {
		return nil
	}
	b := t.books
	ctx, first := t.ctx, t.window.Data == nil
	if t.window = b.cache.get(t.cell, at); t.window.Data != nil {
		return nil
	}
	if !first {
		ctx = governor.Urgent(ctx)
	}
	for {
		h := t.holding
		layers, tail, revision := h.layers, t.cell.tail, h.record.Revision
		h.mu.Unlock()
		pieces := pack.Pieces(layers, t.info.Name)
		from, to := t.ahead.around(pieces, at, length, t.info.Bytes)
		data, failure := b.library.cellBytes(ctx, pieces, tail, from, min(to, t.info.Bytes))
		if err := t.lock(); err != nil {
			return err
		}
		switch {
		case failure == nil:
			t.window = patch.Extent{Offset: from, Data: data}
			b.cache.put(t.cell, t.window)
			return nil
		case h == t.holding && revision == h.record.Revision || t.ctx.Err() != nil:
			t.holding.mu.Unlock()
			return b.damage.note(t.ctx, failure)
		}
		// Otherwise the packs were replaced during the read.
	}
}

func (t *txn) Commit(change *engine.Change) (engine.Proof, error) {
	lock := t.lock
	if change != nil {
		if err := wellFormed(change); err != nil {
			return nil, err
		}
		change.Repairs = engine.IsRepair(t.ctx)
		// A handler that was paused may have written what it learnt afterwards.
		if err := t.books.Calendar.CatchUp(t.ctx); err != nil {
			return nil, err
		}
		if t.books.IsLarge(change) {
			return t.commitLargeInPlace(change)
		}
		lock = func() error { return t.lockToWrite(weight(change.Patch)) }
	}
	if err := lock(); err != nil {
		return nil, err
	}
	defer t.holding.mu.Unlock()
	b := t.books
	if change != nil {
		if err := b.commit(t.holding, t.cell, change, t.release); err != nil {
			return nil, err
		}
	}
	// Safeguard: answers wait for unsaved commits.
	return commitProof{proof{b.journal, t.cell.savedBy, b.clock.Wary()}, t.cell.neededBy, t.holding.noted}, nil
}

// commitLargeInPlace keeps a large commit to one holding, whose turn it takes. A split ends it with no effect.
func (t *txn) commitLargeInPlace(change *engine.Change) (engine.Proof, error) {
	t.holding = t.holding.lockHolderOf(t.info.Name)
	t.holding.mu.Unlock()
	t.pinned = true
	defer func() { t.pinned = false }()
	return t.commitLarge(change)
}

// wellFormed checks a change's patch. That takes long for a large one, so it needs no lock.
func wellFormed(change *engine.Change) error {
	p := change.Patch
	p.Keep = min(p.Keep, p.Size)
	return p.Check()
}

type proof struct {
	journal     *nodelog.Writer
	savedBy     uint64
	committedAt time.Duration // by clock.Wary
}

func (p proof) Wait(ctx context.Context) error {
	if err := p.journal.Saved(ctx, p.savedBy); err != nil {
		return err
	}
	p.journal.Testify(p.savedBy)
	return p.journal.Unfenced(ctx, p.committedAt)
}

func (p proof) WaitForApp(ctx context.Context) error { return p.Wait(ctx) }

// commitProof is a proof that knows which of its cell's commits are repeatable.
type commitProof struct {
	proof
	neededBy uint64
	// noted is the holding's.
	noted *task
}

// proofOf completes the proof for a read of many of h's cells.
func (h *holding) proofOf(shown proof) commitProof { return commitProof{shown, shown.savedBy, h.noted} }

func (p commitProof) Wait(ctx context.Context) error { return p.waitFor(ctx, p.savedBy) }

func (p commitProof) WaitForApp(ctx context.Context) error { return p.waitFor(ctx, p.neededBy) }

func (p commitProof) waitFor(ctx context.Context, savedBy uint64) error {
	if p.noted != nil && savedBy > 0 {
		if err := p.noted.wait(ctx); err != nil {
			return err
		}
	}
	return proof{p.journal, savedBy, p.committedAt}.Wait(ctx)
}
