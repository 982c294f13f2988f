package owner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/governor"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
)

const (
	// overduePause is long enough for the compactor to find a range's turn free.
	overduePause = 2 * tick
	// Before its range's merging is overdue, a large commit is slowed by up to backlogPause, so that it seldom comes to that.
	backlogPause = 1500 * time.Millisecond
)

// largeCommit is a commit that skips the log, where all later ones and the heartbeat would wait behind it.
// It is uploaded as a pack of its own, or several, and its commit point is the swap that adds those to the lease.
//
// Only the swap needs the range's turn. So the range is checkpointed, and takes other large commits, during the
// upload. It may also move or split, which ends the upload with no effect. journal/large-commits.md has the reasons.
type largeCommit struct {
	*txn
	single pack.Single
	// leading has the emptying of the cell, if that is saved with it or not at all.
	leading []patch.Delta
	// written is the size of the blocks so far.
	written int64
}

// IsLarge reports whether a change is too large for the log.
func (t Tuning) IsLarge(change *engine.Change) bool {
	return change.File != nil || t.LoggedBytes > 0 && weight(change.Patch) > t.LoggedBytes
}

// commitLarge returns once the commit is saved or has failed. The transaction's context does
// not end it: a handler that has kept to its time must not fail because its commit is slow to upload.
func (t *txn) commitLarge(change *engine.Change) (engine.Proof, error) {
	b, h := t.books, t.holding
	// Each adds a pack, and no merge will take those away.
	if damage := b.damage.refusal(h); damage != nil && b.backlog(h) >= 1 && !engine.IsRepair(t.ctx) {
		return nil, fmt.Errorf("%w: %s", engine.ErrOverloaded, damage.Error())
	}
	share := largeShare{h, weight(change.Patch)}
	if !b.large.add(share, b.TailBytes/2, b.table.count() > 1) {
		return nil, engine.ErrOverloaded
	}
	defer b.large.remove(share)
	c, err := t.beginLarge(change)
	if err != nil {
		return nil, err
	}
	added, err := c.upload()
	if err == nil {
		// Safeguard: a check before a large commit.
		err = b.journal.Kept() // The swap cannot tell, if the lease has not changed since the copy was made.
	}
	if err == nil {
		err = c.takeTurn()
	}
	if err != nil {
		return nil, c.abandon(err)
	}
	defer h.endTurn()
	if err := b.checkQuota(c.single.Size-t.info.Bytes, change); err != nil { // Other cells have grown meanwhile.
		return nil, c.abandon(err)
	}
	if err := c.swap(added); err != nil {
		return unknown{err}, nil
	}
	recording := startTask(func() error {
		b.journal.RecordLeases(b.table.revisions)
		return nil
	})
	return largeProof{proof{journal: b.journal, committedAt: b.clock.Wary()}, recording}, nil
}

// beginLarge numbers and stamps the commit, and keeps others from its cell until swap or abandon.
func (t *txn) beginLarge(change *engine.Change) (*largeCommit, error) {
	c := &largeCommit{txn: t}
	if change.File != nil {
		whole := *change
		whole.Patch, whole.Afresh = patch.Patch{Size: change.File.Size()}, false
		c.single.File, change = change.File, &whole
	}
	if err := t.lock(); err != nil {
		return nil, err
	}
	h := t.holding
	defer h.mu.Unlock()
	commits, err := t.books.appendCommits(nil, h, t.cell, change, t.release)
	if err != nil {
		return nil, err
	}
	last := len(commits) - 1
	c.leading, c.single.Delta = commits[:last], commits[last]
	h.uploads.begin(t.info.Name)
	return c, nil
}

// upload saves the packs.
func (c *largeCommit) upload() (added []pack.Layer, _ error) {
	// Safeguard: dividing a commit that is too large for one object.
	for _, part := range c.single.Divide(c.books.MergedBytes) {
		layer, err := c.uploadPart(part)
		if err != nil {
			return nil, err
		}
		added = append(added, layer)
	}
	return added, nil
}

