package sealed

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// longestTurn ends the turn of a holder that has gone. A holder that is only slow then shares the processes for a while, which adds noise.
const longestTurn = 2 * time.Second

// turns lets one holder at a time use a set, so that its three processes get their trials in the same order.
type turns struct {
	// taken has a value during a turn. Those who wait for it are served in order.
	taken   chan struct{}
	waiting atomic.Int64

	mu sync.Mutex
	// ended counts the turns that have, and so is the number of the present one.
	ended int64
	spent map[string]time.Duration
}

func newTurns() *turns {
	return &turns{taken: make(chan struct{}, 1), spent: map[string]time.Duration{}}
}

func (t *turns) await(ctx context.Context) (Turn, error) {
	t.waiting.Add(1)
	defer t.waiting.Add(-1)
	select {
	case t.taken <- struct{}{}:
	case <-ctx.Done():
		return Turn{}, context.Cause(ctx)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	number := t.ended
	time.AfterFunc(longestTurn, func() { t.end(number) })
	return Turn{Number: number, Waiting: int(t.waiting.Load()) - 1, Spent: maps.Clone(t.spent)}, nil
}

// yield adds up what a turn has spent, and ends it.
func (t *turns) yield(turn Turn) bool {
	t.mu.Lock()
	for route, took := range turn.Spent {
		t.spent[route] += took
	}
	t.mu.Unlock()
	return t.end(turn.Number)
}

// end reports false if the turn has ended already.
func (t *turns) end(number int64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if number != t.ended || len(t.taken) == 0 {
		return false
	}
	t.ended++
	<-t.taken
	return true
}
