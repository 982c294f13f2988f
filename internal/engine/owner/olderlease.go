package owner

import (
	"errors"
	"math"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/protocol/lease"
)

// checkNoLaterPack fails if a range's packs show its lease to be an older copy. It is for a lease that no node's record vouches for.
// A pack is named for the revision that is to follow. One of the very next may be from a swap that never landed, but a later one cannot.
func checkNoLaterPack(l *life, stored lease.Record) error {
	span := stored.Value.Range
	var later []bucket.Info
	err := l.turnstile.pass(l.ctx, func() (err error) {
		later, err = l.Store.List(l.ctx, lease.PackPrefix(span), lease.Pack{Range: span, Revision: stored.Revision + 1, Sum: math.MaxUint64}.Key())
		return err
	})
	if len(later) > 0 {
		return lease.OlderCopy(stored, later[0].Key)
	}
	return err
}

// checkUnheld fails if a lease that names no holder is an older copy.
func checkUnheld(l *life, stored lease.Record) error {
	packs := startTask(func() error { return checkNoLaterPack(l, stored) })
	err := l.turnstile.pass(l.ctx, func() error { return lease.CheckReached(l.ctx, l.Store, stored) })
	return errors.Join(err, packs.wait(l.ctx))
}

// noteReached must return before a range is served whose lease may have named no holder a revision ago.
func noteReached(l *life, stored lease.Record) error {
	return l.turnstile.pass(l.ctx, func() error { return lease.NoteReached(l.ctx, l.Store, stored) })
}
