package governor

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// paced sends so many requests at once, and returns how long all took, and the slowest.
func paced(ctx context.Context, p *pace, requests int, answer func()) (all, slowest time.Duration) {
	var mu sync.Mutex
	var group sync.WaitGroup
	began := time.Now()
	for range requests {
		group.Go(func() {
			_ = p.pass(ctx, func() error { // It fails only if the test has ended.
				sent := time.Now()
				answer()
				mu.Lock()
				defer mu.Unlock()
				slowest = max(slowest, time.Since(sent))
				return nil
			})
		})
	}
	group.Wait()
	return time.Since(began), slowest
}

func TestARecoveryFillsNoQueueAndUsesAStoreThatHasNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, store := newPace(clock.System()), make(chan struct{}, 1)
		end := p.begin()
		_, slowest := paced(t.Context(), p, 200, func() {
			store <- struct{}{}
			time.Sleep(40 * time.Millisecond)
			<-store
		})
		if end(); slowest > 1500*time.Millisecond {
			t.Errorf("a request spent %s in the store's queue", slowest)
		}
		time.Sleep(paceKept)
		end = p.begin()
		if all, _ := paced(t.Context(), p, 200, func() { time.Sleep(time.Second) }); all > 4*time.Second {
			t.Errorf("a store that is only far away took %s", all)
		}
		end()
		if all, _ := paced(t.Context(), p, 5000, func() { time.Sleep(time.Second) }); all > time.Second {
			t.Errorf("with no recovery, the requests took %s", all)
		}
	})
}

func TestRequestsThatAreNeverAnsweredStopNoRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPace(clock.System())
		defer p.begin()()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range firstPace {
			go func() { _ = p.pass(ctx, func() error { <-ctx.Done(); return nil }) }()
		}
		synctest.Wait()
		if all, _ := paced(t.Context(), p, 100, func() {}); all > placeKept {
			t.Errorf("the others took %s", all)
		}
	})
}

func TestARecoveryUsesAStoreThatIsSlowUnevenly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPace(clock.System())
		end := p.begin()
		paced(t.Context(), p, 20, func() { time.Sleep(time.Millisecond) })
		if all, _ := paced(Writing(t.Context()), p, 400, func() { time.Sleep(500 * time.Millisecond) }); all > 3*time.Second {
			t.Errorf("with slow writes, the requests took %s", all)
		}
		end()
		time.Sleep(paceKept)
		defer p.begin()()
		var sent atomic.Int64
		if all, _ := paced(t.Context(), p, 400, func() { time.Sleep(time.Duration(sent.Add(1)*7%12) * 100 * time.Millisecond) }); all > 8*time.Second {
			t.Errorf("with delays of 0 to 1.1 s, the requests took %s", all)
		}
	})
}

func TestAQueueIsNotTakenForSlowWrites(t *testing.T) {
	for _, readsToo := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			p, store, others := newPace(clock.System()), make(chan struct{}, 1), time.Duration(0)
			defer p.begin()()
			queue := func() {
				store <- struct{}{}
				time.Sleep(40 * time.Millisecond)
				<-store
				time.Sleep(others)
			}
			paced(t.Context(), p, 1, queue)
			most := 1500 * time.Millisecond
			if readsToo { // Other nodes keep the queue a second long.
				others, most = time.Second, time.Second+leastPace*40*time.Millisecond
				paced(t.Context(), p, 50, queue)
			}
			if _, slowest := paced(Writing(t.Context()), p, 200, queue); slowest > most {
				t.Errorf("a write spent %s in the queue; reads did too: %t", slowest, readsToo)
			}
		})
	}
}
