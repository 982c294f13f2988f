package custody

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/address"
	"sluice.dev/sluice/internal/protocol/cluster"
)

// parallelFences is high, since each fence spends seconds waiting out a read lease.
const parallelFences = 256

var allData = cluster.DataCap().Prefix

// fenceAll ends the log of every node of every fleet, and seals the lanes that they use. It returns how many had not ended before.
// A damaged log is left for the next leader to report.
func (s *store) fenceAll(ctx context.Context) (fenced int64, _ error) {
	listed, err := s.list(ctx, allData)
	if err != nil {
		return 0, err
	}
	trusted, err := s.trustedFleets(ctx)
	if err != nil {
		return 0, err
	}
	var count atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelFences)
	relays := map[string]*nodelog.Relays{}
	for _, info := range listed {
		fleetID, key, _ := strings.Cut(strings.TrimPrefix(info.Key, allData), "/")
		node, isNode := strings.CutPrefix(key, nodelog.StateKey(""))
		if !isNode {
			continue
		}
		data := cluster.DataOf(s.Store, fleetID, trusted[fleetID])
		if relays[fleetID] == nil {
			relays[fleetID] = nodelog.NewRelays(ctx, data, nil)
		}
		known := nodelog.Evidence{Relays: relays[fleetID], Reads: 8}
		group.Go(func() error {
			state, err := record.Read[nodelog.State](ctx, data, key)
			if err == nil && state.Value.Phase != nodelog.Sealed {
				if _, err = nodelog.Fence(ctx, data, node, known); state.Value.Phase == nodelog.Open {
					count.Add(1)
				}
			}
			if errors.Is(err, record.ErrDamaged) {
				slog.Warn("a node's log is damaged", "key", info.Key, "err", err)
			} else if !errors.Is(err, bucket.ErrNotFound) {
				return err
			}
			return nil
		})
	}
	err = group.Wait()
	return count.Load(), err
}

// trustedFleets has the ID of each that is known to be no preview.
func (s *store) trustedFleets(ctx context.Context) (map[string]bucket.Trust, error) {
	listed, err := s.list(ctx, cluster.FleetsPrefix)
	if err != nil {
		return nil, err
	}
	trusted := map[string]bucket.Trust{}
	for _, info := range listed {
		if address.IsPreview(strings.TrimPrefix(info.Key, cluster.FleetsPrefix)) {
			continue
		}
		switch found, err := record.Read[struct{ ID string }](ctx, s.Store, info.Key); {
		case err == nil:
			trusted[found.Value.ID] = bucket.Trusted
		case !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, record.ErrDamaged):
			return nil, err
		}
	}
	return trusted, nil
}
