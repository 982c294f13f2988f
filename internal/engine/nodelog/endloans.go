package nodelog

import (
	"context"
	"errors"
	"slices"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/lease"
)

// endLoans gives a frozen log one tail object of its own, with all that it has borrowed. A build of protocol 6 can then read its record.
func endLoans(ctx context.Context, s record.Store, node string, state record.Record[State]) error {
	for len(state.Value.Borrowed) > 0 && state.Value.Will == nil {
		frozen := state.Value
		commits, damage, err := readKept(ctx, s, node, frozen)
		if err != nil {
			return err
		}
		if damage != nil {
			now, err := record.Read[State](ctx, s, StateKey(node))
			if err != nil || now.Revision == state.Revision {
				return errors.Join(err, damage)
			}
			state = now // Another fencer may have deleted them rightly.
			continue
		}
		// The node may still be uploading the number before this one.
		// Safeguard: a number that the lost node cannot use.
		number := frozen.Tails.To + 1
		if err := saveTail(ctx, s, node, number, commits); err != nil {
			return err
		}
		next := frozen
		next.Borrowed, next.Tails = nil, Tails{number, number + 1}
		if state, err = record.Swap(ctx, s, StateKey(node), state, next); err == nil {
			_ = deleteUnnamed(ctx, s, node, next, nil, frozen.tailKeys(node)) // The janitor finds what is left.
		} else if !errors.Is(err, record.ErrConflict) {
			return err
		}
	}
	return nil
}

// readKept returns the commits of all the tail objects that a record names. A loan that no lease can need may be missing.
func readKept(ctx context.Context, s record.Store, node string, state State) (commits []Logged, damage, _ error) {
	loans, err := readLoans(ctx, s, state.Borrowed)
	if err != nil {
		return nil, nil, err
	}
	reader := lease.NewReader(s)
	for _, loan := range loans {
		if commits = append(commits, slices.Concat(loan.commits...)...); loan.damage == nil {
			continue
		}
		for span, share := range loan.Shares {
			leaves, err := reader.Leaves(ctx, span)
			if err != nil {
				return nil, nil, err
			}
			for _, leaf := range leaves {
				if _, needed := loan.carriedBy(leaf.Value); needed || leaf.Value.Epoch < share.CarriedAs {
					return nil, loan.damage, nil
				}
			}
		}
	}
	own, err := readTails(ctx, s, node, state.Tails)
	return append(commits, slices.Concat(own.commits...)...), own.damage, err
}
