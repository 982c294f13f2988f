package tasks

import (
	"context"
	"strings"

	"sluice.dev/sluice/internal/node/celldb/taskdb"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/protocol/link"
)

// Hear notes that a task's news has come, which shows that the task is alive even if the node then refuses it.
// The caller calls the result once it has answered.
func (rn *Runner) Hear(r *link.Request) (answered func()) {
	return rn.roster.heartbeats.Arrived(delivery.SenderOf(r.Body))
}

// Receive takes in a task's progress, and then its result.
func (rn *Runner) Receive(ctx context.Context, r *link.Request) (*link.Response, error) {
	if delivery.SenderOf(r.Body) == detachedSender {
		return rn.tellOfOverwrite(ctx, r)
	}
	waiting := &rn.ownNews
	if relayed := r.Node != ""; relayed {
		waiting = &rn.relayedNews
	}
	turns, leave, err := waiting.enter(ctx, rn.kernel, r.Cell)
	if err != nil {
		return nil, err
	}
	sampler, partJob, lastJob := rn.sampler, ProgressJob, newsJob
	if strings.HasPrefix(delivery.SenderOf(r.Body), keptPrefix) {
		sampler, partJob, lastJob = unsampled{}, rn.roster.Keeper.PartJob, rn.roster.Keeper.NewsJob
	}
	in, err := delivery.NewIntake(r, turns, sampler)
	if err != nil {
		leave()
		return nil, err
	}
	rn.kernel.Stats.Touch()
	turns.brief = false
	recorded := in.TakeItems(ctx, partJob)
	if recorded {
		turns.brief = true
		recorded = in.Run(ctx, lastJob(in.Parcel))
	}
	leave()
	if recorded && in.Result.State != taskdb.UnderWay {
		// It only spares the result a wait for the next tick. The receipt must not wait in the backlog with it: a retired node waits for that.
		go rn.fireTimer(r.Cell)
	}
	return in.Receipt(ctx)
}
