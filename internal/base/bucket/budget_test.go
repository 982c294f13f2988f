package bucket_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
)

// refusing is a store of 20 ms that throttles the reads of keys which begin with some prefix.
type refusing struct {
	bucket.Bucket
	prefix atomic.Pointer[string]
	calls  atomic.Int64
}

func (r *refusing) Get(_ context.Context, key string) (bucket.Object, error) {
	r.calls.Add(1)
	if time.Sleep(20 * time.Millisecond); strings.HasPrefix(key, *r.prefix.Load()) {
		return bucket.Object{}, bucket.ErrThrottled
	}
	return bucket.Object{}, nil
}

// amidRetries runs a test while a thousand reads of keys that begin with "bulk" are being throttled. Done waits for those.
func amidRetries(t *testing.T, test func(t *testing.T, store *refusing, b bucket.Bucket, done func())) {
	synctest.Test(t, func(t *testing.T) {
		store := &refusing{}
		store.prefix.Store(new("bulk"))
		b := bucket.Gauged(store, clock.System())
		var reads sync.WaitGroup
		t.Cleanup(reads.Wait) // A read that is in the store at the end needs time, which stops when the test has returned.
		for i := range 1000 {
			reads.Go(func() { readAtLast(t.Context(), b, fmt.Sprint("bulk", i)) })
		}
		time.Sleep(time.Second)
		test(t, store, b, reads.Wait)
	})
}

func readAtLast(ctx context.Context, b bucket.Bucket, key string) {
	_, _ = bucket.Retry(ctx, clock.System(), func(ctx context.Context) (bucket.Object, error) { return b.Get(ctx, key) }) // It fails only at the end.
}

func TestThrottledCallsAreRepeatedAtAPaceAndAllGoOnOnceItEnds(t *testing.T) {
	amidRetries(t, func(t *testing.T, store *refusing, b bucket.Bucket, done func()) {
		store.calls.Store(0)
		if time.Sleep(10 * time.Second); store.calls.Load() < 15 || store.calls.Load() > 25 {
			t.Errorf("%d calls were made in 10 s, want about two a second", store.calls.Load())
		}
		if b.Gauge().FallBack() || !b.Gauge().Throttling() {
			t.Error("the budget is not empty")
		}
		ended := time.Now()
		store.prefix.Store(new("none"))
		if done(); time.Since(ended) > time.Second {
			t.Errorf("the last call took %v more", time.Since(ended))
		}
		if !b.Gauge().FallBack() {
			t.Error("the answers have not refilled the budget")
		}
	})
}

func TestALogsRetryGoesBeforeAllOthers(t *testing.T) {
	amidRetries(t, func(t *testing.T, store *refusing, b bucket.Bucket, _ func()) {
		store.prefix.Store(new(""))
		time.AfterFunc(3*time.Second, func() { store.prefix.Store(new("bulk")) })
		began := time.Now()
		if readAtLast(bucket.First(t.Context()), b, "log"); time.Since(began) > 4*time.Second {
			t.Errorf("it took %v, of which 3 s were throttled", time.Since(began))
		}
	})
}
