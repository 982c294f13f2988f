package sched

import (
	"context"
	"time"
)

// aheadAfter is far longer than a job of EnterAhead runs, so that those which it passes keep most of their cell's time.
const aheadAfter = 500 * time.Millisecond

// EnterAhead is EnterPatiently for brief work that saves a result, or lets those of a cell's other jobs leave. Once it has waited for aheadAfter, it gets the cell's next turn.
func (s *Scheduler) EnterAhead(ctx context.Context, cell string) (Turn, error) {
	t := s.cells.joinRegardless(cell)
	var handed <-chan struct{}
	for has := t.tryTurn(); !has; {
		var late <-chan time.Time
		if handed == nil {
			late = time.After(aheadAfter)
		}
		select {
		case t.queue.turn <- struct{}{}:
			has = true
		case <-handed:
			has = true
		case <-late:
			handed = t.ahead()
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
