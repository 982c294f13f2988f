package leader

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	// unrecordedEpochs allows for leaders that changed no fleet's record.
	unrecordedEpochs = 1000
	parallelReads    = 64
)

// isTaken reports whether a swap has found another's record, or one that cannot be read. A store that has lost a revision is neither.
func isTaken(err error) bool {
	return errors.Is(err, record.ErrConflict) || errors.Is(err, record.ErrDamaged) && !errors.Is(err, record.ErrLost)
}

// readSeat returns the leader's record. For one that is missing or corrupt it returns what a swap must replace: a seat
// with no name, whose epoch is above any that has been used. Last is what it returned before.
func readSeat(ctx context.Context, s record.Store, last record.Record[seat]) (record.Record[seat], error) {
	found, err := record.Read[seat](ctx, s, cluster.LeaderKey)
	if err == nil && found.Value.older && (!last.Value.older || found.Value.Leader != last.Value.Leader) {
		return unlessUsurped(ctx, s, found, last)
	}
	if !errors.Is(err, record.ErrDamaged) && !errors.Is(err, bucket.ErrNotFound) {
		return found, err
	}
	object, err := s.Get(ctx, cluster.LeaderKey)
	missing := errors.Is(err, bucket.ErrNotFound)
	if !missing {
		if err != nil {
			return found, err
		}
		if found, err = record.Decode[seat](cluster.LeaderKey, object); err == nil {
			return found, nil
		}
		if object.ETag == last.ETag {
			return last, nil
		}
	}
	used, _, failure := newestEpoch(ctx, s)
	if used = max(used, last.Value.Epoch); failure != nil || missing && used == 0 {
		return found, failure
	}
	slog.Error("the leader's record is damaged, and the next leader replaces it", "key", cluster.LeaderKey, "err", err)
	if found.Value.Epoch = used + unrecordedEpochs; !missing {
		// A former leader would take a lower revision than its own for a store that has gone back.
		found.Revision, found.ETag = found.Value.Epoch<<32, object.ETag
	}
	return found, nil
}

// unlessUsurped returns the seat of an earlier version's controller, as vacant if that one cannot work on the fleets. It has then taken a seat that was missing or corrupt.
func unlessUsurped(ctx context.Context, s record.Store, found, last record.Record[seat]) (record.Record[seat], error) {
	used, shutsOutOlder, err := newestEpoch(ctx, s)
	if shutsOutOlder {
		epoch := max(used, found.Value.Epoch, last.Value.Epoch) + unrecordedEpochs
		found.Value = seat{Leader: cluster.Leader{Epoch: epoch}, Vacant: true, Clock: found.Value.Clock}
	}
	return found, err
}

// newestEpoch returns the last that a leader has saved in a fleet's record, as each does when it begins.
func newestEpoch(ctx context.Context, s record.Store) (newest uint64, shutsOutOlder bool, _ error) {
	listed, err := s.List(ctx, cluster.FleetsPrefix, "")
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(parallelReads)
	for _, info := range listed {
		reads.Go(func() error {
			found, err := record.Read[fleet.LastLeader](ctx, s, info.Key)
			if errors.Is(err, record.ErrDamaged) {
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			newest, shutsOutOlder = max(newest, found.Value.Epoch()), shutsOutOlder || found.Value.ShutsOutOlder()
			return err
		})
	}
	err = errors.Join(err, reads.Wait())
	return newest, shutsOutOlder, err
}
