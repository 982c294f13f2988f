package owner

import (
	"math"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/engine/governor"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// traces is what the store has of a range beside its lease. It can show a lease to be an older copy though no node's record does.
type traces struct {
	*life
	span    keyspace.Range
	reached uint64
	packs   []bucket.Info
	reads   []*task
}

// readTraces begins to read the range's note, and to list its packs. That is for a lease which no node's record vouches for.
func readTraces(l *life, span keyspace.Range) *traces {
	t := &traces{life: l, span: span}
	t.begin(func() (err error) {
		t.reached, err = lease.Reached(l.ctx, l.Store, span)
		return err
	})
	t.begin(func() (err error) {
		t.packs, err = t.Store.List(t.ctx, lease.PackPrefix(t.span), "")
		return err
	})
	return t
}

func (t *traces) begin(read func() error) {
	t.reads = append(t.reads, startTask(func() error { return t.governor.Request(t.ctx, read) }))
}

// check fails if the lease is an older copy, or has changed since it was read.
func (t *traces) check(stored lease.Record) error {
	for _, read := range t.reads {
		if err := read.wait(t.ctx); err != nil {
			return err
		}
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

// noteReached saves the revision of a lease that was unheld.
func noteReached(l *life, stored lease.Record) error {
	urgent := governor.Urgent(governor.Writing(l.ctx)) // Requests wait for it.
	return l.governor.Request(urgent, func() error { return lease.NoteReached(l.ctx, l.Store, stored) })
}
