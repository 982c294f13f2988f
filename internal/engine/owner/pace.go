package owner

import (
	"context"
	"math"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

const (
	// A recovery begins with firstPace requests under way, and keeps between the other two.
	leastPace, firstPace, mostPace = 4, 16, 4 * parallelLeases
	// queueAllowed is how much later than the quickest an answer may come. It is well within what an append or a swap waits before it is sent again.
	queueAllowed = 400 * time.Millisecond
	// lateRun answers in a row must be late to show a queue. A queue delays every request, and an uneven store only some.
	lateRun = 8
	// placeKept is how long a request counts as under way. The store may be failing only its key.
	placeKept = 5 * time.Second
	// paceKept is how long what one recovery has learnt holds for the next, which would else take its queue for the store's distance.
	paceKept = 10 * time.Second
)

// writing marks the context of a write, which a store may always take longer over than a read.
type writing struct{}

func toWrite(ctx context.Context) context.Context { return context.WithValue(ctx, writing{}, true) }

// queueWatch tells a store that queues requests from one that is only slow.
type queueWatch struct {
	quickest, quickestWrite time.Duration
	// These count the late answers in a row.
	late, lateReads int
}

// note returns how many more requests may be under way after an answer: 1, 0 or -1.
func (w *queueWatch) note(took time.Duration, write bool) int {
	w.quickest = min(w.quickest, took)
	if write {
		w.quickestWrite = min(w.quickestWrite, took)
	}
	switch {
	case took-w.quickest <= queueAllowed:
		w.late, w.lateReads = 0, 0
		return 1
	case !write:
		w.lateReads++
	// If reads have met a queue, the quickest write may have stood in it too.
	case took-w.quickestWrite <= queueAllowed && w.lateReads < lateRun:
		w.late = 0
		return 1
	}
	if w.late++; w.late < lateRun {
		return 0
	}
	return -1
}

// pace keeps a recovery's requests from piling up in a store that takes few in a second. Every record and append would be
// given up behind them and sent again, so the queue would only grow. Each prompt answer lets one more be under way, and each sign of a queue one fewer.
type pace struct {
	clock clock.Clock
	gate  turnstile

	mu sync.Mutex
	// There is no limit without recoveries.
	recoveries, room int
	watch            queueWatch
	keptUntil        time.Duration
}

func newPace(c clock.Clock) *pace { return &pace{clock: c, gate: turnstile{clock: c}} }

// begin paces requests until end is called.
func (p *pace) begin() (end func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.recoveries == 0 && p.clock.Now() >= p.keptUntil {
		p.watch, p.room = queueWatch{quickest: math.MaxInt64, quickestWrite: math.MaxInt64}, firstPace
	}
	p.recoveries++
	p.gate.allow(p.room)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.recoveries--; p.recoveries == 0 {
			p.keptUntil = p.clock.Now() + paceKept
			p.gate.allow(0)
		}
	}
}

// pass runs work, which makes one request at a time.
func (p *pace) pass(ctx context.Context, work func() error) error {
	leave, err := p.gate.enter(ctx)
	if err != nil {
		return err
	}
	leave = sync.OnceFunc(leave)
	defer leave()
	defer p.clock.AfterFunc(placeKept, leave)()
	began := p.clock.Now()
	if err = work(); ctx.Err() == nil {
		p.answered(p.clock.Now()-began, ctx.Value(writing{}) != nil)
	}
	return err
}

func (p *pace) answered(took time.Duration, write bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if more := p.watch.note(took, write); p.recoveries > 0 {
		p.room = min(max(p.room+more, leastPace), mostPace)
		p.gate.allow(p.room)
	}
}