// uploadPart saves one pack, and leaves a copy on the shelf if it can.
func (c *largeCommit) uploadPart(part pack.Single) (pack.Layer, error) {
	library := c.books.library
	ctx, giveUp := context.WithCancelCause(c.holding.tenure)
	defer giveUp(nil)
	added, err := c.write(ctx, part)
	if err != nil {
		return added, err
	}
	err = library.uploadUnlessRefused(ctx, added.Pack, orGiveUp{part.Remake(added, library.fetchCopied), giveUp}, &c.holding.waits)
	if errors.Is(err, bucket.ErrRefused) {
		c.books.Log.Warn("the store refuses a large commit", "range", c.holding.span, "error", err)
		err = engine.ErrOverloaded // The client may try again, as it would if its write had waited in the log.
	}
	return added, err
}

// write learns the pack's size and sum, and names it.
func (c *largeCommit) write(ctx context.Context, part pack.Single) (pack.Layer, error) {
	h, library := c.holding, c.books.library
	// Of a file that is larger than the disk, the disk keeps only the start.
	room := library.shelf.Capacity() / 2
	draft := &packDraft{ctx: ctx, keep: func(_ string, b pack.Block) pack.SliceSet {
		if c.written += int64(b.Length); c.written > room && (h.isPartial() || !library.shelf.Fits(pack.BlockSize)) {
			return 0
		}
		return pack.AllSlices
	}}
	return draft.make(library.shelf, func(to io.Writer) (added pack.Layer, err error) {
		if added, err = part.Write(to, h.lease()); err == nil {
			added.Pack = h.nameUpload(c.info.Name, added.Pack)
		}
		return added, err
	})
}

// takeTurn gets the range's turn, once the cell's earlier commits are saved. Each large commit
// adds a pack, so a stream of them slows down as their merging falls behind, and waits for it once it is overdue.
func (c *largeCommit) takeTurn() error {
	b, h := c.books, c.holding
	h.mu.Lock()
	savedBy := c.cell.savedBy
	h.mu.Unlock()
	// Safeguard: a large commit waits for its cell's earlier ones.
	if err := b.journal.Saved(h.tenure, savedBy); err != nil {
		return err
	}
	backlog := b.backlog(h)
	pause, overdue := time.Duration(backlog*float64(backlogPause)), backlog >= 1
	// Safeguard: large commits wait for an overdue compaction.
	if overdue {
		_ = clock.Sleep(h.tenure, b.clock, overduePause) // The wait for the turn sees the end too.
	} else if 0 < pause && pause < backlogPause {
		_ = clock.Sleep(h.tenure, b.clock, pause)
	}
	if !h.takeTurn(h.tenure, forLargeCommit) {
		return context.Cause(h.tenure)
	}
	return nil
}

