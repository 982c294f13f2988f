package owner

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// heir keeps the tails that are streamed to this node, and serves their ranges once it hears that their mark is saved.
type heir struct {
	*life
	table    *table
	books    *books
	receiver *receiver
	settler  *settler
	// checkpointer saves the tails that the node carries.
	checkpointer *checkpointer

	mu       sync.Mutex
	expected map[keyspace.Range]*expectation
	bytes    int64
}

// expectation is the start of a tail, or all of it once holding is set.
type expectation struct {
	Tail
	commits []patch.Delta
	bytes   int64
	until   time.Duration
	holding *holding
}

// receive is Peer.Bequeath.
func (r *heir) receive(ctx context.Context, b Bequest) error {
	if err := r.receiver.willTake(b.To.Name, b.To.Release); err != nil {
		return err
	}
	var loads errgroup.Group
	var failure error
	for _, s := range b.Stretches {
		h, err := r.extend(b, s)
		if failure = errors.Join(failure, err); h != nil {
			loads.Go(func() error {
				r.receiver.load(ctx, h, r.receiver.link(h, r.receiver.dirOf(b.From)))
				return nil
			})
		}
	}
	return errors.Join(failure, loads.Wait())
}

// extend takes in a stretch, and returns the range's holding if the tail is whole.
func (r *heir) extend(b Bequest, s Stretch) (*holding, error) {
	commits, err := s.decode()
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	e := r.expected[s.Range]
	if e == nil || e.before(s.Tail) {
		r.drop(s.Range)
		e = &expectation{Tail: s.Tail}
		r.expected[s.Range] = e
	}
	if e.until = r.clock.Now() + offerStands; e.Tail != s.Tail || s.Skip > len(e.commits) {
		return nil, fmt.Errorf("%s lacks the start of the tail of range %s", r.Node.Name, s.Range)
	}
	for _, d := range commits[min(len(e.commits)-s.Skip, len(commits)):] {
		if r.bytes > r.TailBytes {
			return nil, fmt.Errorf("%s has no room for the tail of range %s: %w", r.Node.Name, s.Range, engine.ErrOverloaded)
		}
		bytes := weight(d.Patch)
		e.commits, e.bytes, r.bytes = append(e.commits, d), e.bytes+bytes, r.bytes+bytes
	}
	if s.Closed != nil && e.holding == nil {
		granted := *s.Closed
		if granted.Value, err = granted.Value.Grant(b.To); err != nil {
			return nil, err
		}
		e.holding = newHolding(r.life, granted, b.From)
		e.holding.await(&legacy{stored: *s.Closed, commits: e.commits, bytes: e.bytes, since: r.clock.Now()})
	}
	return e.holding, nil
}

// inherit is Peer.Inherit.
func (r *heir) inherit(tails []Tail) (err error) {
	for _, tail := range tails {
		h := r.take(tail)
		if h == nil {
			err = errors.Join(err, fmt.Errorf("%s lacks the tail of range %s", r.Node.Name, tail.Range))
			continue
		}
		installed, failure := r.table.install(h)
		if err = errors.Join(err, failure); installed {
			go r.settler.follow(h)
		} else {
			r.discard(h)
		}
	}
	r.receiver.copier.warm()
	return err
}

// take returns the holding of a whole tail, once only.
func (r *heir) take(tail Tail) *holding {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := r.expected[tail.Range]
	if e == nil || e.Tail != tail || e.holding == nil {
		return nil
	}
	h := e.holding
	e.holding = nil
	r.drop(tail.Range)
	return h
}

// size is the memory of the tails that are expected.
func (r *heir) size() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bytes
}

// drop needs mu.
func (r *heir) drop(span keyspace.Range) {
	if e := r.expected[span]; e != nil {
		if r.bytes -= e.bytes; e.holding != nil {
			r.discard(e.holding)
		}
		delete(r.expected, span)
	}
}

// discard frees a holding that was never served.
func (r *heir) discard(h *holding) {
	h.mu.Lock()
	h.become(discarded)
	h.mu.Unlock()
	h.end()
	r.books.unload(h)
}

// tidy forgets the tails of ranges that have not come, or have come with a pack instead.
func (r *heir) tidy() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for span, e := range r.expected {
		if r.clock.Now() >= e.until || r.table.hasServed(span, e.Epoch+1) {
			r.drop(span)
		}
	}
}

// legacy is what a holding has inherited, until its lease or a will names this node.
type legacy struct {
	// stored is the lease as the store had it at the mark, and commits follow its packs.
	stored  lease.Record
	commits []patch.Delta
	bytes   int64
	since   time.Duration
	// moved brings the lease that names this node.
	moved chan lease.Record

	// The holding's mu guards these. carried says that this node's log keeps the commits, and heard that moved has been
	// given a lease. granting says that this node has begun to swap the lease in the giver's place.
	carried, heard, granting bool
	// sweepIn is that of the Burden.
	sweepIn time.Duration
}

// hear passes on the first lease that ends the wait. The caller has the holding's mu.
func (l *legacy) hear(granted lease.Record) {
	// A will leaves the ETag as it was, so this node's own swap may still land.
	// Safeguard: an heir whose own swap ends before its wait.
	if byWill := granted.Revision <= l.stored.Revision; !l.heard && (!byWill || !l.granting) {
		l.heard = true
		l.moved <- granted
	}
}

// beginGranting reports false if the lease has moved already.
func (h *holding) beginGranting(l *legacy) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	l.granting = !l.heard
	return l.granting
}

// await makes a new holding one whose lease is yet to name this node. Until it does, nobody else has the
// turn: the range is not packed, split or handed on, so the mark is the only change that the lease can lag.
func (h *holding) await(l *legacy) {
	h.become(inheriting)
	h.legacy, l.moved = l, make(chan lease.Record, 1)
	h.withholdTurn()
	h.queue.takenAt.Store(int64(h.clock.Now())) // So the range counts as stuck if its lease lags for long.
}

// applyTo takes the cells of the lease's packs through the commits.
func (l *legacy) applyTo(cells map[string]*cell) error {
	if l == nil {
		return nil
	}
	for _, d := range l.commits {
		c := cells[d.Cell]
		if c == nil {
			c = &cell{name: d.Cell}
			cells[d.Cell] = c
		}
		if !c.follow(d) {
			return fmt.Errorf("the tail of range %s goes on from a commit that is in no pack, of the cell with hash %d", l.stored.Value.Range, keyspace.HashOf(d.Cell))
		}
		c.tail = append(c.tail, d.Patch)
	}
	return nil
}
