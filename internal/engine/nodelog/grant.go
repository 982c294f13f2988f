package nodelog

import (
	"bytes"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/lease"
)

// parallelGrants bounds the packs that SettleMarks has in memory.
const parallelGrants = 16

// Grant returns next under a new holder, with the last holder's tail folded in. It may be swapped for current once its pack,
// which has no data if the tail is empty, is saved.
func Grant(current lease.Record, next lease.Lease, tail []patch.Delta, to lease.Node, now time.Time) (_ lease.Lease, built pack.Built, _ error) {
	next, err := next.BeginHistory(now).Grant(to)
	// The taker may have carried the same commits in its own log.
	// Safeguard: a grant that skips the carried slot.
	if to.Name != "" {
		next.LogFrom = lease.CarriedSlot + 1
	}
	if err != nil || len(tail) == 0 {
		return next, built, err
	}
	built, err = pack.Build(current, tail)
	return next.Checkpoint(built.Pack, next.LogFrom), built, err
}

// SettleMarks grants the ranges that the fenced node has marked, and not willed, to their heirs. It is for a caller that is no node, and tells no heir.
func (r *Remains) SettleMarks(ctx context.Context, s record.Store, now time.Time) error {
	var grants errgroup.Group
	grants.SetLimit(parallelGrants)
	for _, mark := range r.marks {
		for _, marked := range mark.Ranges {
			grants.Go(func() error {
				for {
					current, err := lease.Read(ctx, s, marked.Range)
					if err != nil || current.Value.Holder.Name != r.node || current.Value.Epoch != marked.Epoch {
						return err
					}
					if err := r.settle(ctx, s, current, mark.Heir, now); !errors.Is(err, record.ErrConflict) {
						return err
					}
				}
			})
		}
	}
	return grants.Wait()
}

func (r *Remains) settle(ctx context.Context, s record.Store, current lease.Record, heir lease.Node, now time.Time) error {
	tail, err := r.Tail(current.Value)
	if err = errors.Join(err, r.CheckRevision(current)); err != nil {
		return err
	}
	next := current.Value
	next.Age = r.Age(next)
	next, built, err := Grant(current, next, tail, heir, now)
	if err == nil && len(tail) > 0 {
		_, err = bucket.RetryTransfer(ctx, s.Clock, built.Pack.Size, func(ctx context.Context) (struct{}, error) {
			return struct{}{}, s.Bucket.Upload(ctx, built.Pack.Key(), bytes.NewReader(built.Data), built.Pack.Size)
		})
	}
	if err == nil {
		_, err = lease.Swap(ctx, s, current, next)
	}
	return err
}
