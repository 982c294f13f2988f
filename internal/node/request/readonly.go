package request

import (
	"context"
	"errors"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
)

// access is what App.Detached and App.ReadOnly have said of a request.
type access uint8

const (
	unasked access = iota
	mayWrite
	onlyReads
	isDetached
)

// mayBeReadOnly is false for a WebSocket's handshake, which is a GET but saves its socket.
func (q *Attempt) mayBeReadOnly() bool { return q.program.App.Has(app.OnReadOnly) && q.Socket.Op == 0 }

// askAccess runs App.Detached and App.ReadOnly.
func (q *Attempt) askAccess(ctx context.Context, c *kernel.Call) (access, error) {
	if detached, err := q.askDetached(ctx, c); detached || err != nil {
		return isDetached, err
	}
	if !q.mayBeReadOnly() {
		return mayWrite, nil
	}
	var out app.Outcome
	target, err := q.target() // App.Admit may have changed the URL that it was given.
	if err == nil {
		out, err = c.Deliver(ctx, app.Event{Kind: app.OnReadOnly, Request: q.forApp(app.OnReadOnly, target, nil).Request})
	}
	if out.OK {
		return onlyReads, err
	}
	return mayWrite, err
}

// restrict holds the handler to what App.ReadOnly says, also in the cell's turn. A rehearsal has yet to ask, and does so here.
func (q *Attempt) restrict(ctx context.Context, c *kernel.Call) (err error) {
	said := q.access
	// Safeguard: a rehearsal asks App.ReadOnly.
	if said == unasked {
		said, err = q.askAccess(ctx, c)
	}
	if said == isDetached && err == nil { // Only a trial gets here.
		return kernel.VoidError{Cause: ErrDetached}
	}
	if said == onlyReads {
		c.ForbidWrites()
	}
	return err
}

// commit runs the attempt's Job up to its commit point. A request that only reads runs on a snapshot, unless the cell
// must first be migrated, or may have to record the request: its Idempotency-Key, or that an earlier attempt may have run.
func (q *Attempt) commit(ctx context.Context, k *kernel.Live, cell string, j kernel.Job[reply.Answer]) (reply.Answer, engine.Proof, error) {
	// Safeguard: a read that must be recorded takes a turn.
	if q.access == onlyReads && !q.keyed() && !q.Retried {
		a, proof, err := kernel.Read(ctx, k, sched.Request, cell, kernel.ReadJob[reply.Answer]{Job: j})
		if !errors.Is(err, kernel.ErrNeedsTurn) {
			return a, proof, err
		}
	}
	return kernel.CommitRequest(ctx, k, cell, j)
}
