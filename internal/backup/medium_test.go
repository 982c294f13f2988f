package backup

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/store/storetest"
)

// A backup moves so many blobs at once. At 2 Mbit/s they take nine minutes each way.
func TestBlobsCrossASlowLinkOnce(t *testing.T) {
	for _, megabits := range []float64{100, 30, 20, 2} {
		t.Run(fmt.Sprint(megabits, "Mbit"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link, blob := storetest.OverLink(t, megabits*1e6), make([]byte, blobBytes)
				var transfers errgroup.Group
				for range parallel {
					transfers.Go(func() error {
						_, err := Archive{Bucket{link}}.put(t.Context(), dataKey, blob)
						return err
					})
				}
				if err := transfers.Wait(); err != nil || link.Requests.Load() != 2*parallel {
					t.Errorf("%d blobs were saved and read back in %d requests: %v", parallel, link.Requests.Load(), err)
				}
			})
		})
	}
}

// stuck is a bucket whose first reads never end.
type stuck struct {
	bucket.Bucket
	reads int
}

func (s *stuck) Get(ctx context.Context, key string) (bucket.Object, error) {
	if s.reads--; s.reads >= 0 {
		<-ctx.Done()
		return bucket.Object{}, ctx.Err()
	}
	return s.Bucket.Get(ctx, key)
}

func TestATransferThatMovesNothingIsTriedAgainAndThenGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := (Bucket{&stuck{bucket.NewMemory(), 1}}).Get(t.Context(), "key"); !errors.Is(err, bucket.ErrNotFound) {
			t.Errorf("after one connection hung: %v", err)
		}
		began := time.Now()
		if _, err := (Bucket{&stuck{bucket.NewMemory(), 100}}).Get(t.Context(), "key"); err == nil || time.Since(began) > 3*time.Minute {
			t.Errorf("a store that never answers gave %v after %v", err, time.Since(began))
		}
	})
}

// writtenOnce throttles every write of a key that it has.
type writtenOnce struct{ bucket.Bucket }

func (b writtenOnce) Put(ctx context.Context, key string, data []byte, _ bucket.Condition) (string, error) {
	etag, err := b.Bucket.Put(ctx, key, data, bucket.Condition{IfAbsent: true})
	if errors.Is(err, bucket.ErrPrecondition) {
		err = bucket.ErrThrottled
	}
	return etag, err
}

func TestAThrottledWriteIsDoneOnlyIfTheStoreHasItsContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		medium := Bucket{writtenOnce{bucket.NewMemory()}}
		if err := errors.Join(medium.Put(t.Context(), "k", []byte("same")), medium.Put(t.Context(), "k", []byte("same"))); err != nil {
			t.Error(err)
		}
		if err := medium.Put(t.Context(), "k", []byte("other")); err == nil {
			t.Error("a write that the store lacks passes for done")
		}
	})
}
