package owner

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// paced sends so many requests at once, and returns how long all took, and the slowest.
func paced(t *testing.T, p *pace, requests int, answer func()) (all, slowest time.Duration) {
	var mu sync.Mutex
	var group sync.WaitGroup
	began := time.Now()
	for range requests {
		group.Go(func() {
			_ = p.pass(t.Context(), func() error { // It fails only if the test has ended.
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
		_, slowest := paced(t, p, 200, func() {
			store <- struct{}{}
			time.Sleep(40 * time.Millisecond)
			<-store
		})
		if end(); slowest > 1500*time.Millisecond {
			t.Errorf("a request spent %s in the store's queue", slowest)
		}
		time.Sleep(paceKept)
		end = p.begin()
		if all, _ := paced(t, p, 200, func() { time.Sleep(time.Second) }); all > 4*time.Second {
			t.Errorf("a store that is only far away took %s", all)
		}
		end()
		if all, _ := paced(t, p, 5000, func() { time.Sleep(time.Second) }); all > time.Second {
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
		if all, _ := paced(t, p, 100, func() {}); all > placeKept {
			t.Errorf("the others took %s", all)
		}
	})
}
