package nodelog

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/protocol/lane"
)

const (
	lanesPrefix = "lanes/"
	// laneHedgeDelay is long, since a late slot's batches board later slots. The copy only keeps the window moving.
	laneHedgeDelay = 150 * time.Millisecond
	// laneDeletions is the most slots that are deleted at once. With a call each second, that is far below a prefix's rate on S3.
	laneDeletions = 500
)

// ErrLaneSealed means that another process has begun to seal a lane.
var ErrLaneSealed = errors.New("another process has sealed the lane")

// LaneState is a lane's record. It is Fencing once the lane is being sealed, and Sealed once no node needs it.
type LaneState struct {
	Phase Phase `json:"phase"`
	// Window is how many slots may be unsaved at once: a slot is sent only when all up to Window before it are saved.
	Window uint64 `json:"window"`
	// Trim is the first slot that a node may need. Every slot from there up to Next is saved.
	Trim uint64 `json:"trim"`
	Next uint64 `json:"next"`
	// Heads has the number after that of each node's last batch in those slots.
	Heads map[string]uint64 `json:"heads,omitempty"`
}

// LaneKey is where a LaneState is stored.
func LaneKey(id string) string { return "relays/" + id }

func laneSlots(id string) slotSet { return slotSet(lanesPrefix + id + "/") }

// LaneLog is a lane in the store, as its relay writes it. Only one of Amend and Check may run at a time,
// and one DeleteSome. Save, Amend and Check may fail with ErrLaneSealed.
type LaneLog struct {
	store   record.Store
	id      string
	hedge   *hedger
	lookout *lookout
	state   record.Record[LaneState]
	marker  marker
	// trim is that of state, for DeleteSome.
	trim, deleted atomic.Uint64
}

// StartLane creates a lane.
func StartLane(ctx context.Context, s record.Store, id string, window uint64) (*LaneLog, error) {
	l := &LaneLog{store: s, id: id, hedge: newHedger(laneHedgeDelay)}
	return l, l.whileMarking(ctx, func() (err error) {
		// Safeguard: sealing a lane's whole window.
		l.state, l.lookout, err = startLog(ctx, s, LaneKey(id), "", LaneState{Phase: Open, Window: window})
		return err
	})
}

// Save returns once a slot is saved, in a store that was not emptied or put back before the call. The caller must keep to the window.
func (l *LaneLog) Save(ctx context.Context, slot uint64, batches []lane.Batch) error {
	group, ctx := errgroup.WithContext(ctx)
	if l.lookout.needed {
		// Safeguard: a relay's check beside each slot.
		group.Go(func() error { return l.lookout.check(ctx, l.lookout.sight()) })
	}
	group.Go(func() error {
		err := l.hedge.save(ctx, l.store, laneSlots(l.id).key(slot), lane.EncodeSlot(slot, batches))
		if err == nil {
			l.lookout.landed(landmark{next: slot + 1, lane: l.id, end: slot + 1})
		}
		return err
	})
	err := group.Wait()
	if errors.Is(err, engine.ErrFenced) {
		return ErrLaneSealed
	}
	return err
}

// Pace is how long a Save has lately taken, or zero.
func (l *LaneLog) Pace() time.Duration { return l.hedge.pace.lately() }

// Amend swaps the lane's record. See LaneState.
// Safeguard: moving a lane's trim mark first.
func (l *LaneLog) Amend(ctx context.Context, trim, next uint64, heads map[string]uint64) error {
	return l.whileMarking(ctx, func() error { return l.amend(ctx, trim, next, heads) })
}

func (l *LaneLog) amend(ctx context.Context, trim, next uint64, heads map[string]uint64) error {
	state, err := record.Swap(ctx, l.store, LaneKey(l.id), l.state, LaneState{Open, l.state.Value.Window, trim, next, heads})
	if errors.Is(err, record.ErrConflict) {
		return ErrLaneSealed
	}
	l.state = state
	l.lookout.swapped(state.Revision)
	l.trim.Store(state.Value.Trim)
	return err
}

// Check fails unless the store has the record as it was last swapped.
func (l *LaneLog) Check(ctx context.Context) error {
	return l.whileMarking(ctx, func() error { return l.check(ctx) })
}

func (l *LaneLog) check(ctx context.Context) error {
	state, err := record.Read[LaneState](ctx, l.store, LaneKey(l.id))
	switch {
	case err != nil:
		return err
	case state.Revision < l.state.Revision:
		return fmt.Errorf("%w: %s", bucket.ErrBehind, LaneKey(l.id))
	case state.Revision > l.state.Revision:
		return ErrLaneSealed
	}
	return nil
}

// DeleteSome deletes slots that the record's trim mark has passed, and markers that have been replaced.
func (l *LaneLog) DeleteSome(ctx context.Context) error {
	from := l.Deleted()
	end := min(l.trim.Load(), from+laneDeletions)
	keys := l.marker.takeReplaced()
	for slot := from; slot < end; slot++ {
		keys = append(keys, laneSlots(l.id).key(slot))
	}
	err := l.store.Delete(ctx, keys)
	if err == nil {
		l.deleted.Store(end)
	}
	return err
}

// Deleted is the first slot that has not been.
func (l *LaneLog) Deleted() uint64 { return l.deleted.Load() }

// Purge deletes what was saved in the lane after its fleet had been deleted. It does nothing
// unless the store has lost the lane's record, and those of all the nodes too.
func (l *LaneLog) Purge(ctx context.Context) error {
	if _, err := l.store.Get(ctx, LaneKey(l.id)); !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	if nodes, err := l.store.List(ctx, StateKey(""), ""); len(nodes) > 0 {
		return nil // There may be more than one listing holds.
	} else if err != nil {
		return err
	}
	return errors.Join(l.store.DeleteAll(ctx, string(laneSlots(l.id))), l.store.DeleteAll(ctx, markersOf(l.id)))
}
