// Package mail settles the letters between cells after a restore. It asks the nodes in three rounds, and package letters decides.
//
//  1. The holders of the restored cells say how each cell's records of its mail change. If damage hides that, all cells are asked what they have sent it.
//  2. The holders of the recipients say what those have had.
//  3. The holders of the senders queue the letters that are owed, and say which cannot be set right.
//
// Nothing is saved between the rounds, and each is safe to repeat. So a new leader begins again with the first.
package mail

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

const (
	// perCall bounds the cells or pairs of one order, so that a cell with very many senders fits in several.
	perCall = 1000
	// perPass bounds the pairs that go through the last two rounds together, each of which copies them.
	perPass = 250_000
	// maxAnswersPerCell ends the answers about one cell, which a preview's node could give for ever. Each has up to 20,000 pairs.
	maxAnswersPerCell = 100
	// Every range is told of all the senders that are looked for, so there may be at most maxLocated.
	maxLocated     = 5000
	locatePatience = 10 * time.Second
)

// Each calls do for every wanted range, at its holder, and for several at once. It may call it
// again for a range, or for its halves. wanted is true for a range if it is true for a part of it.
type Each func(ctx context.Context, wanted func(keyspace.Range) bool, do func(context.Context, cellops.Node, keyspace.Range) error) error

// Plan is what a restore does to cells.
type Plan struct {
	Moves []letters.Move
	// ToOneTime says that all the cells go back to the same time.
	ToOneTime bool
	// Stranded has the ranges that no node can serve. No sender is looked for in those.
	Stranded cellops.Damaged
}

// Preview returns the letters that a plan would leave missing or extra if it were carried out now. It changes nothing.
func Preview(ctx context.Context, each Each, plan Plan) ([]letters.Break, error) {
	breaks, _, err := rounds{each, letters.Scope{Preview: true}}.run(ctx, plan)
	return breaks, err
}

// Settle queues the letters that a restore owes, and returns those that it leaves missing or extra. The restore must
// have taken all the cells that it will take, and must still hold their mail. Cells that it has not taken are passed over,
// and so are those whose past can no longer be read. settled counts the others.
func Settle(ctx context.Context, each Each, id int, plan Plan) (_ []letters.Break, settled int, _ error) {
	return rounds{each, letters.Scope{Restore: id}}.run(ctx, plan)
}

type rounds struct {
	each  Each
	scope letters.Scope
}

func (r rounds) run(ctx context.Context, plan Plan) (_ []letters.Break, cells int, _ error) {
	changes, err := r.askRestored(ctx, plan.Moves)
	if err != nil {
		return nil, 0, fmt.Errorf("comparing the cells' mail: %w", err)
	}
	for i, c := range changes { // The parts of one cell's follow each other.
		if i == 0 || c.Cell != changes[i-1].Cell {
			cells++
		}
	}
	letters.Locate(changes, r.locate(ctx, letters.Unlocated(changes)))
	if !r.scope.Preview { // This may read every cell, and a preview has letters.Hidden in its place.
		sent, err := r.askSenders(ctx, letters.HiddenRecipients(changes), plan.Stranded)
		if err != nil {
			return nil, 0, fmt.Errorf("looking for the senders of damaged cells: %w", err)
		}
		letters.AddSenders(changes, sent)
	}
	pairs, breaks := letters.Join(changes, plan.ToOneTime)
	moves := map[cellops.CellID]letters.Move{}
	for _, m := range plan.Moves {
		moves[m.Cell] = m
	}
	for some := range slices.Chunk(pairs, perPass) {
		answered, err := r.askRecipients(ctx, some, moves)
		if err != nil {
			return nil, 0, fmt.Errorf("asking what recipients have had: %w", err)
		}
		more, err := r.orderSenders(ctx, answered, moves)
		if err != nil {
			return nil, 0, fmt.Errorf("settling with senders: %w", err)
		}
		breaks = append(breaks, more...)
	}
	slices.SortFunc(breaks, letters.Break.Compare)
	return breaks, cells, nil
}

func (r rounds) askRestored(ctx context.Context, moves []letters.Move) ([]letters.Changes, error) {
	var mu sync.Mutex
	var all []letters.Changes
	seen := map[cellops.CellID]bool{}
	cellOf := func(m letters.Move) cellops.CellID { return m.Cell }
	err := atHolders(ctx, r, moves, cellOf, func(ctx context.Context, node cellops.Node, scope letters.Scope, moves []letters.Move) error {
		found, err := changesOf(ctx, node, letters.ChangesOrder{Scope: scope, Moves: moves})
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		all = append(all, slices.DeleteFunc(found, func(c letters.Changes) bool { return seen[c.Cell] })...)
		for _, m := range moves {
			seen[m.Cell] = true
		}
		return nil
	})
	return all, err
}

// changesOf repeats an order until its answers have been through all its moves.
func changesOf(ctx context.Context, node cellops.Node, order letters.ChangesOrder) (all []letters.Changes, _ error) {
	for unfinished := 0; len(order.Moves) > 0; unfinished++ {
		if unfinished == maxAnswersPerCell {
			return nil, fmt.Errorf("%w: one cell has mail with too many others", rpc.ErrTooLong)
		}
		answer, err := rpc.Call[letters.ChangesAnswer](ctx, node.Client, node.Addr, letters.ChangesPath, order)
		if err != nil {
			return nil, err
		}
		if answer.Done < 0 || answer.Done > len(order.Moves) || answer.Done == 0 && answer.Skip <= order.Skip {
			return nil, errors.New("a node's answer does not follow from its order")
		}
		if answer.Done > 0 {
			unfinished = 0
		}
		all = append(all, answer.Cells...)
		order.Moves, order.Skip = order.Moves[answer.Done:], answer.Skip
	}
	return all, nil
}

