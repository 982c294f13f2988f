package owner

import (
	"errors"
	"math"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// traces is what the store has of a range beside its lease. It can show a lease to be an older copy though no node's record does.
type traces struct {
	packs   []bucket.Info
	reached uint64
	reads   [2]*task
}

// readTraces begins to read them.
func readTraces(l *life, span keyspace.Range) *traces {
	t := &traces{}
	for i, read := range []func() error{
		func() (err error) {
			t.packs, err = l.Store.List(l.ctx, lease.PackPrefix(span), "")
			return err
		},
		func() (err error) {
			t.reached, err = lease.Reached(l.ctx, l.Store, span)
			return err
		},
	} {
		t.reads[i] = startTask(func() error { return l.turnstile.pass(l.ctx, read) })
	}
	return t
}

// check fails if the lease is an older copy, or has changed since it was read.
func (t *traces) check(l *life, stored lease.Record) error {
	if err := errors.Join(t.reads[0].wait(l.ctx), t.reads[1].wait(l.ctx)); err != nil {
		return err
	}
	span := stored.Value.Range
	if stored.Revision < t.reached {
		return lease.OlderCopy(stored, lease.ReachedKey(span))
	}
	// A pack is named for the revision that is to follow. One of the very next may be from a swap that never landed, but a later one cannot.
	next := lease.Pack{Range: span, Revision: stored.Revision + 1, Sum: math.MaxUint64}
	if n := len(t.packs); n > 0 && t.packs[n-1].Key > next.Key() {
		return lease.OlderCopy(stored, t.packs[n-1].Key)
	}
	return nil
}

// noteReached must return before a range is served whose lease may have named no holder a revision ago.
func noteReached(l *life, stored lease.Record) error {
	return l.turnstile.pass(toWrite(l.ctx), func() error { return lease.NoteReached(l.ctx, l.Store, stored) })
}
