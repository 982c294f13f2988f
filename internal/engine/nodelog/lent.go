package nodelog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"

	"sluice.dev/sluice/internal/base/record"
)

// This file has the one rule for deleting tail objects: no record may name one, from its author's on along the wills that lent it.
// An heir's record names a loan before its giver's will, and only then may the giver's drop it. So whoever drops an object last sees that it was last.

// tailKeys lists the tail objects that the record of a node names.
func (s State) tailKeys(node string) []string {
	return append(loanKeys(s.Borrowed), tailKeys(node, s.Tails)...)
}

func loanKeys(loans []Loan) (keys []string) {
	for _, loan := range loans {
		keys = append(keys, tailKeys(loan.Author, loan.Tails)...)
	}
	return keys
}

// unnamed returns those of some tail objects that may be deleted. The node's record has been swapped to state, and named them or is their author's.
// With an error it still returns those that it is sure of.
func unnamed(ctx context.Context, s record.Store, node string, state State, keys []string) (free []string, _ error) {
	type namer struct {
		State
		keys []string
	}
	namers := map[string]namer{node: {state, state.tailKeys(node)}}
	var failure error
	namedFrom := func(node, key string) bool {
		for {
			n, known := namers[node]
			if !known {
				if failure != nil {
					return true
				}
				found, err := record.Read[State](ctx, s, StateKey(node))
				if err != nil {
					failure = fmt.Errorf("%s may still name %s: %w", StateKey(node), key, err)
					return true
				}
				n = namer{found.Value, found.Value.tailKeys(node)}
				namers[node] = n
			}
			// Safeguard: sparing the tail objects that an heir names.
			if named := slices.Contains(n.keys, key); named || n.Will == nil || !slices.Contains(n.Lent, authorOf(key)) {
				return named
			}
			node = n.Will.Heir.Name // A node that has begun a will borrows nothing, so this ends.
		}
	}
	for _, key := range keys {
		// The first look mostly settles it, with one read.
		// Safeguard: sparing the tail objects that a giver names.
		if !namedFrom(node, key) && !namedFrom(authorOf(key), key) {
			free = append(free, key)
		}
	}
	return free, failure
}

func authorOf(tailKey string) string { return path.Base(path.Dir(tailKey)) }

// deleteUnnamed deletes, in one request, some slots and the tail objects that are unnamed.
func deleteUnnamed(ctx context.Context, s record.Store, node string, state State, slots, tails []string) error {
	free, err := unnamed(ctx, s, node, state, tails)
	return errors.Join(err, s.Delete(ctx, append(slots, free...)))
}

// TidyLender reports whether a node has lent tail objects, and its log has ended and is needed no more. If so it deletes all that no heir names.
func TidyLender(ctx context.Context, s record.Store, node string) (bool, error) {
	state, err := record.Read[State](ctx, s, StateKey(node))
	if err != nil || !state.Value.emptied() || len(state.Value.Lent) == 0 {
		return false, nil //nolint:nilerr // Its fencer reports that.
	}
	return true, deleteFound(ctx, s, node, state.Value, nil, isSealAt(state.Value.End), math.MaxUint64)
}
