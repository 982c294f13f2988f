package owner

import (
	"fmt"
	"math"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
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
		return fmt.Errorf("%w: %s is an older copy: it has revision %d, and %s was written after a later one", record.ErrDamaged, lease.Key(span), stored.Revision, later[0].Key)
	}
	return err
}
