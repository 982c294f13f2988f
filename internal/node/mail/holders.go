package mail

import (
	"context"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/routes"
)

// A route may be unknown or out of date, so senders without an answer are asked again after rests that double from firstRest, within askTime.
const firstRest, askTime = 250 * time.Millisecond, answerTime + 2*time.Second

// AskHolders returns an Inquirer.Others that finds the senders' nodes in a view.
func AskHolders(view *routes.View, client *rpc.Client) func(context.Context, Question) []Queue {
	return func(ctx context.Context, q Question) (queues []Queue) {
		ctx, cancel := context.WithTimeout(ctx, askTime)
		defer cancel()
		for rest := firstRest; ; rest *= 2 {
			answered := askOnce(ctx, view, client, q)
			queues, q = append(queues, answered...), q.without(answered)
			for _, id := range q.Senders {
				view.Doubt(view.Find(id.Hash), id.Hash, rest)
			}
			if len(q.Senders) == 0 || clock.Sleep(ctx, clock.System(), rest) != nil {
				return queues
			}
		}
	}
}

func askOnce(ctx context.Context, view *routes.View, client *rpc.Client, q Question) (queues []Queue) {
	byHolder := map[lease.Node][]cellops.CellID{}
	for _, id := range q.Senders {
		if holder := view.Find(id.Hash).Node; holder.Addr != "" {
			byHolder[holder] = append(byHolder[holder], id)
		}
	}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for holder, senders := range byHolder {
		calls.Go(func() {
			answered, err := rpc.Call[[]Queue](ctx, client, holder.Addr, waitingPath, Question{Node: holder.Name, To: q.To, Senders: senders})
			if err != nil { // They are asked again.
				return
			}
			mu.Lock()
			defer mu.Unlock()
			queues = append(queues, answered...)
		})
	}
	calls.Wait()
	return queues
}
