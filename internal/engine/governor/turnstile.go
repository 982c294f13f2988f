package governor

import (
	"container/list"
	"context"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

const (
	// Warming waits until no request has had to for calmEnough. Only warming ends their reads, so it yields for warmingYield at most.
	calmEnough, warmingYield = 500 * time.Millisecond, 10 * time.Second
	// longestYield keeps a fleet that never recovers from growing packs without end.
	longestYield = time.Minute
	// A share is meant for a store that answers in usualTrip. A slower one needs more under way for the same rate.
	usualTrip, mostTrips = 25 * time.Millisecond, 8
)

// goingOn marks the context of a transaction that has read before. It has had its wait, so it goes first.
type goingOn struct{}

// turnstile keeps a node to its share of the store while many take over cells at once. The rest of its
// requests wait here and not in the store, where every healthy node's next append would wait behind them.
type turnstile struct {
	clock clock.Clock
	// pace, unless nil, comes after the share.
	pace *pace

	mu sync.Mutex
	// share is zero if there is no limit. There has been one from since, and it was last reached at full.
	share, inside int
	since, full   time.Duration
	// trip is the least that the store has taken to answer, which no queue has added to.
	trip    time.Duration
	waiting list.List // of chan struct{}, each closed when its turn comes
}

// allow takes control.Order's StoreRequests.
func (t *turnstile) allow(share int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.share == 0 {
		t.since = t.clock.Now()
	}
	t.share = max(share, 0)
	t.admit()
}

// pass runs work, which makes one request at a time, in order of arrival.
func (t *turnstile) pass(ctx context.Context, work func() error) error {
	leave, err := t.enter(ctx)
	if err != nil {
		return err
	}
	defer leave()
	began := t.clock.Now()
	if t.pace == nil {
		err = work()
	} else {
		err = t.pace.pass(ctx, work)
	}
	if err == nil {
		t.mu.Lock()
		t.trip = min(t.trip, t.clock.Now()-began)
		t.mu.Unlock()
	}
	return err
}

// enter waits for a place, which leave gives back.
func (t *turnstile) enter(ctx context.Context) (leave func(), _ error) {
	turn := make(chan struct{})
	t.mu.Lock()
	place := t.waiting.PushBack(turn)
	if ctx.Value(goingOn{}) != nil {
		t.waiting.MoveToFront(place)
	}
	t.admit()
	t.mu.Unlock()
	leave = func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		select {
		case <-turn:
			t.inside--
			t.admit()
		default:
			t.waiting.Remove(place)
		}
	}
	select {
	case <-turn:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		leave()
		return nil, context.Cause(ctx)
	}
	return leave, nil
}

// admit needs mu.
func (t *turnstile) admit() {
	room := t.share * int(min(max(t.trip/usualTrip, 1), mostTrips))
	if room > 0 && t.inside+t.waiting.Len() >= room {
		t.full = t.clock.Now()
	}
	for t.waiting.Len() > 0 && (room == 0 || t.inside < room) {
		turn, _ := t.waiting.Remove(t.waiting.Front()).(chan struct{})
		close(turn)
		t.inside++
	}
}

// copies returns how many packs may be warmed at once.
func (t *turnstile) copies() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch now := t.clock.Now(); {
	case t.share == 0:
		return MostCopies
	case t.waiting.Len() == 0 && now-t.full >= calmEnough:
		return min(max(t.share/16, 1), MostCopies)
	case now-t.since >= warmingYield:
		return 1
	}
	return 0
}

// crowded reports whether work that can wait should.
func (t *turnstile) crowded() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.share > 0 && t.clock.Now()-t.since < longestYield
}
