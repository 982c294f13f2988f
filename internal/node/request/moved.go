package request

import (
	"context"
	"errors"
	"net/http"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellmove"
)

// Commit runs the attempt's Job up to its commit point, or answers for a cell that has moved to another fleet.
func (q *Attempt) Commit(ctx context.Context, k *kernel.Live, cell string, j kernel.Job[reply.Answer]) (reply.Answer, engine.Proof, error) {
	a, proof, err := q.commit(ctx, k, cell, j)
	if fenced, ok := errors.AsType[kernel.FencedError](err); ok && fenced.HasMoved() {
		if a, proof, err = q.AnswerIfFenced(ctx, k); a.Status == 0 && err == nil {
			err = kernel.FencedError{} // It has come back meanwhile.
		}
	}
	return a, proof, err
}

// AnswerIfFenced says where the cell has moved to, or fails if it is moving. For any other cell the answer has no status.
// The client will write at the new place, so the answer must wait for the proof.
func (q *Attempt) AnswerIfFenced(ctx context.Context, k *kernel.Live) (reply.Answer, engine.Proof, error) {
	return kernel.Read(ctx, k, sched.Request, q.Cell, kernel.ReadJob[reply.Answer]{Job: kernel.Job[reply.Answer]{Run: q.tellOfMove}})
}

func (q *Attempt) tellOfMove(c *kernel.Call) (reply.Answer, error) {
	fence, err := c.Fence()
	if fence.Phase == "" || err != nil {
		return reply.Answer{}, err
	}
	// Safeguard: a retry is not told to go elsewhere.
	if !fence.HasMoved() || q.Retried { // An earlier attempt may have run before the move, and its record has left with the cell.
		return reply.Answer{}, kernel.FencedError{Fence: fence}
	}
	a := reply.Own(c.Stamp(), http.StatusGone, fence.String())
	a.Header.Set(cellmove.Header, fence.Other.String())
	a.Header.Set("Cache-Control", "no-store") // The cell may come back.
	return a, nil
}
