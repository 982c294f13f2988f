package sched

import (
	"context"
	"time"
)

// EnterAhead is EnterPatiently for work that lets the results of a cell's other jobs leave. It gets the cell's next turn.
// A cell must have only one such job at a time, so that the others get every second turn at least.
func (s *Scheduler) EnterAhead(ctx context.Context, cell string) (Turn, error) {
	t := s.cells.joinRegardless(cell)
	if !t.tryTurn() {
		select {
		case t.queue.turn <- struct{}{}:
		case <-t.ahead():
		case <-ctx.Done():
			return Turn{}, t.giveUp(ErrExpired)
		}
	}
	return Turn{Since: time.Now(), ticket: t, class: Due}, nil
}

func (t ticket) ahead() <-chan struct{} {
	t.queues.mu.Lock()
	defer t.queues.mu.Unlock()
	if t.queue.ahead == nil {
		t.queue.ahead = make(chan struct{})
	}
	return t.queue.ahead
}
