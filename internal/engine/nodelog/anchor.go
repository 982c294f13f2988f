package nodelog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
)

// AnchorTime is how long after a store has lost a node's log a batch may be sent and still count as saved. An append cannot
// tell: it creates its slot in an empty store as in any other. On an unguarded store a lookout tells at once.
const AnchorTime = 5 * time.Second

// anchoredReads is how long after a check began a read lease may last, however slow the store is.
const anchoredReads = AnchorTime + RoomyLease

// LastAnswer is how long after a node's record has been deleted the node may answer a new request.
const LastAnswer = anchoredReads + 3*Margin

const (
	// Checks begin at most anchorEvery apart. On a slow store they overlap, up to mostChecks.
	anchorEvery = AnchorTime / 2
	mostChecks  = 3
)

// AnchorLasts is how long after a check began an append may be acknowledged. On a slow store that allows for the trips of both.
func AnchorLasts(s record.Store) time.Duration { return AnchorTime + max(2*s.Latency()-Heartbeat, 0) }

// anchor is a moment at which the store is known to have had the log.
type anchor struct {
	at time.Duration
	// next was the number after that of the last of the node's own slots that was saved.
	next uint64
}

// keepAnchored checks the store often enough that, while it is well, no append waits for a check.
func (w *Writer) keepAnchored() {
	// After an outage that check may hang for a while yet, so a batch that has landed gets its own.
	go func() {
		for clock.Wait(w.ctx, w.store.Clock, time.Hour, w.unanchored) == nil {
			w.reanchor(w.ctx)
		}
	}()
	clk := w.store.Clock
	var checks errgroup.Group
	checks.SetLimit(mostChecks)
	for pause := Heartbeat; clock.Sleep(w.ctx, clk, pause) == nil; {
		ended := clock.NewBell()
		checks.Go(func() error {
			// On a lane these may be the node's only calls, and so all that tells a very slow store from one that is away.
			// Safeguard: checks that outwait a slow store.
			w.reanchor(bucket.Patiently(w.ctx))
			ended.Ring()
			return nil
		})
		due := clk.Now() + anchorEvery
		_ = clock.Wait(w.ctx, clk, anchorEvery, ended) // The loop's condition sees the error.
		w.mu.Lock()
		if pause = due - clk.Now(); w.ownNext >= w.next { // Otherwise a relay checks its own lane, and tells the node of a fence.
			pause = min(pause, Heartbeat)
		}
		w.mu.Unlock()
	}
}

// reanchor looks for what was saved before the last anchor. Later slots prove nothing,
// as they may have been written after the loss.
func (w *Writer) reanchor(ctx context.Context) {
	w.mu.Lock()
	last, now := w.anchor, anchor{w.store.Clock.Wary(), w.ownNext}
	if last.next <= w.recorded {
		last.next = 0
	}
	w.mu.Unlock()
	if w.lookout.needed {
		ctx = bucket.Checking(ctx)
	}
	if err := checkKept(bucket.First(ctx), w.store, w.node, last.next); err != nil {
		w.fail(err)
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if now.at > w.anchor.at {
		w.anchor = now
	}
	w.release()
}

// anchored reports whether the store is known to have had the log lately. The caller holds mu.
func (w *Writer) anchored() bool { return w.store.Clock.Wary()-w.anchor.at < AnchorLasts(w.store) }

// Checking returns the number after that of the slot that a check must find before a batch counts as saved, or zero if no batch waits for that.
func (w *Writer) Checking() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queue) == 0 || !w.queue[0].landed {
		return 0
	}
	return w.anchor.next
}

// checkKept fails if the node is being fenced, or the store has lost its record or the slot before
// next. It passes over corrupt objects: a node that lives on may yet put their commits in packs.
func checkKept(ctx context.Context, s record.Store, node string, next uint64) error {
	var slot errgroup.Group
	if next > 0 {
		slot.Go(func() error { return touch(ctx, s, SlotKey(node, next-1)) })
	}
	state, err := record.Read[State](ctx, s, StateKey(node))
	slotErr := slot.Wait()
	if errors.Is(slotErr, bucket.ErrNotFound) { // The record changes before any slot is rightly deleted.
		state, err = record.Read[State](ctx, s, StateKey(node))
	}
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return fmt.Errorf("%w: %w", bucket.ErrBehind, ErrNoLog)
	// Safeguard: stopping on a record that is not open.
	case err == nil && state.Value.Phase != Open:
		return engine.ErrFenced
	case errors.Is(slotErr, bucket.ErrNotFound) && state.Value.Phase == Open && state.Value.Trim < next:
		return fmt.Errorf("%w: %w: %s is missing", bucket.ErrBehind, record.ErrDamaged, SlotKey(node, next-1))
	}
	return context.Cause(ctx)
}
