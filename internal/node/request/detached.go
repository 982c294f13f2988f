package request

import (
	"context"
	"errors"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
)

// ErrDetached ends the trial of a sampled request that the release on trial detaches. Its code would reach the outside, so it is not run.
var ErrDetached = errors.New("the release serves the request detached")

// beginning is what a detached request has from BeginDetached.
type beginning struct {
	life  context.Context
	stamp reply.Stamp
}

// mayHaveBegun goes with 504. It is recorded before the app runs, and a node that dies cannot say whether the app did.
const mayHaveBegun = "a detached request with this Idempotency-Key may have run, and does not run again"

// mayBeDetached is false for a WebSocket's handshake.
func (q *Attempt) mayBeDetached() bool { return q.program.App.Has(app.OnDetached) && q.Socket.Op == 0 }

// askDetached runs App.Detached.
func (q *Attempt) askDetached(ctx context.Context, c *kernel.Call) (bool, error) {
	if !q.mayBeDetached() {
		return false, nil
	}
	target, err := q.target()
	if err != nil {
		return false, err
	}
	out, err := c.Deliver(ctx, app.Event{Kind: app.OnDetached, Request: q.forApp(app.OnDetached, target, nil).Request})
	return out.OK, err
}

// IsDetached reports what App.Detached has said in Admit.
func (q *Attempt) IsDetached() bool { return q.access == isDetached }

// Kept returns the attempt as one that may outlast its call, and is charged nothing.
func (q *Attempt) Kept() *Attempt {
	return &Attempt{Request: q.Unlinked(), program: q.program, admitted: q.admitted}
}

// BeginDetached returns once a detached request may run, and has called join in its cell's turn. If the result has a status, the request
// gets that answer instead. Its errors are those of kernel.Transact.
func (q *Attempt) BeginDetached(ctx context.Context, k *kernel.Live, join func(*kernel.Call) context.Context) (reply.Answer, error) {
	q.key, q.held = keyOf(q.Request, q.program.App.Has(app.OnAdmit), q.caller), k.Scheduler.Memory.Reserve()
	defer q.held.Release()
	if gone, proof, err := q.AnswerIfFenced(ctx, k); err != nil {
		return reply.Answer{}, err
	} else if gone.Status != 0 {
		return gone, kernel.ProveForApp(ctx, proof)
	}
	records := q.Retried || q.keyed()
	a, proof, err := kernel.Commit(ctx, k, sched.Request, q.Cell, kernel.Job[reply.Answer]{
		Arrived: time.Now(), Expires: q.Expires, Blind: !records,
		Run: func(c *kernel.Call) (reply.Answer, error) {
			if q.life, q.stamp = join(c), c.Stamp(); !records {
				return reply.Answer{}, nil
			}
			return q.recordBeginning(c)
		},
	})
	switch {
	case err != nil:
		return reply.Answer{}, err
	case records:
		return a, kernel.ProveForApp(ctx, proof)
	}
	// The app gets nothing of the cell, so it waits for no write. But a node that has lost the cell may be of an older release than its clients have seen.
	if q.stamp, err = k.StampHeld(ctx, q.Cell); err != nil {
		return reply.Answer{}, k.Refusal(err)
	}
	return reply.Answer{}, nil
}

// recordBeginning keeps the request's repeats from running, and its earlier attempts, which another release may have served in a transaction.
func (q *Attempt) recordBeginning(c *kernel.Call) (reply.Answer, error) {
	if q.HasEnded(c.View.BeganAge) {
		return reply.Answer{}, errEnded
	}
	c.StaysEmpty = kernel.IsEmpty(c.View.Info())
	before, err := q.recall(c)
	if before.Status != 0 || err != nil {
		return before.Answer, err
	}
	switch lost, err := q.mayBeLost(c); {
	case err != nil:
		return reply.Answer{}, err
	case lost:
		return reply.Own(c.Stamp(), http.StatusGatewayTimeout, errRecordLost.Error()), nil
	case before.spent:
		return answerTo(c.Stamp(), errKeySpent, reply.Answer{}), nil
	case before.fenced:
		return answerTo(c.Stamp(), errOvertaken, reply.Answer{}), nil
	case !q.keyed():
		return reply.Answer{}, q.fence(c)
	}
	unknown := reply.Own(c.Stamp(), http.StatusGatewayTimeout, mayHaveBegun)
	unknown.LeadsOn = true // Its answer may be a redirect.
	return reply.Answer{}, q.remember(c, before, unknown, true)
}

// ServeDetached runs App.Serve in the call of a task.
func (q *Attempt) ServeDetached(ctx context.Context, c *kernel.Call, w *Streamer) error {
	target, err := q.target()
	if err != nil {
		return err
	}
	c.Caller = q.caller
	c.View.Conduct.Asked(q.Request, target.Path, c.Vocabulary)
	defer kernel.Host{Call: c}.SetDefaultRoute("Serve")
	event := q.forApp(app.OnServe, target, nil)
	event.Answer, event.Life = w, q.life
	if err := c.Notify(ctx, event); err != nil {
		return err
	}
	// A 4xx is no evidence: any new release answers so to the sessions that the old one had in memory.
	if status := w.Status(); status >= http.StatusInternalServerError {
		c.View.Conduct.Answered(reply.Answer{Status: status})
		c.Complain("a detached request failed", ErrAppFailed, "status", status)
		return ErrAppFailed
	}
	return nil
}
