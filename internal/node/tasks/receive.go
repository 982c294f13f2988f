package tasks

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/link"
)

// Hear notes that a task's news has come, which shows that the task is alive even if the node then refuses it.
// The caller calls the result once it has answered.
func (rn *Runner) Hear(r *link.Request) (answered func()) {
	return rn.roster.heartbeats.Arrived(delivery.SenderOf(r.Body))
}

// Receive takes in a task's progress, and then its result.
func (rn *Runner) Receive(ctx context.Context, r *link.Request) (*link.Response, error) {
	turns := &keptTurn{kernel: rn.kernel, cell: r.Cell}
	in, err := delivery.NewIntake(r, turns, rn.sampler)
	if err != nil {
		return nil, err
	}
	rn.kernel.Stats.Touch()
	recorded := in.TakeItems(ctx, ProgressJob)
	if recorded {
		recorded = in.Run(ctx, newsJob(in.Parcel))
	}
	turns.leave()
	if recorded && in.Result.State != delivery.UnderWay {
		// It only spares the result a wait for the next tick. The receipt must not wait in the backlog with it: a retired node waits for that.
		go rn.fireTimer(r.Cell)
	}
	return in.Receipt(ctx)
}

// keptTurn gets the jobs of one parcel their turns in its cell.
//
// A task's news is only in the memory of a node that is about to exit. So it waits for as long as it takes, and then keeps the turn for as
// long as it has waited, up to delivery.IntakeTime. A busy cell thus takes many parts after one wait, and gives them at most half of its time.
type keptTurn struct {
	kernel *kernel.Live
	cell   string

	// kept says that the parcel has turn, which it gives up after the first job that ends after until.
	kept  bool
	turn  sched.Turn
	until time.Time
}

// Commit runs the parcel's next job. The caller must call leave after the last.
func (t *keptTurn) Commit(ctx context.Context, j delivery.Job) (reply.Answer, engine.Proof, error) {
	j.Arrived = time.Now()
	if !t.kept {
		turn, err := t.kernel.Scheduler.EnterPatiently(ctx, t.cell)
		if err != nil {
			return reply.Answer{}, nil, err
		}
		t.kept, t.turn, t.until = true, turn, turn.Since.Add(min(turn.Since.Sub(j.Arrived), delivery.IntakeTime))
	}
	a, proof, err := kernel.CommitInTurn(ctx, t.kernel, t.turn, j)
	if !time.Now().Before(t.until) {
		t.leave()
	}
	return a, proof, err
}

func (t *keptTurn) Keeps() bool { return t.kept }

func (t *keptTurn) leave() {
	if t.kept {
		t.kept = false
		t.turn.Leave()
	}
}
