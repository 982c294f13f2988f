package nodelog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
)

// laneListing has the slots of some lanes, by their IDs.
type laneListing map[string][]listedSlot

// add lists the slots whose keys have a prefix, and sort above after.
func (l laneListing) add(ctx context.Context, s record.Store, prefix, after string) error {
	return s.Walk(ctx, prefix, after, func(info bucket.Info) error {
		id := path.Base(path.Dir(info.Key))
		if slot, ok := laneSlots(id).parse(info); ok {
			l[id] = append(l[id], slot)
		}
		return nil
	})
}

// listLanes returns the slots of each lane that has any. That includes the seals of every lane that the fleet has had.
func listLanes(ctx context.Context, s record.Store) (laneListing, error) {
	lanes := laneListing{}
	return lanes, lanes.add(ctx, s, lanesPrefix, "")
}

// listNamedLanes is listLanes for some lanes only.
func listNamedLanes(ctx context.Context, s record.Store, ids []string) (laneListing, error) {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(parallelReads)
	lanes := laneListing{}
	for _, id := range ids {
		group.Go(func() error {
			one := laneListing{}
			err := one.add(ctx, s, string(laneSlots(id)), "")
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(lanes, one)
			return err
		})
	}
	return lanes, group.Wait()
}

// surveyLanes adds each node's heads in lanes to what is known of its log.
func surveyLanes(ctx context.Context, s record.Store, last map[string]string) error {
	lanes, err := listLanes(ctx, s)
	if err != nil {
		return err
	}
	return lanes.addHeads(ctx, s, last)
}

func (l laneListing) addHeads(ctx context.Context, s record.Store, last map[string]string) error {
	for _, id := range slices.Sorted(maps.Keys(l)) {
		if head(l[id], 0) == 0 {
			continue
		}
		heads := map[string]uint64{}
		view, err := viewLane(ctx, s, id)
		if err == nil {
			_, _, err = view.heads(ctx, s, 0, heads)
		}
		// Without a lane, its live nodes would seem to stand still.
		if err != nil {
			return err
		}
		for node, head := range heads {
			last[node] += fmt.Sprint(" ", id, ":", head)
		}
	}
	return nil
}

// TidyLanes deletes the slots that landed after a relay had deleted them. A lane whose record stands still for a
// while has lost its relay: it is sealed, and deleted once no node needs it.
func TidyLanes(ctx context.Context, s record.Store, still time.Duration) error {
	lanes, err := listLanes(ctx, s)
	return errors.Join(err, lanes.tidy(ctx, s, still))
}

// TidyBusyLanes is TidyLanes for the lanes that BusyLanes finds.
func TidyBusyLanes(ctx context.Context, s record.Store, still time.Duration) error {
	lanes, err := listBusyLanes(ctx, s)
	return errors.Join(err, lanes.tidy(ctx, s, still))
}

func (l laneListing) tidy(ctx context.Context, s record.Store, still time.Duration) error {
	var group errgroup.Group
	group.SetLimit(parallelReads)
	group.Go(func() error { return dropMarkers(ctx, s) })
	for _, id := range slices.Sorted(maps.Keys(l)) {
		group.Go(func() error {
			state, err := settledLane(ctx, s, id, still)
			if err != nil {
				return err
			}
			return laneSlots(id).deleteListed(ctx, s, l[id], state.Value.keeps)
		})
	}
	return group.Wait()
}

// keeps reports whether a slot must stay. The window's seals do for good: nothing proves that the relay will never wake.
func (l LaneState) keeps(slot listedSlot) bool {
	// Safeguard: a lane's kept seals.
	return slot.number >= l.Trim && (l.Phase != Sealed || slot.isSeal)
}

// settledLane returns a lane's record, once the lane has moved or has been emptied if it can be.
func settledLane(ctx context.Context, s record.Store, id string, still time.Duration) (record.Record[LaneState], error) {
	before, err := readLaneState(ctx, s, id)
	if err != nil || before.Value.Phase == Sealed {
		return before, err
	}
	if err := clock.Sleep(ctx, s.Clock, still); err != nil {
		return before, err
	}
	// A relay that lives amends the record of a lane that has anything in it.
	if state, err := readLaneState(ctx, s, id); err != nil || state.Revision != before.Revision {
		return state, err
	}
	// Safeguard: deleting a dead relay's lane.
	return emptyLane(ctx, s, id)
}

// emptyLane seals a lane that has batches, and marks it as Sealed if every node's record has passed them.
func emptyLane(ctx context.Context, s record.Store, id string) (record.Record[LaneState], error) {
	view, err := viewLane(ctx, s, id)
	if err == nil && (view.state.Value.Phase != Open || len(view.saved(view.state.Value.Trim)) > 0) {
		view, err = sealLane(ctx, s, id)
	}
	if err != nil || view.state.Value.Phase != Fencing {
		return view.state, err
	}
	heads := map[string]uint64{}
	gap, damage, err := view.heads(ctx, s, 0, heads)
	if err != nil {
		return view.state, err
	}
	// A slot that cannot be read may have the batches of any node whose record names the lane.
	if damage != nil {
		if needed, err := mayBeNeeded(ctx, s, id); needed || err != nil {
			return view.state, errors.Join(err, damage)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(heads)) {
		// Safeguard: keeping a dead relay's lane while a node needs it.
		if first, err := FirstNeeded(ctx, s, node); err != nil || first < heads[node] {
			return view.state, err
		}
	}
	state, err := record.Swap(ctx, s, LaneKey(id), view.state, LaneState{Phase: Sealed, Window: view.state.Value.Window, Trim: gap, Next: gap})
	if errors.Is(err, record.ErrConflict) {
		err = nil
	}
	return state, err
}
