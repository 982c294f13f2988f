package nodelog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/lane"
)

// laneView is a lane's record, and then a listing of its slots from the record's Next on.
type laneView struct {
	id     string
	state  record.Record[LaneState]
	listed []listedSlot
}

func readLaneState(ctx context.Context, s record.Store, id string) (record.Record[LaneState], error) {
	state, err := record.Read[LaneState](ctx, s, LaneKey(id))
	if errors.Is(err, bucket.ErrNotFound) {
		err = fmt.Errorf("%w: %s is missing", record.ErrDamaged, LaneKey(id))
	}
	return state, err
}

func viewLane(ctx context.Context, s record.Store, id string) (v laneView, err error) {
	v.id = id
	if v.state, err = readLaneState(ctx, s, id); err == nil && v.state.Value.Phase != Sealed {
		v.listed, err = laneSlots(id).list(ctx, s, v.state.Value.Next)
	}
	return v, err
}

// gap returns the first slot that is not known to have been saved.
func (v laneView) gap() uint64 {
	state := v.state.Value
	gap := max(head(v.listed, state.Next), state.Next+state.Window) - state.Window
	for slices.Contains(v.listed, listedSlot{gap, false}) {
		gap++
	}
	return gap
}

// vacant returns the slots from the gap up to end that nothing fills.
func (v laneView) vacant(end uint64) (slots []uint64) {
	for slot := v.gap(); slot < end; slot++ {
		if !slices.ContainsFunc(v.listed, func(l listedSlot) bool { return l.number == slot }) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// saved returns the slots from some on that have batches, or should have.
func (v laneView) saved(from uint64) (slots []uint64) {
	gap := v.gap()
	for slot := from; slot < gap && v.state.Value.Phase != Sealed; slot++ {
		slots = append(slots, slot)
	}
	for _, slot := range v.listed {
		if slot.number >= max(from, gap) && !slot.isSeal {
			slots = append(slots, slot.number)
		}
	}
	return slots
}

// sealLane stops a lane's trimming, and then its relay: it fills the whole window from the first slot that the relay has not saved.
func sealLane(ctx context.Context, s record.Store, id string) (v laneView, err error) {
	v.id = id
	for v.state, err = readLaneState(ctx, s, id); err == nil && v.state.Value.Phase == Open; {
		frozen := v.state.Value
		frozen.Phase = Fencing
		if v.state, err = record.Swap(ctx, s, LaneKey(id), v.state, frozen); errors.Is(err, record.ErrConflict) {
			err = nil
		}
	}
	state := v.state.Value
	for err == nil && state.Phase != Sealed {
		// Safeguard: a lane's seal.
		if v.listed, err = laneSlots(id).list(ctx, s, state.Next); err != nil || len(v.vacant(v.gap()+state.Window)) == 0 {
			break
		}
		// A relay that lives takes slots meanwhile, so the seals reach past all that it has.
		var group errgroup.Group
		for _, slot := range v.vacant(max(v.gap(), head(v.listed, 0)) + state.Window) {
			group.Go(func() error {
				if err := createSlot(ctx, s, laneSlots(id).key(slot), []byte(seal)); !errors.Is(err, bucket.ErrPrecondition) {
					return err
				}
				return nil
			})
		}
		err = group.Wait()
	}
	return v, err
}

// scan passes each of some slots to visit, one at a time, or else why it is lost or unreadable.
func (v laneView) scan(ctx context.Context, s record.Store, slots []uint64, visit func(slot uint64, _ []lane.Batch, damage error)) error {
	var visiting sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	for _, slot := range slots {
		group.Go(func() error {
			key := laneSlots(v.id).key(slot)
			object, err := getSlot(ctx, s, key)
			if err != nil {
				return err
			}
			var batches []lane.Batch
			if object.err == nil {
				batches, object.err = lane.DecodeSlot(slot, object.data)
			}
			if object.err != nil {
				object.err = fmt.Errorf("%s: %w", key, object.err)
			}
			visiting.Lock()
			defer visiting.Unlock()
			visit(slot, batches, object.err)
			return nil
		})
	}
	return group.Wait()
}

// heads raises known to the lane's heads. It reads no slot below from, and returns where to go on next time.
func (v laneView) heads(ctx context.Context, s record.Store, from uint64, known map[string]uint64) (next uint64, damage, err error) {
	for node, head := range v.state.Value.Heads {
		known[node] = max(known[node], head)
	}
	err = v.scan(ctx, s, v.saved(max(from, v.state.Value.Next)), func(_ uint64, batches []lane.Batch, failure error) {
		for _, b := range batches {
			known[b.Node] = max(known[b.Node], b.Number+1)
		}
		if failure != nil {
			damage = failure
		}
	})
	return max(from, v.gap()), damage, err
}
