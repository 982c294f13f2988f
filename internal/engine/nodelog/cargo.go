package nodelog

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/lane"
)

// lightCargo is how many bytes of a lane are kept without asking whether they are needed. A relay bounds
// the batches that are. But a lane whose trim mark is held back has any amount that its nodes have passed.
const lightCargo = 64 << 20

// cargo is all that a lane has and a node may need, by node.
type cargo struct {
	batches map[string]map[uint64]lane.Batch
	// loaded has the slots that those came from. A slot never changes.
	loaded map[uint64]bool
	// damage, if any, is that of the last bad slot. It cannot hide the end of a log that goes on in a slot from clear on.
	damage error
	clear  uint64
	// last has the first slot in which each node's highest batch is.
	last map[string]sighting
	// needed has the first batch that each node's record had not passed, if it has been read. unasked bytes have been added since.
	needed  map[string]uint64
	unasked int
}

type sighting struct{ batch, slot uint64 }

func newCargo() *cargo {
	return &cargo{batches: map[string]map[uint64]lane.Batch{}, loaded: map[uint64]bool{}, last: map[string]sighting{}, needed: map[string]uint64{}}
}

// load adds to c the slots that it lacks.
func (v laneView) load(ctx context.Context, s record.Store, c *cargo) error {
	state := v.state.Value
	if state.Trim > state.Next || v.gap()-state.Trim > maxTailSlots {
		return fmt.Errorf("%w: lane %s runs from slot %d to %d", record.ErrDamaged, v.id, state.Trim, v.gap())
	}
	lacking := slices.DeleteFunc(v.saved(state.Trim), func(slot uint64) bool { return c.loaded[slot] })
	return v.scan(ctx, s, lacking, func(slot uint64, batches []lane.Batch, damage error) {
		if c.loaded[slot] = damage == nil; damage != nil && slot+state.Window >= c.clear {
			c.damage, c.clear = damage, slot+state.Window
		}
		for _, b := range batches {
			c.add(slot, b)
		}
		if c.unasked > lightCargo {
			c.lighten(ctx, s)
		}
	})
}

// unload returns all that the lane has. It adds to c, which may have some of the slots already.
func (v laneView) unload(ctx context.Context, s record.Store, c *cargo) (*cargo, error) {
	err := v.load(ctx, s, c)
	if err == nil && c.damage != nil {
		// The slots may have been deleted meanwhile, and then nobody needs them.
		if now, err := readLaneState(ctx, s, v.id); err == nil && now.Value.Phase == Sealed {
			return &cargo{}, nil
		}
	}
	return c, err
}

func (c *cargo) add(slot uint64, b lane.Batch) {
	if c.batches[b.Node] == nil {
		c.batches[b.Node] = map[uint64]lane.Batch{}
	}
	if _, again := c.batches[b.Node][b.Number]; !again && b.Number >= c.needed[b.Node] {
		b.Data = bytes.Clone(b.Data) // The slot has copies too, which need not be kept.
		c.batches[b.Node][b.Number] = b
		c.unasked += len(b.Data)
	}
	if last, seen := c.last[b.Node]; !seen || b.Number > last.batch || b.Number == last.batch && slot < last.slot {
		c.last[b.Node] = sighting{b.Number, slot}
	}
}

func (c *cargo) of(node string) (closed lane.Closed) {
	for _, b := range c.batches[node] {
		closed.Batches = append(closed.Batches, b)
	}
	if c.damage != nil && c.last[node].slot < c.clear {
		closed.Damage = c.damage.Error()
	}
	return closed
}

// lighten drops the batches that their nodes' records have passed, and later ones of those too. No fencer needs them: a trim mark only rises.
func (c *cargo) lighten(ctx context.Context, s record.Store) {
	nodes := slices.Sorted(maps.Keys(c.batches))
	needed := make([]uint64, len(nodes))
	var reads errgroup.Group
	reads.SetLimit(parallelReads)
	for i, node := range nodes {
		reads.Go(func() error {
			needed[i], _ = FirstNeeded(ctx, s, node) // A record that cannot be read has passed nothing.
			return nil
		})
	}
	_ = reads.Wait() // None fails.
	for i, node := range nodes {
		c.needed[node] = max(c.needed[node], needed[i])
		maps.DeleteFunc(c.batches[node], func(number uint64, _ lane.Batch) bool { return number < c.needed[node] })
	}
	c.unasked = 0
}
