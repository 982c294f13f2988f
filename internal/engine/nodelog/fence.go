package nodelog

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/control"
)

const (
	parallelReads = 256
	widestSeal    = 64
)

// ErrNoLog means that a node has no record. It never started, unless a lease names it.
var ErrNoLog = fmt.Errorf("%w: the node's record is missing", record.ErrDamaged)

// Evidence is what is known of a node before it is fenced.
type Evidence struct {
	// AwaitExit, unless nil, returns nil once the node that listened on addr is proved to answer no more reads.
	AwaitExit func(ctx context.Context, addr string) error
	Quiet     control.Quiet
	// LogNext says that every slot below it was saved.
	LogNext uint64
	// Relays, unless nil, close the node in its lanes. Otherwise those are sealed.
	Relays *Relays
	// SilentRelays has the addresses of those not to ask.
	SilentRelays []string
	// Reads, unless zero, is how many of the node's own slots may be read at once.
	Reads int
	// Pace, unless nil, runs each of those reads.
	Pace func(ctx context.Context, read func() error) error
}

// exit returns a channel that is closed once the node's read lease no longer matters.
func (e Evidence) exit(ctx context.Context, addr string) <-chan struct{} {
	exited := make(chan struct{})
	if e.AwaitExit != nil {
		go func() {
			if e.AwaitExit(ctx, addr) == nil {
				close(exited)
			}
		}()
	}
	return exited
}

// Fence ends a node's log for good, waits until the node can answer no read, and
// returns what it saved. Any number of fencers may run at once, and any may stall.
func Fence(ctx context.Context, s record.Store, node string, known Evidence) (*Remains, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended, err := EndLog(ctx, s, node, known)
	if err != nil {
		return nil, err
	}
	return ended.Finish(ctx)
}

// EndedLog is the first half of a fence. The node can save nothing more, but it may still answer reads.
type EndedLog struct {
	// Remains is final. Only those that Finish returns may be discarded.
	*Remains
	store record.Store
	known Evidence
	// LanesClosed is when the node's lanes had been closed and read.
	LanesClosed time.Duration
	// The node answers no reads from lapse on, or once exited is closed.
	lapse  time.Duration
	exited <-chan struct{}
}

// EndLog ends a node's log for good, and reads it. Ctx must last as long as the result is used, and be cancelled afterwards.
func EndLog(ctx context.Context, s record.Store, node string, known Evidence) (*EndedLog, error) {
	if known.Relays == nil {
		known.Relays = NewRelays(ctx, s, nil)
	}
	quietSince := s.Clock.Now() - known.Quiet.For
	for endIsLost := false; ; {
		state, err := stopTrimming(ctx, s, node)
		if err != nil {
			return nil, err
		}
		l, end, seenNext := &EndedLog{store: s, known: known}, state.Value.End, known.LogNext
		// Safeguard: telling a gap in a lane from a lost slot.
		if state.Value.inOrder() {
			seenNext = max(seenNext, known.Quiet.Next)
		}
		if state.Value.Phase == Fencing {
			l.exited = known.exit(ctx, state.Value.Addr)
		}
		// The lanes come first. Only then is it known which of its own slots the node could still need.
		carried, err := known.Relays.closeAll(ctx, node, state.Value.lanesNeeded(), known.SilentRelays)
		if err != nil {
			return nil, err
		}
		carried.reads, carried.pace, l.LanesClosed = known.Reads, known.Pace, s.Clock.Now()
		if !state.Value.hasEnd() {
			// If the last slots are lost, the seal goes after those that are known of.
			if end = max(state.Value.leastEnd(), seenNext); endIsLost {
				end, err = carried.pastAll(ctx, s, node, end)
			}
			if err == nil {
				end, err = placeSeal(ctx, s, node, state.Value, carried, end)
			}
			if err != nil {
				return nil, err
			}
		}
		if state.Value.Phase == Fencing {
			seen := quietSince
			// Safeguard: a quiet time only for a quiet log.
			if known.Quiet.For <= 0 || end > known.Quiet.Next {
				seen = s.Clock.Now()
			}
			if quiet := carried.quietFor(end); quiet > 0 {
				seen = min(seen, l.LanesClosed-quiet)
			}
			// Safeguard: waiting out the read lease.
			// Safeguard: waiting for the lease in the record.
			l.lapse = seen + withMargin(state.Value.ReadLease())
		}
		if l.Remains, err = carried.read(ctx, s, node, state.Value, end); err != nil {
			return nil, err
		}
		if state.Value.GivenUp && l.endIsLost() && !endIsLost {
			endIsLost = true
			continue
		}
		// What was read counts only if the record shows that nothing was deleted meanwhile.
		next := l.recordAfter(state.Value)
		if reflect.DeepEqual(next, state.Value) {
			state, err = record.Read[State](ctx, s, StateKey(node))
		} else {
			state, err = record.Swap(ctx, s, StateKey(node), state, next)
		}
		if err != nil && !errors.Is(err, record.ErrConflict) {
			return nil, err
		}
		// Safeguard: a stalled fencer's recheck.
		if reflect.DeepEqual(state.Value, next) {
			// A node that retires deletes its log with no seal, so an append may still land past the end.
			if l.state = state; next.Phase == Fencing || next.Trim < next.End {
				l.seenNext = seenNext
			}
			return l, nil
		}
	}
}

