package nodelog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
)

// Close ends and deletes the log of a node that holds no lease and will take none. From the given revisions on, its former leases do not name it.
func (w *Writer) Close(ctx context.Context, moved Revisions) error {
	w.quit(engine.ErrRetired)
	w.mu.Lock()
	next, mayLandLate := w.next, slices.ContainsFunc(w.queue, func(b *batch) bool { return b.leaveOwn != nil })
	w.mu.Unlock()
	// Safeguard: a will that outlasts its log.
	empty := func(s *State) { s.Phase, s.Trim, s.Tails, s.End, s.Addr = Sealed, next, Tails{}, next, "" }
	before, after, err := w.dropTails(ctx, nil, withLeases(moved, empty))
	if err != nil {
		return err
	}
	if w.littered || mayLandLate {
		return deleteLog(ctx, w.store, w.node, before, after, func(listedSlot) bool { return false })
	}
	// What landed after it had been deleted is rare, and left to the janitor.
	return deleteUnnamed(ctx, w.store, w.node, after, w.takeOwn(math.MaxUint64), before.tailKeys(w.node))
}

// Renumber returns once every fencer is sure to find that the node has reached a release.
// After an error the record may or may not say so, and the node is stopping.
func (w *Writer) Renumber(release int) error {
	err := w.advance(w.ctx, func(s *State) { s.Release = max(s.Release, release) })
	if err != nil {
		w.fail(err)
	}
	return err
}

// advance swaps the node's record for a changed copy, so that no change undoes another.
func (w *Writer) advance(ctx context.Context, change func(*State)) error {
	if !w.takeTurn(ctx) {
		return context.Cause(ctx)
	}
	defer w.endTurn()
	next := w.state.Value
	change(&next)
	if next.Lanes = w.lanesInUse(next); next.Phase != Open {
		next.Lanes = nil
	}
	return w.swap(ctx, next)
}

func (w *Writer) takeTurn(ctx context.Context) bool {
	select {
	case w.turn <- struct{}{}:
		if ctx.Err() == nil {
			return true
		}
		w.endTurn()
	case <-ctx.Done():
	}
	return false
}

func (w *Writer) endTurn() { <-w.turn }

// swap replaces the node's record. The caller has the turn.
func (w *Writer) swap(ctx context.Context, next State) error {
	next.LeaseMillis, next.Saved = w.proposeLease().Milliseconds(), w.takeSaved()
	state, err := record.Swap(ctx, w.store, StateKey(w.node), w.state, next)
	if errors.Is(err, record.ErrLost) {
		return fmt.Errorf("%w: %w", bucket.ErrBehind, err)
	}
	if errors.Is(err, record.ErrConflict) {
		// Safeguard: fencing stops trimming.
		return engine.ErrFenced
	}
	w.state = state
	w.lookout.swapped(state.Revision)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		w.lease, w.borrows = next.ReadLease(), len(next.Borrowed) > 0
	}
	if trim := state.Value.Trim; trim > w.recorded {
		w.recorded, w.recordedAt = trim, w.store.Clock.Now()
		w.allowance.renew()
	}
	return err
}
