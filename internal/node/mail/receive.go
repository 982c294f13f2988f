package mail

import (
	"context"
	"errors"
	"strconv"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/hold"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/link"
)

// Receive takes in a parcel of letters.
func (s *Service) Receive(ctx context.Context, r *link.Request) (*link.Response, error) {
	in, err := delivery.NewIntake(r, separateTurns{s.kernel, r.Cell}, s.sampler)
	if err != nil {
		return nil, err
	}
	done := s.holds.NoteArrival(r.Cell)
	defer done()
	s.kernel.Stats.Touch()
	in.TakeItems(ctx, func(from string, letter maildb.Letter) delivery.Job {
		return s.onArrival(r, from, s.post.LetterJob(from, letter))
	})
	return in.Receipt(ctx)
}

// separateTurns has each letter queue by itself. It may be refused, since it is safe in its sender.
type separateTurns struct {
	kernel *kernel.Live
	cell   string
}

func (t separateTurns) Commit(ctx context.Context, j delivery.Job) (reply.Answer, engine.Proof, error) {
	return kernel.Commit(ctx, t.kernel, sched.Due, t.cell, j)
}

func (separateTurns) Keeps() bool { return false }

// onArrival is a letter's job as part of its parcel. It asks in the cell's turn whether that is held, since only the cell's own node can tell.
func (s *Service) onArrival(r *link.Request, from string, j delivery.Job) delivery.Job {
	run, undone := j.Run, j.Undone
	j.Run = func(c *kernel.Call) (reply.Answer, error) {
		if err := s.holds.MayTake(r); err != nil {
			return reply.Answer{}, err
		}
		if second, err := strconv.ParseInt(r.Header.Get(delivery.StampedHeader), 10, 64); err == nil {
			// Safeguard: a letter arrives no earlier than it was sent.
			c.View.StampNoEarlier(second)
		}
		own := s.kernel.Engine.Release()
		if blamed := delivery.Blame(r.Header, own); blamed == 0 {
			c.View.Conduct.Excuse()
		} else if blamed != own {
			c.View.Conduct.SentBy(blamed, from)
		}
		return withinFence(run(c))
	}
	j.Undone = func(c *kernel.Call, partial reply.Answer, failure error) (reply.Answer, error) {
		if errors.Is(failure, hold.ErrHeld) {
			return reply.Answer{}, failure
		}
		return undone(c, partial, failure)
	}
	return j
}

// withinFence has a letter wait while its cell moves between fleets. Once that has moved, the letter fails, and so is tried less and less often.
func withinFence(a reply.Answer, err error) (reply.Answer, error) {
	switch fenced, ok := errors.AsType[kernel.FencedError](err); {
	case !ok:
		return a, err
	case fenced.HasMoved():
		return reply.Failure(fenced), nil
	}
	return a, hold.ErrHeld
}
