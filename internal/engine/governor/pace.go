package governor

import (
	"context"
	"math"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

const (
	// A recovery begins with firstPace requests under way, and keeps between the other two.
	leastPace, firstPace, mostPace = 4, 16, 1024
	// firstWrites of them may be writes at first. That lets a usual node's ranges be taken in two round trips.
	firstWrites = 24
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

// window limits how many requests are under way. Each prompt answer lets one more be, and each sign of a queue one fewer.
type window struct {
	gate turnstile
	// The pace's mu guards these.
	room  int
	watch queueWatch
}

func (w *window) reset(room int) {
	w.watch, w.room = queueWatch{quickest: math.MaxInt64, quickestWrite: math.MaxInt64}, room
}

func (w *window) answered(took time.Duration, write bool) {
	w.room = min(max(w.room+w.watch.note(took, write), leastPace), mostPace)
	w.gate.allow(w.room)
}

// pace keeps a recovery's requests from piling up in a store that takes few in a second, where every healthy node's appends would wait behind them.
type pace struct {
	clock clock.Clock
	// Writes pass both windows. A store may queue only those, and prompt reads then keep all wide open.
	all, writes window

	mu sync.Mutex
	// There is no limit without recoveries.
	recoveries int
	keptUntil  time.Duration
}

func newPace(c clock.Clock) *pace {
	return &pace{clock: c, all: window{gate: turnstile{clock: c}}, writes: window{gate: turnstile{clock: c}}}
}

// begin paces requests until end is called.
func (p *pace) begin() (end func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.recoveries == 0 && p.clock.Now() >= p.keptUntil {
		p.all.reset(firstPace)
		p.writes.reset(firstWrites)
	}
	p.recoveries++
	p.all.gate.allow(p.all.room)
	p.writes.gate.allow(p.writes.room)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.recoveries--; p.recoveries == 0 {
			p.keptUntil = p.clock.Now() + paceKept
			p.all.gate.allow(0)
			p.writes.gate.allow(0)
		}
	}
}

// pass runs work, which makes one request at a time.
func (p *pace) pass(ctx context.Context, work func() error) error {
	write, windows := ctx.Value(writing{}) != nil, []*window{&p.all}
	if write {
		// Safeguard: a window for writes alone.
		windows = []*window{&p.writes, &p.all}
	}
	var places []func()
	leave := sync.OnceFunc(func() {
		for _, leave := range places {
			leave()
		}
	})
	defer leave()
	for _, w := range windows {
		place, err := w.gate.enter(ctx)
		if err != nil {
			return err
		}
		places = append(places, place)
	}
	defer p.clock.AfterFunc(placeKept, leave)()
	began := p.clock.Now()
	err := work()
	p.mu.Lock()
	defer p.mu.Unlock()
	if ctx.Err() == nil && p.recoveries > 0 {
		for _, w := range windows {
			w.answered(p.clock.Now()-began, write)
		}
	}
	return err
}
