package nodelog

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
)

// rationed is a store of 20 ms that refuses the writes above some rate.
type rationed struct {
	bucket.Bucket
	limit              *rate.Limiter
	attempts, accepted atomic.Int64
}

func (r *rationed) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	r.attempts.Add(1)
	allowed := r.limit.Allow()
	if time.Sleep(20 * time.Millisecond); !allowed {
		return "", bucket.ErrThrottled
	}
	r.accepted.Add(1)
	return r.Bucket.Put(ctx, key, data, when)
}

func TestAttemptsFallWhenTheStoreIsThrottled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period = 10 * time.Second
		store := &rationed{Bucket: bucket.NewMemory(), limit: rate.NewLimiter(rate.Inf, 50)}
		ctx, stop := context.WithCancel(t.Context())
		var nodes sync.WaitGroup
		for node := range 20 {
			nodes.Go(func() {
				s, h := record.Store{Bucket: bucket.Gauged(store, clock.System()), Clock: clock.System()}, newHedger(0)
				time.Sleep(time.Duration(node) * time.Millisecond)
				writes := time.NewTicker(40 * time.Millisecond)
				for slot := 0; ctx.Err() == nil; slot++ {
					<-writes.C
					_ = h.save(ctx, s, fmt.Sprint(node, "/", slot), []byte("batch")) // It fails only at the end.
				}
			})
		}
		time.Sleep(period)
		demand := store.attempts.Swap(0)
		store.accepted.Store(0)
		store.limit.SetLimit(rate.Limit(float64(demand) / period.Seconds() / 2))
		time.Sleep(period)
		attempts, accepted := store.attempts.Load(), store.accepted.Load()
		t.Logf("%d attempts became %d, of which %d were accepted", demand, attempts, accepted)
		if attempts > demand*9/10 || accepted < demand*45/100 {
			t.Error("want a tenth fewer attempts, and nine tenths of the allowance used")
		}
		stop()
		nodes.Wait()
		time.Sleep(time.Minute)
	})
}

// stalling is a store that throttles its first write, never answers the second, and is well after that.
type stalling struct {
	bucket.Bucket
	attempts atomic.Int32
}

func (s *stalling) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	switch s.attempts.Add(1) {
	case 1:
		return "", bucket.ErrThrottled
	case 2:
		<-ctx.Done()
		return "", ctx.Err()
	}
	return s.Bucket.Put(ctx, key, data, when)
}

func TestAHedgeWaitsUntilTheThrottlingIsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := record.Store{Bucket: bucket.Gauged(&stalling{Bucket: bucket.NewMemory()}, clock.System()), Clock: clock.System()}
		began := time.Now()
		if err := newHedger(0).save(t.Context(), s, "slot", []byte("batch")); err != nil || time.Since(began) != Heartbeat {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
