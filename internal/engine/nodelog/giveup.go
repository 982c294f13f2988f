package nodelog

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/lane"
	"sluice.dev/sluice/internal/protocol/lease"
)

// GiveUp says in the record of a fenced node that an operator accepts the loss of whatever its log lacks.
// Each later fencer then ends the log, recovers what it can read, and may delete the rest.
func GiveUp(ctx context.Context, s record.Store, node string) error {
	state, err := record.Read[State](ctx, s, StateKey(node))
	if err == nil && state.Value.Phase == Open {
		err = fmt.Errorf("the log of %s is not fenced", node)
	}
	if err == nil {
		_, err = (&Remains{node: node, state: state}).amend(ctx, s, func(s *State) { s.GivenUp = true })
	}
	return err
}

// GivenUp reports whether GiveUp has been called.
func (r *Remains) GivenUp() bool { return r.state.Value.GivenUp }

// Salvage is Tail for a log that may have holes. Of each cell it keeps one run of commits that follow each
// other: the last that begins with a whole file, or else the first. That may not follow the lease's packs.
func (r *Remains) Salvage(l lease.Lease) []patch.Delta {
	runs, broken := map[string][]patch.Delta{}, map[string]bool{}
	type commitID struct {
		cell     string
		from, to uint64
	}
	var cells []string
	seen := map[commitID]bool{}
	for _, d := range r.commitsAfter(l) {
		id := commitID{d.Cell, d.From, d.To}
		switch run := runs[d.Cell]; {
		case len(run) == 0:
			runs[d.Cell], cells = []patch.Delta{d}, append(cells, d.Cell)
		case !broken[d.Cell] && d.Follows(run[len(run)-1]):
			runs[d.Cell] = append(run, d)
		case d.Keep == 0:
			runs[d.Cell], broken[d.Cell] = []patch.Delta{d}, false
		case seen[id]: // A stand-in for a lost record may name two objects that have it.
		default:
			broken[d.Cell] = true
		}
		seen[id] = true
	}
	var tail []patch.Delta
	for _, cell := range cells {
		tail = append(tail, runs[cell]...)
	}
	return tail
}

// pastAll returns the first number after every batch that the store still has of a node. A log whose end is lost is sealed there,
// since a seal in a hole would not stop the node.
func (c carried) pastAll(ctx context.Context, s record.Store, node string, from uint64) (uint64, error) {
	for number := range c.batches {
		from = max(from, number+1)
	}
	slots, err := ownSlots(node).list(ctx, s, from)
	return head(slots, from), err
}

// mayBeNeeded reports whether any node's record still names a lane. It reads them all, so it is only for a lane whose slots cannot tell.
func mayBeNeeded(ctx context.Context, s record.Store, id string) (needed bool, _ error) {
	err := s.Walk(ctx, StateKey(""), "", func(info bucket.Info) error {
		state, err := record.Read[State](ctx, s, StateKey(path.Base(info.Key)))
		needed = needed || slices.ContainsFunc(state.Value.lanesNeeded(), func(name lane.Name) bool { return name.ID == id })
		if errors.Is(err, bucket.ErrNotFound) {
			return nil
		}
		return err
	})
	return needed, err
}