// locate looks in every range for senders whose letters only nodes of an earlier version have taken. Those that it does not
// find are listed by their digests. So it gives up in time, and a restore does not wait for ranges that it has nothing to do with.
func (r rounds) locate(ctx context.Context, senders []cellops.CellID) map[letters.Check]cellops.CellID {
	if len(senders) == 0 || len(senders) > maxLocated {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, locatePatience)
	defer cancel()
	var mu sync.Mutex
	found := map[letters.Check]cellops.CellID{}
	_ = r.each(ctx, func(keyspace.Range) bool { return true }, func(ctx context.Context, node cellops.Node, span keyspace.Range) error {
		order := letters.LocateOrder{Scope: r.scope, Cells: senders}
		order.Range = span
		ids, err := rpc.Call[[]cellops.CellID](ctx, node.Client, node.Addr, letters.LocatePath, order)
		mu.Lock()
		defer mu.Unlock()
		for _, id := range ids {
			found[id.Check] = id
		}
		return err
	})
	mu.Lock()
	defer mu.Unlock()
	return maps.Clone(found)
}

// askRecipients returns the pairs with what their recipients have had.
func (r rounds) askRecipients(ctx context.Context, pairs []letters.Pair, moves map[cellops.CellID]letters.Move) ([]letters.Pair, error) {
	var mu sync.Mutex
	answered := map[[2]cellops.CellID]letters.Pair{}
	cellOf := func(p letters.Pair) cellops.CellID { return p.To.Cell }
	err := atHolders(ctx, r, pairs, cellOf, func(ctx context.Context, node cellops.Node, scope letters.Scope, pairs []letters.Pair) error {
		order := letters.HadOrder{Scope: scope}
		for _, p := range pairs {
			var target cellops.Position
			if scope.Preview && p.To.Restored {
				target = moves[p.To.Cell].To
			}
			order.Questions = append(order.Questions, p.Question(target))
		}
		answers, err := rpc.Call[[]letters.HadAnswer](ctx, node.Client, node.Addr, letters.HadPath, order)
		if err != nil {
			return err
		}
		if len(answers) != len(pairs) {
			return fmt.Errorf("a node gave %d answers to %d questions", len(answers), len(pairs))
		}
		mu.Lock()
		defer mu.Unlock()
		for i, p := range pairs {
			answered[[2]cellops.CellID{p.From.Cell, p.To.Cell}] = p.Answered(answers[i], scope)
		}
		return nil
	})
	return slices.Collect(maps.Values(answered)), err
}

func (r rounds) orderSenders(ctx context.Context, pairs []letters.Pair, moves map[cellops.CellID]letters.Move) ([]letters.Break, error) {
	var mu sync.Mutex
	found := map[[2]cellops.CellID][]letters.Break{}
	cellOf := func(p letters.Pair) cellops.CellID { return p.From.Cell }
	err := atHolders(ctx, r, pairs, cellOf, func(ctx context.Context, node cellops.Node, scope letters.Scope, pairs []letters.Pair) error {
		order := letters.SettleOrder{Scope: scope, Pairs: pairs}
		for _, p := range pairs {
			if p.From.Restored {
				order.Moves = append(order.Moves, moves[p.From.Cell])
			}
		}
		order.Moves = slices.Compact(order.Moves)
		breaks, err := rpc.Call[[]letters.Break](ctx, node.Client, node.Addr, letters.SettlePath, order)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		for _, p := range pairs { // This may be a repeat.
			delete(found, [2]cellops.CellID{p.From.Cell, p.To.Cell})
		}
		for _, b := range breaks {
			pair := [2]cellops.CellID{b.From, b.To}
			found[pair] = append(found[pair], b)
		}
		return nil
	})
	return slices.Concat(slices.Collect(maps.Values(found))...), err
}

// atHolders calls do with the items of each range, up to perCall at a time, and with the node that holds their cells.
func atHolders[Item any](ctx context.Context, r rounds, items []Item, cellOf func(Item) cellops.CellID,
	do func(context.Context, cellops.Node, letters.Scope, []Item) error,
) error {
	if len(items) == 0 {
		return nil
	}
	items = slices.SortedFunc(slices.Values(items), func(a, b Item) int { return cellOf(a).Compare(cellOf(b)) })
	within := func(span keyspace.Range) []Item {
		return keyspace.Within(items, span, func(item Item) keyspace.Hash { return cellOf(item).Hash })
	}
	wanted := func(span keyspace.Range) bool { return len(within(span)) > 0 }
	return r.each(ctx, wanted, func(ctx context.Context, node cellops.Node, span keyspace.Range) error {
		scope := r.scope
		scope.Range = span
		for some := range slices.Chunk(within(span), perCall) {
			if err := do(ctx, node, scope, some); err != nil {
				return err
			}
		}
		return nil
	})
}
