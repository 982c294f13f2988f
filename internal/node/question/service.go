package question

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/courier"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/routes"
)

// lookAgain is how often a node that can reach no other looks whether a cell has come to it.
const lookAgain = 10 * time.Millisecond

var errTooSlow = errors.New("it took too long")

// Service puts the questions of a node's cells, and answers those that are put to them.
type Service struct {
	Kernel  *kernel.Live
	Sampler kernel.Sampler
	// Relay is nil on a node that can reach no other. It is set before the node holds any cell.
	Relay delivery.Relay

	// Answered and Unanswered count the questions that the node has put.
	Answered, Unanswered atomic.Uint64
}

// Connect sets Relay, which works for the view's life. The view and the credentials are those of the node's own fleet, so no question can leave that.
func (s *Service) Connect(view *routes.View, nodes rpc.Credentials) {
	others := courier.New(view, nodes, func(link.Outcome) {})
	// No other machine's clock meets a question that stays on this one, whose own may have stood still. So each brings a new doubt.
	var doubts atomic.Int64
	others.SetDoubt(func() time.Duration { return time.Duration(doubts.Add(1)) })
	patience := courier.Patience{Hold: courier.HoldTime, Total: courier.HoldTime, Losses: courier.MaxLosses}
	s.Relay = func(ctx context.Context, r *link.Request, moved *engine.MovedError) *link.Response {
		view.Learn(moved.Routes)
		return others.Deliver(ctx, r, patience, func(context.Context, int64) error { return nil })
	}
}

// Put is the [Source] of the live kernel.
func (s *Service) Put(ctx context.Context, q Question) (Answer, error) {
	response := s.deliver(ctx, q.request(s.Kernel.Engine.Release()))
	if response.Outcome != link.Answered {
		s.Unanswered.Add(1)
		return Answer{}, errors.New(response.Reason)
	}
	s.Answered.Add(1)
	return Answer{Status: response.Status, Data: response.Body}, nil
}

func (s *Service) deliver(ctx context.Context, r *link.Request) *link.Response {
	for {
		response, err := s.receiveOwn(ctx, r)
		if err == nil {
			return response
		}
		// A node that was fenced before it had the proof has lost the cell too.
		switch moved, isMoved := errors.AsType[*engine.MovedError](s.Kernel.Refusal(err)); {
		case !isMoved:
			return kernel.OutcomeOf(err)
		case s.Relay != nil:
			return s.Relay(ctx, r, moved)
		case clock.Sleep(ctx, s.Kernel.Clock, lookAgain) != nil:
			return &link.Response{Outcome: link.Refused, Reason: "the cell is between nodes"}
		}
	}
}

// receiveOwn is Receive that returns once ctx has ended. An OnAsk that has begun goes on, as it does for another node's question.
func (s *Service) receiveOwn(ctx context.Context, r *link.Request) (*link.Response, error) {
	var response *link.Response
	done := make(chan error, 1)
	go func() {
		var err error
		response, err = s.Receive(engine.WithoutLease(ctx), r)
		done <- err
	}()
	select {
	case err := <-done:
		return response, err
	case <-ctx.Done():
		return nil, errTooSlow
	}
}

// Receive answers a question. Its errors are those of kernel.Transact.
func (s *Service) Receive(ctx context.Context, r *link.Request) (*link.Response, error) {
	j := Job(r)
	if !isRehearsed(r) {
		j.Observer = s.Sampler.ObserverOf(r)
	}
	if release, _ := strconv.Atoi(r.Header.Get(delivery.ReleaseHeader)); release > s.Kernel.Engine.Release() {
		run := j.Run
		j.Run = func(c *kernel.Call) (reply.Answer, error) {
			c.View.Conduct.Excuse() // If the question is one that only the later release knows, its asker fails too.
			return run(c)
		}
	}
	a, proof, err := kernel.ReadMigrated(ctx, s.Kernel, r.Cell, j)
	// Safeguard: an answer waits for the commits that it shows.
	if err == nil {
		err = kernel.ProveForApp(ctx, proof)
	}
	if err != nil {
		return nil, err
	}
	return &link.Response{Outcome: link.Answered, Status: a.Status, Body: a.Body}, nil
}
