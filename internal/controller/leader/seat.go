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
	used, failure := newestEpoch(ctx, s)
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

// newestEpoch returns the last that a leader has saved in a fleet's record, as each does when it begins.
func newestEpoch(ctx context.Context, s record.Store) (newest uint64, _ error) {
	listed, err := s.List(ctx, cluster.FleetsPrefix, "")
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(parallelReads)
	for _, info := range listed {
		reads.Go(func() error {
			found, err := record.Read[fleet.Fleet](ctx, s, info.Key)
			if errors.Is(err, record.ErrDamaged) {
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			newest = max(newest, found.Value.Progress.Epoch)
			return err
		})
	}
	err = errors.Join(err, reads.Wait())
	return newest, err
}
