package owner

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/engine"
)

// This file has what a node does when it is written faster than the store takes it. It stalls some commits: they wait before they are logged.
//
//   - A heavy commit waits until the log has caught up somewhat. In the log it would wait as long, and so
//     would everything after it: other cells' commits, the heartbeat, and the mark of a handoff.
//   - It also waits for a checkpoint while the tails are half full. The other half is for small commits, which would otherwise be refused.
//   - Any commit to a range that is being handed off waits for the handoff, and then goes to the next holder. A handoff
//     does most of its work while its ranges still take writes, and would never catch up with them.
//
// Stalled commits are in memory, so beyond roomToStall they are refused. A large commit is never stalled, since it skips the log.

const (
	// stallLag is several times what a large append takes.
	stallLag = 500 * time.Millisecond
	// heavyCommit is several times what a write of a few rows changes.
	heavyCommit = 64 << 10
)

// fallenBehind reports whether the node is written more than it can save or pack. A store that is only slow to answer leaves few bytes waiting.
func (b *books) fallenBehind() bool {
	waiting := b.tailBytes.Load() + b.stalledBytes.Load()
	_, lag := b.journal.Progress()
	return waiting > b.TailBytes/4*3 || lag >= stallLag && waiting > b.CheckpointBytes/2
}

// tailsHalfFull reports whether heavy commits must wait for a checkpoint.
func (b *books) tailsHalfFull() bool { return b.tailBytes.Load() > b.TailBytes/2 }

// roomBesideStuck reports whether h may use the half of what the stuck ranges leave, since no checkpoint will free their part. The caller has h.mu.
func (b *books) roomBesideStuck(h *holding) bool {
	return !h.stuck() && b.tailBytes.Load() <= (b.TailBytes+b.stuckBytes.Load())/2
}

// freeTail accounts for commits that have left the tails, and wakes those that are stalled for that.
func (b *books) freeTail(bytes int64) {
	b.tailBytes.Add(-bytes)
	next := make(chan struct{})
	close(*b.tailFreed.Swap(&next))
}

// roomToStall is how many bytes of commits may be stalled. It is all that the tails would have taken, so that stalling refuses no
// write that logging would not. It is never under half of TailBytes, since a handoff stalls writes when the tails are nearly full.
// A stuck range gets half of that, unless it is being handed off. The caller has h.mu.
func (b *books) roomToStall(h *holding) int64 {
	room := max(b.TailBytes-b.tailBytes.Load(), b.TailBytes/2)
	if h.stuck() && h.rest.handoffs == 0 {
		return room / 2
	}
	return room
}

// stall makes writes wait until the handoffs that are under way have ended. There must be one.
func (r *rest) stall() {
	if r.stalled == nil {
		r.stalled = make(chan struct{})
	}
}

// endHandoff lets stalled writes go on, if it was the last.
func (r *rest) endHandoff() {
	r.handoffs--
	if r.handoffs == 0 && r.stalled != nil {
		close(r.stalled)
		r.stalled = nil
	}
}

// lockToWrite is lock for a commit of some weight, which it first stalls if it must.
func (t *txn) lockToWrite(bytes int64) error {
	for waited := false; ; waited = true {
		if err := t.lock(); err != nil {
			return err
		}
		wait := t.stall(bytes, waited)
		if wait == nil {
			return nil
		}
		room := t.books.roomToStall(t.holding)
		t.holding.mu.Unlock()
		err := engine.ErrOverloaded
		if others := t.books.stalledBytes.Add(bytes) - bytes; others <= room {
			err = wait()
		}
		t.books.stalledBytes.Add(-bytes)
		if err != nil {
			return err
		}
	}
}

// stall returns the wait for a commit of some weight, or nil if it may go ahead. The caller has the holding's mu.
func (t *txn) stall(bytes int64, waited bool) (wait func() error) {
	h, b := t.holding, t.books
	if h.rest.handoffs > 0 && b.fallenBehind() {
		h.rest.stall()
	}
	// Safeguard: stalling the writes that a handoff would chase.
	if ended := h.rest.stalled; ended != nil {
		return func() error { return t.await(ended) }
	}
	if bytes < heavyCommit {
		return nil
	}
	freed := *b.tailFreed.Load() // It comes first, so that no checkpoint is missed.
	// Safeguard: leaving half of the tails to small commits.
	if b.tailsHalfFull() && !b.roomBesideStuck(h) {
		return func() error {
			b.filled.Ring()
			return t.await(freed)
		}
	}
	next, lag := b.journal.Progress()
	if !b.journal.Backlogged() || lag < stallLag && (!waited || b.claimResumption(next)) {
		return nil
	}
	return func() error { return b.journal.Saved(t.ctx, next+1) }
}

// await waits for a channel to be closed, while the transaction can still commit.
func (t *txn) await(closed <-chan struct{}) error {
	select {
	case <-closed:
		return nil
	case <-t.holding.tenure.Done():
		if _, stays := t.FollowSplit(); stays {
			return nil
		}
		return t.books.table.movedError()
	case <-t.ctx.Done():
		return context.Cause(t.ctx)
	}
}

// claimResumption lets one stalled commit into a backlog for each slot that is saved, and reports whether that is the caller's. If all went
// at once, the log would be as far behind as before. If none did, new commits could keep up the backlog and overtake them for ever.
func (b *books) claimResumption(next uint64) bool { return b.resumedAt.Swap(next) != next }
