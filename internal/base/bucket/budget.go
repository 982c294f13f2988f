package bucket

import (
	"context"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/base/clock"
)

const (
	// mostSaved is how many extra calls a process may save up for.
	mostSaved = 64
	// throttleLasts is how long the store counts as throttling after it last did so. Paced calls come more often than that.
	throttleLasts = time.Second
)

// unpaid is the gap between the extra calls that no answer has paid for. It grows until the store answers.
var unpaid = backoff.Policy{First: 50 * time.Millisecond, Most: 500 * time.Millisecond}

// budget pays for a process's extra calls: retries, hedges and fall-backs. Answers refill it, and throttling empties it.
// So a store that refuses calls gets no more than one extra for each that it answers, beside a few paced ones.
type budget struct {
	clock clock.Clock

	mu    sync.Mutex
	saved int
	// paced counts the calls that have gone unpaid since the last answer. The last went at pacedAt.
	paced   int
	pacedAt time.Duration
	// The store last failed a call at troubleAt, and counts as throttling until calmAt.
	troubleAt, calmAt time.Duration
	// waiting is in the order in which they may go. stop ends the timer for the first of them.
	waiting []*claim
	stop    func() bool
}

// claim is a wait for an extra call. Lower ranks go first.
type claim struct {
	rank    int
	granted chan struct{}
}

func newBudget(c clock.Clock) *budget {
	return &budget{clock: c, saved: mostSaved, pacedAt: c.Now() - unpaid.Most, stop: func() bool { return false }}
}

// note takes in the end of a call that left at sent.
func (b *budget) note(how outcome, sent time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch now := b.clock.Now(); how {
	case answered:
		earned := 1
		if b.troubleAt < sent { // The trouble may be over, and those who wait then double with each round trip.
			earned = 2
		}
		b.saved, b.paced = min(b.saved+earned, mostSaved), 0
		b.grant()
	case throttled:
		b.saved, b.troubleAt, b.calmAt = 0, now, now+throttleLasts
	case failed, timedOut:
		b.troubleAt = now
	default:
	}
}

// take pays for one call, or returns how long until a paced one may go. The caller holds mu.
func (b *budget) take() (wait time.Duration) {
	// Safeguard: a budget for extra calls.
	if b.saved > 0 {
		b.saved--
		return 0
	}
	now := b.clock.Now()
	if wait = max(b.pacedAt+unpaid.After(b.paced+1)-now, 0); wait == 0 {
		b.paced, b.pacedAt = b.paced+1, now
	}
	return wait
}

// grant lets go those who can be paid for. The caller holds mu.
func (b *budget) grant() {
	for b.stop(); len(b.waiting) > 0; b.waiting = b.waiting[1:] {
		if wait := b.take(); wait > 0 {
			b.stop = b.clock.AfterFunc(wait, func() {
				b.mu.Lock()
				defer b.mu.Unlock()
				b.grant()
			})
			return
		}
		close(b.waiting[0].granted)
	}
}

// await returns once a call that has failed so many times may be made again. Those that a user waits for go first, in order.
// The rest go by their failures, the newest first, so that keys which fail for good hold up no others.
func (b *budget) await(ctx context.Context, failures int) error {
	c := &claim{rank: failures, granted: make(chan struct{})}
	before := c.rank
	if ctx.Value(firstKey{}) != nil {
		c.rank, before = 0, 1
	}
	b.mu.Lock()
	at, _ := slices.BinarySearchFunc(b.waiting, before, func(c *claim, rank int) int { return c.rank - rank })
	b.waiting = slices.Insert(b.waiting, at, c)
	b.grant()
	b.mu.Unlock()
	select {
	case <-c.granted:
	case <-ctx.Done():
		b.mu.Lock()
		defer b.mu.Unlock()
		b.waiting = slices.DeleteFunc(b.waiting, func(other *claim) bool { return other == c })
	}
	return context.Cause(ctx)
}

func (b *budget) untilCalm() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return max(b.calmAt-b.clock.Now(), 0)
}

type firstKey struct{}

// First returns a context whose retries go before all others. It is for the few calls that every user's write waits for.
func First(ctx context.Context) context.Context { return context.WithValue(ctx, firstKey{}, true) }

// Throttling reports whether the store has throttled any call in the last second.
func (g *Gauge) Throttling() bool { return g != nil && g.budget.untilCalm() > 0 }

// FallBack reports whether a call may be made now in place of waiting for something that is late, and if so pays for it.
func (g *Gauge) FallBack() bool {
	if g == nil {
		return true
	}
	g.budget.mu.Lock()
	defer g.budget.mu.Unlock()
	return len(g.budget.waiting) == 0 && g.budget.take() == 0
}

// Hedge waits until a second copy of a late call may be sent. None may while the store is Throttling.
func (g *Gauge) Hedge(ctx context.Context) error {
	if g == nil {
		return context.Cause(ctx)
	}
	for g.Throttling() && clock.Sleep(ctx, g.clock, g.budget.untilCalm()) == nil {
	}
	return g.budget.await(ctx, 1)
}
