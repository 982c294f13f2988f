package mail

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

// maxClaims bounds the leader's memory.
const maxClaims = 2_000_000

var errTooManyClaims = fleet.ConflictError("over 2 million pairs of cells have had mail: name fewer cells")

// Compare returns the letters that other cells have delivered to the subjects or had from them, and that the subjects have no record of.
// It reads every cell, and changes nothing.
func Compare(ctx context.Context, each Each, subjects letters.Subjects) ([]letters.Break, error) {
	claims, found, err := askWitnesses(ctx, each, subjects)
	if err != nil {
		return nil, fmt.Errorf("reading the cells' mail: %w", err)
	}
	var mu sync.Mutex
	subjectOf := func(c letters.Claim) cellops.CellID { return c.Subject }
	err = atHolders(ctx, rounds{each: each}, claims, subjectOf, func(ctx context.Context, node cellops.Node, scope letters.Scope, claims []letters.Claim) error {
		breaks, err := rpc.Call[[]letters.Break](ctx, node.Client, node.Addr, letters.CheckPath, letters.CheckOrder{Range: scope.Range, Claims: claims})
		mu.Lock()
		defer mu.Unlock()
		for _, b := range breaks { // This may be a repeat.
			found[b] = true
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("comparing the cells' mail: %w", err)
	}
	return slices.SortedFunc(maps.Keys(found), letters.Break.Compare), nil
}

// askWitnesses also returns a break for each that cannot be read.
func askWitnesses(ctx context.Context, each Each, subjects letters.Subjects) ([]letters.Claim, map[letters.Break]bool, error) {
	var mu sync.Mutex
	claims, hidden := map[[2]cellops.CellID]letters.Claim{}, map[letters.Break]bool{}
	note := func(answer letters.ClaimsAnswer) error {
		mu.Lock()
		defer mu.Unlock()
		for _, c := range answer.Claims {
			claims[[2]cellops.CellID{c.Witness.Cell, c.Subject}] = c
		}
		for _, cell := range answer.Unread {
			hidden[letters.Hidden(cell)] = true
		}
		if len(claims) > maxClaims {
			return errTooManyClaims
		}
		return nil
	}
	err := each(ctx, func(keyspace.Range) bool { return true }, func(ctx context.Context, node cellops.Node, span keyspace.Range) error {
		for order := (letters.ClaimsOrder{Range: span, Subjects: subjects}); ; {
			answer, err := rpc.Call[letters.ClaimsAnswer](ctx, node.Client, node.Addr, letters.ClaimsPath, order)
			switch {
			case err != nil:
				return err
			case answer.Damage != "":
				return fleet.ConflictError(fmt.Sprintf("range %s cannot be read: %s", span, answer.Damage))
			case answer.Next != "" && answer.Next <= order.After:
				return errors.New("a node's answer does not follow from its order")
			}
			if err := note(answer); err != nil || answer.Next == "" {
				return err
			}
			order.After = answer.Next
		}
	})
	return slices.Collect(maps.Values(claims)), hidden, err
}
