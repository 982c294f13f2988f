package owner

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/history"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/protocol/lease"
)

// storeTimeKept is how long the store's time is not asked for again.
const storeTimeKept = time.Minute

// storeTime is the latest that the store's clock can have read at some moment of the node's. It is zero if the store tells none.
type storeTime struct {
	latest time.Time
	at     time.Duration
}

// archivist keeps the history that a compaction would lose, for as long as the fleet wants it.
type archivist struct {
	*life
	volumes *volumes
	// keep is history.Forever until a controller has said otherwise.
	keep atomic.Int64
	told atomic.Pointer[storeTime]
}

func newArchivist(l *life, volumes *volumes) *archivist {
	a := &archivist{life: l, volumes: volumes}
	a.keep.Store(int64(history.Forever))
	return a
}

func (a *archivist) retention() history.Retention {
	return history.Retention{Now: a.Wall(), Keep: time.Duration(a.keep.Load()), Lag: a.ExpiryLag}
}

// deletion is retention by the earlier of two clocks, if the store has lately told its time.
func (a *archivist) deletion() (_ history.Retention, confirmed bool) {
	r, told := a.retention(), a.told.Load()
	if told == nil || a.clock.Now()-told.at >= storeTimeKept {
		return r, false
	}
	return told.limit(r, a.clock.Now()), true
}

func (s storeTime) limit(r history.Retention, now time.Duration) history.Retention {
	if latest := s.latest.Add(now - s.at); !s.latest.IsZero() && latest.Before(r.Now) {
		r.Now = latest
	}
	return r
}

// horizon is the first second to keep of a history with nothing before oldest. One wrong clock must not delete data, so the store's has to agree.
func (a *archivist) horizon(ctx context.Context, oldest int64) (int64, error) {
	r, confirmed := a.deletion()
	if confirmed || r.Keep == 0 || oldest >= r.Horizon() {
		return r.Horizon(), nil
	}
	date, err := bucket.Retry(ctx, a.clock, func(ctx context.Context) (time.Time, error) { return bucket.Time(ctx, a.Store.Bucket, "clock") })
	if err != nil {
		return 0, err
	}
	told := storeTime{at: a.clock.Now()}
	if !date.IsZero() {
		told.latest = date.Add(time.Second)
	}
	a.told.Store(&told)
	return told.limit(r, told.at).Horizon(), nil
}

// oldestOf is no later than the end of any volume that is in a catalog, or would be made of the fresh layers.
func oldestOf(catalog history.Catalog, layers []pack.Layer) int64 {
	oldest := int64(math.MaxInt64)
	for _, v := range catalog {
		oldest = min(oldest, v.Newest.At)
	}
	for _, l := range layers {
		if l.Pack.Fresh {
			oldest = min(oldest, l.Pack.Since)
		}
	}
	return oldest
}

// revise saves the history for the revision that follows current: without what has expired, and with
// that of the fresh ones among layers, which are all the lease's packs or none.
func (a *archivist) revise(ctx context.Context, current lease.Record, layers []pack.Layer, fetch pack.Fetch) (history.Revision, error) {
	catalog, err := a.volumes.catalog(ctx, current.Value.History)
	if errors.Is(err, record.ErrDamaged) {
		// The cells themselves are whole, and must go on being compacted.
		a.Log.Error("a range's earlier history cannot be read until its catalog is put back", "range", current.Value.Range, "error", a.damage.note(err))
		catalog, err = history.StandIn(current.Value.History), nil
	}
	if err != nil {
		return history.Revision{}, err
	}
	horizon, err := a.horizon(ctx, oldestOf(catalog, layers))
	if err != nil {
		return history.Revision{}, err
	}
	if slices.ContainsFunc(layers, func(l pack.Layer) bool { return l.Pack.Fresh }) {
		archiver := history.Archiver{
			After: current, Layers: layers, Fetch: fetch, PartBytes: a.PartBytes,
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
