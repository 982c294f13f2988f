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
	// placeKept is how long a request counts as under way. The store may be failing only its key.
	placeKept = 5 * time.Second
	// paceKept is how long what one recovery has learnt holds for the next, which would else take its queue for the store's distance.
	paceKept = 10 * time.Second
)

// pace keeps a recovery's requests from piling up in a store that takes few in a second. Every record and append would be
// given up behind them and sent again, so the queue would only grow. Each prompt answer lets one more be under way, and each late one one fewer.
type pace struct {
	clock clock.Clock
	gate  turnstile

	mu sync.Mutex
	// There is no limit without recoveries.
	recoveries, room    int
	quickest, keptUntil time.Duration
}

func newPace(c clock.Clock) *pace { return &pace{clock: c, gate: turnstile{clock: c}} }

// begin paces requests until end is called.
func (p *pace) begin() (end func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.recoveries == 0 && p.clock.Now() >= p.keptUntil {
		p.quickest, p.room = math.MaxInt64, firstPace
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

// setRoom needs mu.
func (p *pace) setRoom(room int) {
	p.room = room
	p.gate.allow(room)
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
		p.answered(p.clock.Now() - began)
	}
	return err
}

func (p *pace) answered(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch p.quickest = min(p.quickest, took); {
	case p.recoveries == 0:
	case took-p.quickest <= queueAllowed:
		p.setRoom(min(p.room+1, mostPace))
	default:
		p.setRoom(max(p.room-1, leastPace))
	}
}
