package owner

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/history"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/protocol/lease"
)

// archivist keeps the history that a compaction would lose, for as long as the fleet wants it.
type archivist struct {
	*life
	volumes *volumes
	// keep is history.Forever until a controller has said otherwise.
	keep atomic.Int64
}

func newArchivist(l *life, volumes *volumes) *archivist {
	a := &archivist{life: l, volumes: volumes}
	a.keep.Store(int64(history.Forever))
	return a
}

// retention reaches further back by as much as the cluster's clock has jumped meanwhile.
func (a *archivist) retention() history.Retention {
	now := a.Calendar.Present()
	keep := now.Stretched(time.Duration(a.keep.Load()))
	return history.Retention{Now: now.At, Keep: min(keep, history.Forever), Lag: a.ExpiryLag}
}

// nextExpiry is as history.Retention.Next. A jump puts off only the expiry of what came before it.
func (a *archivist) nextExpiry(l lease.Lease, unpacked int64) int64 {
	keep := time.Duration(a.keep.Load())
	next := history.Retention{Keep: keep, Lag: a.ExpiryLag}.Next(l, unpacked)
	if next == 0 {
		return 0
	}
	return a.Calendar.Present().Jumps.After(time.Unix(next, 0).Add(-keep), keep).Unix()
}

// revise saves the history for the revision that follows current: without what has expired, and with
// that of the fresh ones among layers, which are all the lease's packs or none.
func (a *archivist) revise(ctx context.Context, current lease.Record, layers []pack.Layer, fetch pack.Fetch, loses func(string, int64) bool) (history.Revision, error) {
	catalog, err := a.volumes.catalog(ctx, current.Value.History)
	if err = a.damage.note(ctx, err); errors.Is(err, record.ErrDamaged) {
		// The cells themselves are whole, and must go on being compacted.
		a.Log.Error("a range's earlier history cannot be read until its catalog is put back", "range", current.Value.Range, "error", err)
		catalog, err = history.StandIn(current.Value.History), nil
	}
	if err != nil {
		return history.Revision{}, err
	}
	horizon := a.retention().Horizon()
	if slices.ContainsFunc(layers, func(l pack.Layer) bool { return l.Pack.Fresh }) {
		archiver := history.Archiver{
			After: current, Layers: layers, Fetch: fetch, PartBytes: a.PartBytes, Loses: loses,
			Save: func(name lease.Archive, data []byte) error { return a.volumes.create(ctx, name, data) },
		}
		if catalog, err = archiver.Extend(catalog, horizon); err != nil {
			return history.Revision{}, err
		}
	}
	revision := catalog.Revise(current, horizon, a.HistoryBytes)
	if revision.Data != nil {
		err = a.volumes.create(ctx, revision.Catalog, revision.Data)
	}
	return revision, err
}
