package owner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/lease"
)

// This file has the heir's side of a will.

// Estate is what a giver is about to will to its heir.
type Estate struct {
	Burdens []Burden `json:"burdens"`
	// Loans has the tail objects that the heir may name, so that it need not save their commits again.
	Loans []nodelog.Loan `json:"loans,omitempty"`
	// ExactIn is how soon those are due to be replaced by one that has nothing which is in packs.
	ExactIn time.Duration `json:"exactIn,omitempty"`
}

// Burden is what an heir takes on for a range that is to be willed to it.
type Burden struct {
	Tail
	// Lent is how many of the tail's first commits are in the loans.
	Lent int `json:"lent,omitempty"`
	// SweepIn, unless zero, is how soon the range's packs are due to be listed.
	SweepIn time.Duration `json:"sweepIn,omitempty"`
}

// carry is Peer.Carry.
func (r *heir) carry(ctx context.Context, estate Estate) error {
	if !r.table.mayCarry() {
		return errors.New("a node that has made a will carries no tail")
	}
	for _, b := range estate.Burdens {
		h := r.table.find(b.Range.First())
		if h == nil || h.span != b.Range {
			return fmt.Errorf("%s does not serve range %s", r.Node.Name, b.Range)
		}
		// A range that cannot be loaded cannot pack, split or repair a tail.
		if err := r.books.load(ctx, h); err != nil {
			return err
		}
		if !h.beginCarrying(b) {
			return fmt.Errorf("the lease of range %s has moved", b.Range)
		}
	}
	return startTask(func() error { return r.checkpointer.saveCarried(estate) }).wait(ctx)
}

// beginCarrying has each trim keep an inherited tail from now on. It reports false if h has no such tail.
func (h *holding) beginCarrying(b Burden) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.state != inheriting || tailOf(h.legacy.stored.Value) != b.Tail {
		return false
	}
	h.legacy.carried, h.legacy.sweepIn = true, b.SweepIn
	return true
}

// saveCarried returns once the record names tail objects with all that the holdings carry.
func (c *checkpointer) saveCarried(estate Estate) error {
	if err := c.journal.PassCarriedSlot(c.ctx); err != nil {
		return err
	}
	if err := c.trimming.Acquire(c.ctx, 1); err != nil {
		return context.Cause(c.ctx)
	}
	defer c.trimming.Release(1)
	needed := c.needed()
	if needed.From <= lease.CarriedSlot {
		return errors.New("a mark keeps the log from being trimmed")
	}
	// Any other trim takes the commits of earlier slots to be in tail objects already.
	// Safeguard: carrying in a fresh tail object.
	needed.Exactly = true
	// A repeated call may offer objects that were deleted once this node had dropped them.
	// Safeguard: borrowing once at most.
	if !c.borrowsNoMore && len(estate.Loans) > 0 {
		needed.Commits, needed.Borrowed = estate.notLent(needed.Commits), estate.Loans
		// Safeguard: a sweep that rollouts do not put off.
		c.sweepAt.Store(min(c.sweepAt.Load(), int64(c.clock.Now()+estate.ExactIn)))
	}
	c.borrowsNoMore = true
	return c.journal.Trim(c.ctx, needed)
}

// notLent removes from an heir's unpacked commits those that are in the loans.
func (e Estate) notLent(commits []nodelog.Logged) []nodelog.Logged {
	left := map[Tail]int{}
	for _, b := range e.Burdens {
		left[Tail{b.Range, b.Epoch + 1, lease.CarriedSlot}] = b.Lent
	}
	return slices.DeleteFunc(commits, func(c nodelog.Logged) bool {
		carried := Tail{c.Range, c.Epoch, c.Slot}
		// Safeguard: carrying what the loans lack.
		if left[carried] == 0 {
			return false
		}
		left[carried]--
		return true
	})
}

// unpacked returns the commits that a trim must keep for h. The caller has mu.
func (h *holding) unpacked() []logged {
	if h.legacy == nil || !h.legacy.carried {
		return h.tail
	}
	tail := make([]logged, 0, len(h.legacy.commits)+len(h.tail))
	for _, d := range h.legacy.commits {
		tail = append(tail, logged{d, lease.CarriedSlot})
	}
	// Safeguard: a carried tail that outlasts a trim.
	return append(tail, h.tail...)
}

// keepCarried makes the inherited commits h's own, unless the lease that now names this node has them in a pack. The caller has the turn.
func (b *books) keepCarried(h *holding, granted lease.Record) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	l := h.legacy
	// A giver of protocol 6 leaves the position at the first slot beside its pack, but has nothing carried.
	// Safeguard: shedding only what the position has passed.
	if !l.carried || granted.Value.LogFrom > lease.CarriedSlot {
		return false
	}
	if granted.Revision > l.stored.Revision {
		h.record = granted
	} else { // Whoever resolved it may have read the lease before the giver's last swap.
		h.record.Value.Wills = l.stored.Value.Wills + 1
	}
	// No swap has taken the lease past what the giver was uploading, so sweeps still spare that.
	// Safeguard: erasing the uploads of a giver that made a will.
	h.uploads.abandoned = max(h.uploads.abandoned, l.stored.Revision+1)
	if l.sweepIn > 0 {
		h.sweepAt = b.clock.Now() + l.sweepIn
	}
	h.tail, h.tailBytes, h.legacy = h.unpacked(), h.tailBytes+l.bytes, nil
	b.tailBytes.Add(l.bytes)
	// Otherwise rollouts that came sooner than checkpoints would keep a tail out of packs, and so from expiring, for ever.
	if len(h.tail) > 0 && b.Calendar.Now().Sub(time.Unix(h.tail[0].At, 0)).Abs() >= b.PackAge {
		b.overdue.Store(true)
	}
	h.become(serving)
	return true
}

// heardOfWill looks for the will of a giver that has not told of one, and passes it on to an inherited holding.
func (s *settler) heardOfWill(ctx context.Context, h *holding, l *legacy) bool {
	h.mu.Lock()
	carried := l.carried
	h.mu.Unlock()
	if !carried {
		return false
	}
	will, err := lease.ReadWill(ctx, s.Store, l.stored.Value.Holder.Name)
	if err != nil || !will.Ends(l.stored.Value) {
		return false
	}
	resolved, err := will.Apply(l.stored)
	if err == nil {
		s.books.table.caughtUp(resolved)
	}
	return err == nil
}
