package mail

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

// askSenders finds the letters that only the damaged states of some recipients had had. What it
// cannot find, as in a stranded range or on a node of 0.5.0, is left to each recipient's letters.Hidden.
func (r rounds) askSenders(ctx context.Context, recipients []letters.End, stranded cellops.Damaged) (all []letters.SentSince, _ error) {
	var mu sync.Mutex
	note := func(sent []letters.SentSince) error {
		mu.Lock()
		defer mu.Unlock()
		if all = append(all, sent...); len(all) > maxClaims {
			return fmt.Errorf("%w: the damaged cells have had mail from too many others", rpc.ErrTooLong)
		}
		return nil
	}
	for some := range slices.Chunk(recipients, maxLocated) {
		err := r.each(ctx, outside(stranded), func(ctx context.Context, node cellops.Node, span keyspace.Range) error {
			order := letters.SendersOrder{Scope: r.scope, Recipients: some}
			for order.Range = span; ; {
				answer, err := rpc.Call[letters.SendersAnswer](ctx, node.Client, node.Addr, letters.SendersPath, order)
				if refusal, refused := errors.AsType[*rpc.Error](err); refused && refusal.Status == http.StatusNotFound {
					return nil
				} else if err != nil {
					return err
				} else if answer.Next != "" && answer.Next <= order.After {
					return errors.New("a node's answer does not follow from its order")
				}
				if err := note(answer.Sent); err != nil || answer.Next == "" {
					return err
				}
				order.After = answer.Next
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}