// swap adds the packs to the lease. The log is applied after all packs, so if the cell has commits there, the same swap
// checkpoints the range. So it does if a checkpoint is due, since a stream of large commits leaves the turn to no other.
// It also does if the range has shrunk, or else each large commit would call for a merge that frees nothing.
// The caller has the turn. After an error the engine has stopped, and the swap may yet land.
func (c *largeCommit) swap(added []pack.Layer) error {
	b, h := c.books, c.holding
	firstUnsaved, _ := b.journal.Progress()
	h.mu.Lock()
	current, logged, saved := h.record, len(c.cell.tail) > 0, below(h.tail, firstUnsaved)
	// Safeguard: a large commit makes the checkpoint that it has kept out.
	// Safeguard: packing a deletion before the merge that it calls for.
	due := len(saved) > 0 && (h.checkpointDue || pack.Shrunk(current.Value, h.liveBytes))
	h.mu.Unlock()
	next, layers := current.Value, added
	// Safeguard: packing a cell's commits before a large one.
	if logged || due || len(c.leading) > 0 {
		earlier, err := b.savePack(h, current, append(deltasOf(saved), c.leading...))
		if err != nil {
			return err
		}
		next, layers = next.Checkpoint(earlier.Pack, firstUnsaved), append([]pack.Layer{earlier}, added...)
	} else {
		saved = nil
	}
	for _, layer := range added {
		// Safeguard: a large commit that leaves other cells' commits in the log.
		next = next.Checkpoint(layer.Pack, next.LogFrom)
	}
	current, err := h.amend(b.life, current, next)
	if err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	b.packed(h, saved, current, layers...)
	h.uploads.end(c.info.Name)
	h.rest.floodUntil = b.clock.Now() + governor.FloodLasts
	if len(c.leading) > 0 {
		b.table.snapshots.outdate(c.info.Name)
	}
	// Safeguard: a snapshot keeps what a large commit overwrites.
	b.preserve(c.cell, c.single.Patch, false)
	b.storedBytes.Add(h.advance(c.cell, c.single.Delta))
	// Safeguard: dropping the cached blocks that a large commit changes.
	b.cache.dropChanged(c.cell, c.single.Patch)
	return nil
}

// abandon ends a commit whose swap has not been sent, and returns the error for its transaction.
func (c *largeCommit) abandon(cause error) error {
	h := c.holding
	h.mu.Lock()
	unwanted := h.uploads.abandon(c.info.Name)
	h.mu.Unlock()
	for _, p := range unwanted {
		c.books.library.shelf.Drop(p)
	}
	if h.tenure.Err() != nil {
		return c.books.table.movedError()
	}
	return cause
}

// largeCommits bounds the memory of those that are under way.
type largeCommits struct {
	// bytes is the sum of weights.
	bytes atomic.Int64

	mu     sync.Mutex
	shares []largeShare
}

type largeShare struct {
	of     *holding
	weight int64
}

// add reports whether there is room for one more. The largest takes none, so a commit of any size can be made, and leaves as much room
// for others as they had. If the room is shared, a range's earlier ones must leave as much as they take: the store may be failing them for minutes.
func (l *largeCommits) add(next largeShare, room int64, shared bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	var own, ownLargest int64
	largest := next.weight
	for _, s := range l.shares {
		largest = max(largest, s.weight)
		if shared && s.of == next.of {
			own, ownLargest = own+s.weight, max(ownLargest, s.weight)
		}
	}
	if left := room - (l.bytes.Load() + next.weight - largest); left < own-ownLargest {
		return false
	}
	l.shares = append(l.shares, next)
	l.bytes.Add(next.weight)
	return true
}

func (l *largeCommits) remove(ended largeShare) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.Index(l.shares, ended)
	l.shares = slices.Delete(l.shares, i, i+1)
	l.bytes.Add(-ended.weight)
}

// orGiveUp ends an upload whose source has failed, which would otherwise be retried for ever.
type orGiveUp struct {
	io.ReaderAt
	giveUp context.CancelCauseFunc
}

func (o orGiveUp) ReadAt(p []byte, offset int64) (int, error) {
	n, err := o.ReaderAt.ReadAt(p, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		o.giveUp(err)
	}
	return n, err
}

// largeProof also waits until the node's record has the lease's revision. Nothing else would show an earlier copy of the lease to lack the commit.
type largeProof struct {
	proof
	recording *task
}

func (p largeProof) Wait(ctx context.Context) error {
	if err := p.recording.wait(ctx); err != nil {
		return err
	}
	return p.proof.Wait(ctx)
}

func (p largeProof) WaitForApp(ctx context.Context) error { return p.Wait(ctx) }

// unknown is the proof of a commit that may or may not have taken effect.
type unknown struct{ err error }

func (u unknown) Wait(context.Context) error       { return u.err }
func (u unknown) WaitForApp(context.Context) error { return u.err }
