package nodelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/lane"
)

// maxTailSlots is far above any tail that a node keeps. It stops a wrong slot number from exhausting memory.
const maxTailSlots = 1 << 22

// found is a batch as it was saved, or why it is missing or unreadable.
type found struct {
	data []byte
	err  error
}

func getSlot(ctx context.Context, s record.Store, key string) (found, error) {
	object, err := s.Get(ctx, key)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, bucket.ErrDamaged) {
		return found{}, err
	}
	return found{object.Data, err}, nil
}

// getOwn reads one of a node's own slots, and the number below which that shows every batch to have been saved.
// A bare batch was sent after all earlier ones were saved. Any other is wrapped as in a lane.
func getOwn(ctx context.Context, s record.Store, node string, slot uint64) (_ found, below uint64, _ error) {
	object, err := getSlot(ctx, s, SlotKey(node, slot))
	switch {
	case err != nil || object.err != nil:
		return object, 0, err
	case !lane.IsSlot(object.data):
		return object, slot, nil
	}
	wrapped, err := lane.DecodeSlot(slot, object.data)
	if err != nil || len(wrapped) != 1 {
		return found{err: errors.Join(err, errors.New("it is not one batch"))}, 0, nil
	}
	return found{data: wrapped[0].Data}, wrapped[0].Below, nil
}

// end returns the first batch from some on that is in no lane and no slot, and is not known to have been saved.
func (c carried) end(ctx context.Context, s record.Store, node string, state State, slots []listedSlot, from uint64) (uint64, error) {
	last := head(slots, from)
	if state.inOrder() {
		return last, nil
	}
	gap := func(n uint64) uint64 {
		for c.batches[n] != nil || slices.Contains(slots, listedSlot{n, false}) {
			n++
		}
		return n
	}
	if from = gap(max(from, c.below)); from >= last {
		return from, nil
	}
	_, below, err := getOwn(ctx, s, node, last-1)
	return gap(max(from, below)), err
}

// read returns a node's log from the trim mark of its record up to end.
func (c carried) read(ctx context.Context, s record.Store, node string, state State, end uint64) (*Remains, error) {
	if end-state.Trim > maxTailSlots {
		return nil, fmt.Errorf("%w: the log of %s runs from slot %d to %d", record.ErrDamaged, node, state.Trim, end)
	}
	batches := make([]found, end-state.Trim)
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(c.reads, parallelReads))
	var trimmed foundTails
	group.Go(func() (err error) {
		trimmed, err = readTails(reading, s, node, state.Tails)
		return err
	})
	var loans []foundLoan
	group.Go(func() (err error) {
		loans, err = readLoans(reading, s, state.Borrowed)
		return err
	})
	for i := range batches {
		slot := state.Trim + uint64(i)
		if batches[i].data = c.batches[slot]; batches[i].data == nil {
			get := func() (err error) {
				batches[i], _, err = getOwn(reading, s, node, slot)
				return err
			}
			group.Go(func() error {
				if c.pace == nil {
					return get()
				}
				return c.pace(reading, get)
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	remains := readRemains(node, state, loans, trimmed, batches)
	if c.damage != nil {
		remains.damage, remains.damagedSlot = fmt.Errorf("%w: %w", record.ErrDamaged, c.damage), math.MaxUint64
	}
	return remains, nil
}

// Inspect reads what a node has saved so far, without fencing it. Only in a store
// that stands still is that what a fencer would find.
func Inspect(ctx context.Context, s record.Store, node string) (*Remains, error) {
	state, err := record.Read[State](ctx, s, StateKey(node))
	if err != nil {
		return nil, err
	}
	return inspectAs(ctx, s, node, state.Value)
}

// inspectAs is Inspect by some record.
func inspectAs(ctx context.Context, s record.Store, node string, state State) (*Remains, error) {
	carried, err := inspectLanes(ctx, s, node, state.lanesNeeded())
	if err != nil {
		return nil, err
	}
	end := state.End
	if !state.hasEnd() {
		slots, err := ownSlots(node).list(ctx, s, state.leastEnd())
		if err == nil {
			end, err = carried.end(ctx, s, node, state, slots, state.leastEnd())
		}
		if err != nil {
			return nil, err
		}
	}
	return carried.read(ctx, s, node, state, end)
}

// inspectLanes reads a node's batches in some lanes, without closing it there.
func inspectLanes(ctx context.Context, s record.Store, node string, names []lane.Name) (carried, error) {
	var lanes []lane.Closed
	for _, name := range names {
		view, err := viewLane(ctx, s, name.ID)
		if err != nil {
			return carried{}, err
		}
		cargo, err := view.unload(ctx, s, newCargo())
		if err != nil {
			return carried{}, err
		}
		lanes = append(lanes, cargo.of(node))
	}
	return gather(lanes), nil
}
