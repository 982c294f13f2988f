package sealed

import (
	"context"
	"sync"
	"time"

	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/protocol/link"
)

// Two events that merely ran at once would seldom meet, and never on one core. So they take turns, and change at the end of each SQL statement.

// stepTime is how long one waits for the other's next statement. The other may be waiting for a lock that this one has, so both then run freely.
const stepTime = 50 * time.Millisecond

// Neighbour is an event of another cell. Its fields are as in a Trial.
type Neighbour struct {
	Cell    string
	Age     time.Duration
	File    []byte
	Request *link.Request
	Caller  Caller
	Answers []question.Exchange
}

// pace is one event's part in that. A nil one waits for nothing.
type pace struct {
	own, others chan struct{}
	// follows says that the other event begins first.
	follows bool
	// free ends the turns.
	free context.CancelFunc
	over <-chan struct{}
}

// begin returns once the event may.
func (p *pace) begin() {
	if p != nil && p.follows {
		p.follows = false // A handler may run twice.
		p.yield(nil)
	}
}

// step lets the other event run up to the end of its next statement.
func (p *pace) step() {
	if p != nil {
		p.yield(time.After(stepTime))
	}
}

func (p *pace) yield(late <-chan time.Time) {
	select {
	case p.others <- struct{}{}:
	default:
	}
	p.await(late)
}

func (p *pace) await(late <-chan time.Time) {
	select {
	case <-p.own:
	case <-p.over:
	case <-late:
		p.free()
	}
}

// performTogether returns the result of the trial's own event. It begins once its neighbour is ready to.
func (s *server) performTogether(ctx context.Context, t Trial) Result {
	turns, free := context.WithCancel(ctx)
	var both sync.WaitGroup
	defer both.Wait()
	defer free()
	first := &pace{own: make(chan struct{}, 1), others: make(chan struct{}, 1), free: free, over: turns.Done()}
	second := &pace{own: first.others, others: first.own, follows: true, free: free, over: turns.Done()}
	n := t.Neighbour
	s.noteMet(n.Cell, n.Caller)
	both.Go(func() {
		defer free()
		s.performAt(ctx, Trial{
			Task: Replay, Cell: n.Cell, Age: n.Age, File: n.File, Request: n.Request, Caller: n.Caller, Answers: n.Answers,
			Columns: t.Columns, Condense: true, Patience: 2 * t.Patience,
		}, second)
	})
	first.await(nil)
	t.Patience *= 2
	result, _ := s.performAt(ctx, t, first)
	return result
}