// recordAfter returns what the node's record is to say, now that its log has been read.
func (l *EndedLog) recordAfter(s State) State {
	switch {
	case s.Phase == Sealed:
	// Lost slots may hide later ones. If they are put back, the next fencer must find the true end, so the record
	// says only how far the log had reached. No range can be recovered until then.
	// Safeguard: leaving a log open whose end is lost.
	case !s.hasEnd() && l.endIsLost() && !s.GivenUp:
		s.Saved = l.end
	// A fencer that finds a log Sealed does not wait.
	// Safeguard: sealing a record only after the read lease.
	case !l.lapsed():
		s.End = l.end
	default:
		// Safeguard: a number that outlasts a seal.
		s.Phase, s.End, s.Addr = Sealed, l.end, ""
	}
	return s
}

func (l *EndedLog) lapsed() bool {
	select {
	case <-l.exited:
		return true
	default:
		return l.store.Clock.Now() >= l.lapse
	}
}

// AwaitReadLease returns nil once the node can answer no read. Only then may another serve the ranges that it has not handed over.
func (l *EndedLog) AwaitReadLease(ctx context.Context) error {
	return clock.Wait(ctx, l.store.Clock, l.lapse-l.store.Clock.Now(), l.exited)
}

// Finish waits out the read lease, and says so in the node's record.
func (l *EndedLog) Finish(ctx context.Context) (*Remains, error) {
	if err := l.AwaitReadLease(ctx); err != nil {
		return nil, err
	}
	next := l.recordAfter(l.state.Value)
	if reflect.DeepEqual(next, l.state.Value) {
		return l.Remains, nil
	}
	state, err := record.Swap(ctx, l.store, StateKey(l.node), l.state, next)
	if err != nil && !errors.Is(err, record.ErrConflict) {
		return nil, err
	}
	if !reflect.DeepEqual(state.Value, next) { // Another fencer has gone further.
		return Fence(ctx, l.store, l.node, Evidence{Relays: l.known.Relays, SilentRelays: l.known.SilentRelays, LogNext: l.known.LogNext, Reads: l.known.Reads, Pace: l.known.Pace})
	}
	remains := *l.Remains
	remains.state = state
	return &remains, nil
}

// stopTrimming returns the node's record once it is no longer Open.
func stopTrimming(ctx context.Context, s record.Store, node string) (record.Record[State], error) {
	state, err := record.Read[State](ctx, s, StateKey(node))
	if errors.Is(err, bucket.ErrNotFound) {
		return state, fmt.Errorf("%s: %w", StateKey(node), ErrNoLog)
	}
	// Safeguard: closing the lanes of the frozen record.
	for err == nil && state.Value.Phase == Open {
		frozen := state.Value
		frozen.Phase = Fencing
		state, err = record.Swap(ctx, s, StateKey(node), state, frozen)
		if errors.Is(err, record.ErrConflict) {
			err = nil
		}
	}
	return state, err
}

// placeSeal returns the slot of the seal that ends the log, and creates it if need be.
func placeSeal(ctx context.Context, s record.Store, node string, state State, lanes carried, from uint64) (uint64, error) {
	// A busy node takes slots as fast as a fencer can try them, so each miss widens the next try.
	for width := uint64(1); ; width = min(8*width, widestSeal) {
		slots, err := ownSlots(node).list(ctx, s, from)
		if err == nil {
			from, err = lanes.end(ctx, s, node, state, slots, from)
		}
		if err != nil {
			return 0, err
		}
		if slices.Contains(slots, listedSlot{from, true}) {
			found, err := s.Get(ctx, SlotKey(node, from))
			// In a log that another fencer has deleted, a late append can take the place of a stray seal.
			if errors.Is(err, bucket.ErrNotFound) || err == nil && len(found.Data) != len(seal) {
				continue
			}
			if err == nil && string(found.Data) != seal {
				err = fmt.Errorf("%w: %s is neither a batch nor a seal", record.ErrDamaged, SlotKey(node, from))
			}
			return from, err
		}
		var ahead errgroup.Group
		for slot := from + 1; slot < from+width; slot++ {
			ahead.Go(func() error { return createSlot(ctx, s, SlotKey(node, slot), []byte(seal)) })
		}
		// Safeguard: the seal.
		err = createSlot(ctx, s, SlotKey(node, from), []byte(seal))
		_ = ahead.Wait() // The next listing shows which were created.
		if !errors.Is(err, bucket.ErrPrecondition) {
			return from, err
		}
	}
}

// Discard deletes the log, which no lease may need from the given revisions on. The seal stays for good: nothing proves that the node will never append again.
func (r *Remains) Discard(ctx context.Context, s record.Store, moved Revisions) error {
	end := r.state.Value.End
	// Another fencer may have emptied the log, and known fewer of its leases.
	empty := func(state *State) { state.Trim, state.Tails, state.Borrowed, state.Lanes = end, Tails{}, nil, nil }
	emptied, err := r.amend(ctx, s, withLeases(moved, empty))
	if err != nil {
		return err
	}
	return deleteLog(ctx, s, r.node, r.state.Value, emptied.Value, isSealAt(end))
}

func isSealAt(end uint64) func(listedSlot) bool {
	// Safeguard: the kept seal.
	return func(slot listedSlot) bool { return slot == listedSlot{end, true} }
}
