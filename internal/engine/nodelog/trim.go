package nodelog

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/record"
)

// Needed is all that leases need of a log.
type Needed struct {
	// From is a saved slot. All slots from it on are needed.
	From uint64
	// Commits has, in order for each cell, those of earlier slots that are in no pack.
	Commits []Logged
	// Leases has the revisions that need no more than this.
	Leases Revisions
	// Exactly asks that the store be left with no other commit of those slots.
	Exactly bool
	// Borrowed, which is only for an exact trim, has the first of the carried commits. Commits leaves those out.
	Borrowed []Loan
}

// TrimDue reports whether the log has grown enough since its last trim: by so many of its own slots,
// or for so long in lanes, which keep a slot until all of its nodes have passed it. After a burst it is due sooner.
func (w *Writer) TrimDue(slots uint64, inLanes time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	holdsBack := func(r *ride) bool { return r.sent > w.recorded || r.ctx.Err() != nil }
	now := w.store.Clock.Now()
	return uint64(len(w.own)) > slots || now-w.recordedAt >= inLanes && slices.ContainsFunc(w.rides, holdsBack) || w.allowance.worthRenewing(now, inLanes)
}

// CrowdsLanes reports whether the node holds so much of its relays' memory that it should trim before TrimDue. So it stays in
// its lanes at up to 8 MiB a second. A node that writes more has spent its allowance by then, and gains nothing by a trim.
func (w *Writer) CrowdsLanes() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.allowance.carried > fairBytes && !w.allowance.spent() && w.store.Clock.Now()-w.recordedAt >= leastBetweenTrims
}

// Trim moves the needed commits to a tail object, and deletes the slots before those needed.
// It must not run twice at once, nor with Close or Sweep.
func (w *Writer) Trim(ctx context.Context, needed Needed) error {
	mark := needed.From
	if mark < w.trimmed || mark == w.trimmed && !needed.Exactly {
		return nil
	}
	old := w.chain
	next, added := old.extend(bySlot(needed.Commits), w.trimmed, needed.Exactly)
	if needed.Exactly {
		next.borrowed = needed.Borrowed
	}
	// Safeguard: deleting tail objects after the record drops them.
	err := w.saveAges(ctx)
	if err == nil && len(added) > 0 {
		// Safeguard: saving a tail object before the record names it.
		err = saveTail(ctx, w.store, w.node, old.To, added)
	}
	var before, after State
	if err == nil {
		// The mark moves first, so that a fencer never takes a deleted slot for the log's end.
		// Safeguard: a number that outlasts a trim.
		// Safeguard: naming tail objects in the record.
		// Safeguard: the trim mark.
		trim := withLeases(needed.Leases, func(s *State) { s.Trim, s.Tails = mark, next.Tails })
		before, after, err = w.dropTails(ctx, next.borrowed, trim)
	}
	if err != nil {
		w.stop(err) // The upload may yet land, so its number cannot be used again.
		return err
	}
	w.trimmed, w.chain = mark, next
	err = deleteUnnamed(ctx, w.store, w.node, after, w.takeOwn(mark), before.tailKeys(w.node))
	w.littered = w.littered || err != nil
	return err
}

// dropTails is advance for a change that replaces the record's tail objects. It returns the record as it was, and as it is.
func (w *Writer) dropTails(ctx context.Context, borrowed []Loan, change func(*State)) (before, after State, _ error) {
	err := w.advance(ctx, func(s *State) {
		before = *s
		change(s)
		// Safeguard: naming loans in the record.
		s.Borrowed = borrowed
		after = *s
	})
	return before, after, err
}

// bySlot keeps the order within a slot. It sorts places, since a stable sort would move each commit many times.
func bySlot(commits []Logged) []Logged {
	places := make([]int, len(commits))
	for i := range places {
		places[i] = i
	}
	slices.SortFunc(places, func(a, b int) int { return cmp.Or(cmp.Compare(commits[a].Slot, commits[b].Slot), a-b) })
	sorted := make([]Logged, len(commits))
	for i, place := range places {
		sorted[i] = commits[place]
	}
	return sorted
}

// Sweep deletes what landed in the store after Trim had deleted it. It must not run with Trim or Close.
func (w *Writer) Sweep(ctx context.Context) error {
	if !w.takeTurn(ctx) {
		return context.Cause(ctx)
	}
	state := w.state.Value
	w.endTurn()
	return deleteFound(ctx, w.store, w.node, state, nil, func(slot listedSlot) bool { return slot.number >= w.trimmed }, w.chain.From)
}

// deleteLog deletes all of a log whose record says that it is empty, but for some slots and what is lent. The record was as before until then.
func deleteLog(ctx context.Context, s record.Store, node string, before, empty State, keep func(listedSlot) bool) error {
	// Safeguard: deleting a dead node's tail objects.
	return deleteFound(ctx, s, node, empty, before.Borrowed, keep, math.MaxUint64)
}

// deleteFound deletes, in one request, the node's slots that are not to be kept, and those of its tail objects below a number
// and of its former loans that are unnamed. Those that landed late are included.
func deleteFound(ctx context.Context, s record.Store, node string, state State, loans []Loan, keep func(listedSlot) bool, firstTail uint64) error {
	var tails []string
	var listing errgroup.Group
	listing.Go(func() (err error) {
		tails, err = listTails(ctx, s, node, firstTail)
		return err
	})
	slots, err := ownSlots(node).list(ctx, s, 0)
	if err = errors.Join(err, listing.Wait()); err != nil {
		return err
	}
	// Safeguard: deleting a dead node's loans.
	return deleteUnnamed(ctx, s, node, state, ownSlots(node).keysBut(slots, keep), append(tails, loanKeys(loans)...))
}
