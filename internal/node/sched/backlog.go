package sched

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// While requests wait for the processor, other work rests for restFactor times as long as it has run, up to longestRest.
	// So it gets an eighth of the time. journal/requests-first.md has the options.
	restFactor  = 7
	longestRest = 2 * time.Second
	// backgroundLag is how much later work that can wait counts as having come. Work that is due passes it, but not for ever.
	backgroundLag = time.Second
	// longestLead bounds what timers and the other jobs owe each other, so that a burst is not held against them for long.
	longestLead = time.Second
)

// backlog is where all work but requests waits for the processor. It waits before it takes its cell's turn, so that no request
// waits behind it there. It is never refused. From being called until it leaves its cell, a job is active.
type backlog struct {
	gate *Gate

	mu sync.Mutex
	// timers and others are the jobs that wait. While both have any, each gets half of the time.
	timers, others line
	// timersLead is how much more time timers have had than the others.
	timersLead time.Duration
	// heavy has the requests that will compute for long. They count among the others for timers, and get all but an eighth of
	// the others' time. heavyLead is how much more than that they have had.
	heavy     line
	heavyLead time.Duration
	active    int
	// restEnds is when work may next be called although requests are waiting.
	restEnds time.Time
	// ticking says that the backlog is about to be looked at again.
	ticking bool
}

// workload is all that decides whether another job may become active.
type workload struct {
	// active jobs are so many. cores of them keep the processor busy, and most leave half of the gate to requests.
	active, cores, most int
	requestsWait        bool
	rested              bool
}

// allowance is whether another job may become active.
type allowance uint8

const (
	notNow allowance = iota
	// ifIdle is for when enough jobs are active, but they may all be waiting for the store or for a slow service.
	ifIdle
	allowed
)

func (w workload) allows() allowance {
	switch {
	case w.active >= w.most:
		return notNow
	// Safeguard: work that is due gives way to requests.
	case w.requestsWait && !w.rested:
		return notNow
	case w.active < w.cores:
		return allowed
	case w.requestsWait:
		return notNow
	}
	return ifIdle
}

// hasRoom reports whether another job may become active. The caller has mu.
func (b *backlog) hasRoom() bool {
	w := workload{active: b.active, cores: b.gate.cores(), most: max(b.gate.most/2, 1), requestsWait: b.gate.hasWaiters(), rested: !time.Now().Before(b.restEnds)}
	allowance := w.allows()
	return allowance == allowed || allowance == ifIdle && b.gate.runnableGoroutines() < (runtime.GOMAXPROCS(0)+1)/2
}

// enter returns once the job is active, or fails if ctx ends first. As at the gate, its place is that of its arrival at the node,
// or a cell with many jobs would get only one done for each wait here.
func (b *backlog) enter(ctx context.Context, class Class, arrived time.Time) error {
	b.mu.Lock()
	if b.waiting() == 0 && b.hasRoom() {
		b.active++
		b.mu.Unlock()
		return nil
	}
	if class == Background {
		arrived = arrived.Add(backgroundLag)
	}
	own := &b.others
	switch class {
	case Timer:
		own = &b.timers
	case heavyRequest:
		own = &b.heavy
	default:
	}
	w := own.join(arrived)
	b.tickSoon()
	b.mu.Unlock()

	select {
	case <-w.admitted:
		runtime.Gosched() // As at the gate.
		return nil
	case <-ctx.Done():
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	stillWaited := own.remove(w)
	if stillWaited {
		return ErrExpired
	}
	return nil
}

// rejoin makes a job active that has been called already, and has left only to wait for its cell.
func (b *backlog) rejoin() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.active++
}

// leave ends the activity of a job that has had its cell for so long.
func (b *backlog) leave(class Class, took time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.active--
	if class == Timer {
		b.timersLead = min(b.timersLead+took, longestLead)
	} else {
		b.timersLead = max(b.timersLead-took, -longestLead)
	}
	switch {
	case len(b.heavy) == 0: // Nothing is owed to the next.
		b.heavyLead = 0
	case class == heavyRequest:
		b.heavyLead = min(b.heavyLead+took, longestLead)
	case class != Timer:
		b.heavyLead = max(b.heavyLead-restFactor*took, -restFactor*longestLead)
	}
	if b.gate.hasWaiters() {
		now := time.Now()
		rest := max(b.restEnds.Sub(now), 0) + restFactor*took/time.Duration(b.gate.cores())
		b.restEnds = now.Add(min(rest, longestRest))
	}
	b.call()
}

// call makes the first jobs active, while there is room. The caller has mu.
func (b *backlog) call() {
	// Nobody knows yet whether a job that has just been called will compute, so an idle core lets in only two at a time.
	for extra := 0; b.waiting() > 0 && extra < 2 && b.hasRoom(); {
		if b.active >= b.gate.cores() {
			extra++
		}
		b.active++
		b.nextLine().admitFirst()
	}
}

// nextLine returns the line whose turn it is. The caller has mu, and some job waits.
func (b *backlog) nextLine() *line {
	// Safeguard: timers and other work share the backlog's time.
	if len(b.others)+len(b.heavy) == 0 || len(b.timers) > 0 && b.timersLead <= 0 {
		return &b.timers
	}
	if len(b.others) == 0 || len(b.heavy) > 0 && b.heavyLead <= 0 {
		return &b.heavy
	}
	return &b.others
}

// waiting counts the jobs in all lines. The caller has mu.
func (b *backlog) waiting() int { return len(b.timers) + len(b.others) + len(b.heavy) }

// tickSoon has the backlog looked at for as long as anybody waits: nothing tells it that a core has fallen idle. The caller has mu.
func (b *backlog) tickSoon() {
	if b.ticking || b.waiting() == 0 {
		return
	}
	b.ticking = true
	time.AfterFunc(gateTick, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.ticking = false
		b.call()
		b.tickSoon()
	})
}

func (b *backlog) length() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.waiting()
}
