package record_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
)

// queueing answers 25 reads a second in order, and works off even those whose callers have left.
type queueing struct {
	bucket.Bucket
	mu   sync.Mutex
	free time.Time
}

func (q *queueing) Get(ctx context.Context, key string) (bucket.Object, error) {
	q.mu.Lock()
	wait := max(time.Until(q.free), 0) + 40*time.Millisecond
	q.free = time.Now().Add(wait)
	q.mu.Unlock()
	if err := clock.Sleep(ctx, clock.System(), wait); err != nil {
		return bucket.Object{}, err
	}
	return q.Bucket.Get(ctx, key)
}

func TestReadsInBulkEndOnAStoreThatQueuesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := record.Store{Bucket: &queueing{Bucket: bucket.NewMemory()}, Clock: clock.System()}.InBulk()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		var reads sync.WaitGroup
		for i := range 500 {
			reads.Go(func() {
				if _, err := record.Read[int](ctx, s, fmt.Sprint(i)); !errors.Is(err, bucket.ErrNotFound) {
					t.Errorf("read %d: %v", i, err)
				}
			})
		}
		reads.Wait()
	})
}
