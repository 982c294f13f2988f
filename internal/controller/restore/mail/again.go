package mail

import (
	"context"
	"errors"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

// QueueAgain has every cell queue the letters that a repair is about to cost their recipients, but for those of stranded ranges.
func QueueAgain(ctx context.Context, each Each, setbacks letters.Setbacks, stranded cellops.Damaged) error {
	return each(ctx, outside(stranded), func(ctx context.Context, node cellops.Node, span keyspace.Range) error {
		for order := (letters.AgainOrder{Range: span, Setbacks: setbacks}); ; {
			next, err := rpc.Call[string](ctx, node.Client, node.Addr, letters.AgainPath, order)
			if next == "" || err != nil {
				return err
			} else if next <= order.After {
				return errors.New("a node's answer does not follow from its order")
			}
			order.After = next
		}
	})
}

// outside picks the ranges that are not stranded.
func outside(stranded cellops.Damaged) func(keyspace.Range) bool {
	return func(span keyspace.Range) bool {
		_, _, within := keyspace.Lookup(stranded, span.First(), span.Depth())
		return !within
	}
}
