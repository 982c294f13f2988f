package nodelog

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// DiscardUnlessNeeded deletes the log, unless a lease still needs it. EachLease visits the leases that cover some ranges.
func (r *Remains) DiscardUnlessNeeded(ctx context.Context, s record.Store, eachLease func([]keyspace.Range, func(lease.Record) error) error) error {
	epochs, err := r.Epochs()
	if err != nil {
		return err
	}
	var needed atomic.Bool
	var mu sync.Mutex
	moved := Revisions{}
	err = eachLease(slices.Sorted(maps.Keys(epochs)), func(current lease.Record) error {
		// A lease that is behind the log lags a mark, and will name the node.
		// Safeguard: keeping a log that is ahead of its lease.
		if current.Value.Holder.Name == r.node || current.Value.Epoch < epochs[current.Value.Range] {
			needed.Store(true)
		}
		mu.Lock()
		defer mu.Unlock()
		moved[current.Value.Range] = current.Revision
		for span := current.Value.Range.Parent(); span.Valid(); span = span.Parent() {
			if _, logged := epochs[span]; logged {
				moved[span] = math.MaxUint64 // It has been split, so any revision that has a tail is an older one.
			}
		}
		return nil
	})
	// Safeguard: keeping a log that a lease needs.
	if err != nil || needed.Load() {
		return err
	}
	return r.Discard(ctx, s, moved)
}

// FenceAndDiscard is Fence, SettleMarks and DiscardUnlessNeeded, for a caller that is no node.
func FenceAndDiscard(ctx context.Context, s record.Store, node string, known Evidence, now time.Time) error {
	remains, err := Fence(ctx, s, node, known)
	if err == nil {
		err = remains.SettleMarks(ctx, s, now)
	}
	if err != nil {
		return err
	}
	return remains.DiscardUnlessNeeded(ctx, s, func(ranges []keyspace.Range, visit func(lease.Record) error) error {
		reader := lease.NewReader(s)
		var reads errgroup.Group
		reads.SetLimit(parallelReads)
		for _, span := range ranges {
			reads.Go(func() error {
				leaves, err := reader.Leaves(ctx, span)
				for i := 0; i < len(leaves) && err == nil; i++ {
					err = visit(leaves[i])
				}
				return err
			})
		}
		return reads.Wait()
	})
}
