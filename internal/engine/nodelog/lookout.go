package nodelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
)

// lookout checks that an unguarded store has not been emptied or put back, which an append cannot tell.
//
// A check begins once a batch has all its commits, and runs beside its append. If it passes, those commits were all made
// before any loss. So no write that comes after a loss is acknowledged, and one that is under way shares the fate of those before it.
type lookout struct {
	store record.Store
	// key is that of the record of the log's writer. node is empty if that is a relay.
	key, node string
	// needed says that the store is unguarded.
	needed bool
	hedge  *hedger

	mu    sync.Mutex
	known sight
}

// sight is what a check expects to find.
type sight struct {
	revision uint64
	// latest is the last slot that landed, which any older copy lacks. But it may itself have landed
	// after a loss. proved is the last one that landed before a check which has passed.
	proved, latest landmark
}

// landmark is a slot that has landed. The zero landmark is none.
type landmark struct {
	// next is the number after that of the node's batch in it. For a relay it is end.
	next uint64
	// lane is empty for one of the node's own slots.
	lane string
	// end is the number after the slot's, or zero if a relay has not told it.
	end uint64
}

// within reports whether the checks of a lane's relay cover all that this one would look for.
func (s sight) within(lane string) bool { return s.proved.lane == lane && s.latest.lane == lane }

// startLog creates the record of a node or a lane, and learns from the store's answer whether its appends need checks.
func startLog[T any](ctx context.Context, s record.Store, key, node string, first T) (state record.Record[T], _ *lookout, _ error) {
	needed, err := bucket.Unguarded(ctx, func(ctx context.Context) (err error) {
		state, err = record.Swap(ctx, s, key, record.Record[T]{}, first)
		return err
	})
	return state, &lookout{store: s, key: key, node: node, needed: needed, hedge: newHedger(leastHedgeDelay), known: sight{revision: state.Revision}}, err
}

func (l *lookout) sight() sight {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.known
}

// swapped notes a revision that the record has reached.
func (l *lookout) swapped(revision uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.known.revision = max(l.known.revision, revision)
}

func (l *lookout) landed(m landmark) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if m.next > l.known.latest.next {
		l.known.latest = m
	}
}

// passed notes that the store was found whole after s was taken.
func (l *lookout) passed(s sight) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.latest.next > l.known.proved.next {
		l.known.proved = s.latest
	}
}

// check fails with bucket.ErrBehind unless the store has all of want. It takes one round trip, and none if it is not needed.
func (l *lookout) check(ctx context.Context, want sight) error {
	if !l.needed {
		return nil
	}
	err := l.hedge.do(bucket.Checking(ctx), l.store, 0, func(ctx context.Context, s record.Store) error {
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return l.findRecord(ctx, s, want.revision) })
		group.Go(func() error { return l.findSlot(ctx, s, want.latest) })
		if want.proved != want.latest {
			// Safeguard: looking for a slot from before the last check.
			group.Go(func() error { return l.findSlot(ctx, s, want.proved) })
		}
		return group.Wait()
	})
	if err == nil {
		l.passed(want)
	}
	return err
}

// findRecord passes over a corrupt record, as checkKept does.
func (l *lookout) findRecord(ctx context.Context, s record.Store, revision uint64) error {
	found, err := record.Read[struct{}](ctx, s, l.key)
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return fmt.Errorf("%w: %s is missing", bucket.ErrBehind, l.key)
	case err == nil && found.Revision < revision:
		return fmt.Errorf("%w: %s went back from revision %d to %d", bucket.ErrBehind, l.key, revision, found.Revision)
	}
	return context.Cause(ctx)
}

// findSlot fails if a slot is missing and no record has passed it. A record changes before any slot is rightly deleted.
func (l *lookout) findSlot(ctx context.Context, s record.Store, m landmark) error {
	if m.end == 0 {
		return nil
	}
	key := SlotKey(l.node, m.end-1)
	if m.lane != "" {
		key = laneSlots(m.lane).key(m.end - 1)
	}
	if err := touch(ctx, s, key); !errors.Is(err, bucket.ErrNotFound) {
		return context.Cause(ctx)
	}
	if m.lane != "" {
		if state, err := record.Read[LaneState](ctx, s, LaneKey(m.lane)); err == nil && state.Value.Trim >= m.end {
			return nil
		}
	}
	if l.node != "" {
		if state, err := record.Read[State](ctx, s, l.key); err == nil && state.Value.Phase != Open {
			return engine.ErrFenced
		} else if err == nil && state.Value.Trim >= m.next {
			return nil
		}
	}
	return cmp.Or(context.Cause(ctx), fmt.Errorf("%w: %w: %s is missing", bucket.ErrBehind, record.ErrDamaged, key))
}

// touch fails with bucket.ErrNotFound if there is no such object, and reads none of it.
func touch(ctx context.Context, s record.Store, key string) error {
	_, err := bucket.Retry(ctx, s.Clock, func(ctx context.Context) (struct{}, error) {
		body, err := s.Bucket.Open(ctx, key, 0, 0)
		if err == nil {
			err = body.Close()
		}
		return struct{}{}, err
	})
	return err
}

// Kept fails if the store was emptied or put back before the call, and the node is then stopping. It is for a commit that skips the log.
func (w *Writer) Kept() error {
	err := w.lookout.check(w.ctx, w.lookout.sight())
	if err != nil {
		w.fail(err)
	}
	return err
}

// checks is how far a node's own checks have come. The writer's mu guards it.
//
// One is under way at a time, and covers every batch that has been sent. No batch leaves meanwhile, so the next one grows instead.
// If batches went on landing, a later check could find those that came after a loss, and miss the ones before it.
type checks struct {
	// The last check that has begun covers the batches below begun, and the last that has passed those below passed.
	begun, passed uint64
}

func (c checks) underWay() bool { return c.begun > c.passed }

// vouches reports whether the check of r's relay covers the node's last slots. r is nil for the node's own slot.
func vouches(r *ride, want sight) bool {
	// Safeguard: a node's own check when it leaves a lane.
	return r != nil && want.within(r.Lane)
}

// costsCheck reports whether sending b on r would begin one. The caller holds mu.
func (w *Writer) costsCheck(b *batch, r *ride) bool {
	return w.lookout.needed && b.number >= w.checks.begun && !vouches(r, w.lookout.sight())
}

// checkBeside holds b back until the node's own check has passed, unless r vouches for it. The caller holds mu.
func (w *Writer) checkBeside(b *batch, r *ride) {
	if !w.lookout.needed || b.needsCheck {
		return
	}
	if want := w.lookout.sight(); vouches(r, want) {
		b.vouched = want
		return
	}
	if b.needsCheck = true; b.number < w.checks.begun {
		return
	}
	covered := w.unsent
	w.checks.begun = covered
	go func() {
		if w.Kept() == nil {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.checks.passed = max(w.checks.passed, covered)
			w.release()
			w.work.Ring()
		}
	}()
}
