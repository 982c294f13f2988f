package kernel

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/node/sched"
)

// occupant is a view as the gate sees it.
type occupant struct {
	view *View
	// gate is nil in a task, which has no place.
	gate *sched.Gate
	// tenure is that of the cell's range, or nil for a call that has no transaction.
	tenure context.Context
	// fetching is set while the engine reads. A wait for a slot is not the range's.
	fetching atomic.Bool

	mu sync.Mutex
	// questions has those that are open, the earliest first.
	questions []sched.Wait
}

// Awaits implements sched.Occupant.
func (o *occupant) Awaits() sched.Wait {
	if o.fetching.Load() {
		return sched.Wait{Range: o.tenure}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.questions) == 0 {
		return sched.Wait{}
	}
	return o.questions[0]
}

// Evict implements sched.Occupant.
func (o *occupant) Evict(why error) { o.view.cancel(why) }

// ask notes a question to a cell, until the result is called.
func (o *occupant) ask(cell string) (answered func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	question := sched.Wait{Cell: cell, Since: time.Now()}
	o.questions = append(o.questions, question)
	return func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		i := slices.Index(o.questions, question)
		o.questions = slices.Delete(o.questions, i, i+1)
	}
}

// NoteQuestion charges the call's place at the gate to the cell that it is asking with ctx, until the result is called.
func (c *Call) NoteQuestion(ctx context.Context, cell string) (ended func()) {
	// Safeguard: an asker with a short deadline is left to go on.
	if sched.EndsSoon(ctx) {
		return func() {}
	}
	return c.View.occupant.ask(cell)
}

// NoteAnswer tells the gate that a cell has answered the call's question.
func (c *Call) NoteAnswer(cell string) {
	if gate := c.View.occupant.gate; gate != nil {
		gate.NoteAnswer(cell)
	}
}
