package nodelog

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lane"
)

// Contents is what stays in the store for as long as a fenced node's log cannot be deleted.
type Contents struct {
	// Cells has the hash of each cell that has a commit there.
	Cells map[keyspace.Hash]bool
	// Authors has the nodes whose tail objects stay, since the log has borrowed them. Cells covers those.
	Authors []string
	// Lanes has the dead relays' lanes that stay with the log. Cells covers the batches of all nodes in those.
	Lanes []string
}

// ReadContents reads every object that is stored, whether or not a fencer would. One that is missing has no cell.
// One that cannot be decoded may have any, so that is an error.
func ReadContents(ctx context.Context, s record.Store, node string) (Contents, error) {
	state, err := record.Read[State](ctx, s, StateKey(node))
	if err != nil {
		return Contents{}, err
	}
	if state.Value.Phase == Open {
		return Contents{}, fmt.Errorf("the log of %s is not fenced", node)
	}
	r := newContentsReader(s, node)
	err = r.readLog(ctx, state.Value)
	return r.Contents, err
}

type contentsReader struct {
	store record.Store
	node  string
	mu    sync.Mutex
	Contents
	// epochs has each range's last one in a commit.
	epochs map[keyspace.Range]uint64
}

func newContentsReader(s record.Store, node string) *contentsReader {
	return &contentsReader{store: s, node: node, Contents: Contents{Cells: map[keyspace.Hash]bool{}}, epochs: map[keyspace.Range]uint64{}}
}

func (r *contentsReader) readLog(ctx context.Context, state State) error {
	for _, name := range state.Lanes {
		if err := r.readLane(ctx, name.ID); err != nil {
			return err
		}
	}
	for _, loan := range state.Borrowed {
		r.Authors = append(r.Authors, loan.Author)
		for span, share := range loan.Shares {
			r.epochs[span] = max(r.epochs[span], share.CarriedAs)
		}
	}
	for _, author := range append([]string{r.node}, r.Authors...) {
		if _, _, err := r.readAll(ctx, tailPrefix(author), "", r.addTail); err != nil {
			return err
		}
	}
	_, _, err := r.readAll(ctx, string(ownSlots(r.node)), "", r.addOwnSlot)
	return err
}

func (r *contentsReader) addEntry(e Entry) {
	r.Cells[keyspace.HashOf(e.Cell)], r.epochs[e.Range] = true, max(r.epochs[e.Range], e.Epoch)
}

// readLane goes on for as long as slots vanish under it, since a relay moves a stuck node's batches to a later slot before it deletes theirs.
func (r *contentsReader) readLane(ctx context.Context, id string) error {
	state, err := record.Read[LaneState](ctx, r.store, LaneKey(id))
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	dead := state.Value.Phase == Fencing
	if dead {
		r.Lanes = append(r.Lanes, id)
	}
	add := func(slot uint64, data []byte) error {
		batches, err := lane.DecodeSlot(slot, data)
		return errors.Join(err, r.addBatches(slices.DeleteFunc(batches, func(b lane.Batch) bool { return !dead && b.Node != r.node })))
	}
	for after, vanished := "", true; vanished; {
		if after, vanished, err = r.readAll(ctx, string(laneSlots(id)), after, add); err != nil {
			return err
		}
	}
	return nil
}

// readAll passes each numbered object that is no seal to add, one at a time. It returns the last key, and whether any was deleted after it was listed.
func (r *contentsReader) readAll(ctx context.Context, prefix, after string, add func(number uint64, data []byte) error) (last string, vanished bool, _ error) {
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(parallelReads)
	last = after
	err := r.store.Walk(reading, prefix, after, func(info bucket.Info) error {
		last = info.Key
		number, err := strconv.ParseUint(path.Base(info.Key), 16, 64)
		if err != nil {
			return fmt.Errorf("%w: %s is no part of a log", record.ErrDamaged, info.Key)
		}
		reads.Go(func() error {
			object, err := getSlot(reading, r.store, info.Key)
			r.mu.Lock()
			defer r.mu.Unlock()
			switch {
			case err != nil, string(object.data) == seal:
				return err
			case errors.Is(object.err, bucket.ErrNotFound):
				vanished = true
				return nil
			case object.err == nil:
				object.err = add(number, object.data)
			}
			if object.err != nil {
				return fmt.Errorf("%w: %s may have any cell: %w", record.ErrDamaged, info.Key, object.err)
			}
			return nil
		})
		return nil
	})
	if failure := reads.Wait(); failure != nil {
		err = failure
	}
	return last, vanished, err
}

func (r *contentsReader) addTail(number uint64, data []byte) error {
	commits, err := decodeTail(number, data)
	for _, c := range commits {
		r.addEntry(c.Entry)
	}
	return err
}

func (r *contentsReader) addOwnSlot(slot uint64, data []byte) error {
	if !lane.IsSlot(data) {
		return r.addBatches([]lane.Batch{{Number: slot, Data: data}})
	}
	batches, err := lane.DecodeSlot(slot, data)
	return errors.Join(err, r.addBatches(batches))
}

func (r *contentsReader) addBatches(batches []lane.Batch) error {
	for _, b := range batches {
		decoded, err := decodeBatch(b.Number, b.Data)
		if err != nil {
			return err
		}
		for _, e := range decoded.entries {
			r.addEntry(e)
		}
	}
	return nil
}
