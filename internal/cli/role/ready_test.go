package role

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
)

type slowBucket struct {
	bucket.Bucket
	latency time.Duration
}

func (b slowBucket) Get(ctx context.Context, _ string) (bucket.Object, error) {
	return bucket.Object{}, clock.Sleep(ctx, clock.System(), b.latency)
}

func TestOnlyASilentStoreMakesARoleUnready(t *testing.T) {
	for latency, ready := range map[time.Duration]bool{800 * time.Millisecond: true, 5 * time.Second: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			store, failures := &storeCheck{store: slowBucket{latency: latency}}, 0
			for range 30 {
				if time.Sleep(time.Second); store.check() != nil {
					failures++
				}
			}
			if time.Sleep(storeSilence); ready != (failures == 0) {
				t.Errorf("with calls of %v, %d of 30 probes failed", latency, failures)
			}
		})
	}
}
