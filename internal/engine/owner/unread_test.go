package owner

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
)

// deafBucket answers no read until it hears.
type deafBucket struct {
	bucket.Bucket
	hears atomic.Bool
}

func (b *deafBucket) Open(ctx context.Context, _ string, _, _ int64) (io.ReadCloser, error) {
	if b.hears.Load() {
		return nil, bucket.ErrNotFound
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAnUnreadPackIsReportedUntilItIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, store := &life{ctx: t.Context(), clock: clock.System()}, &deafBucket{}
		l.Store.Bucket = store
		ctx, cancel := context.WithTimeout(t.Context(), unreadAfter)
		defer cancel()
		if _, err := l.packStore().Bucket.Open(ctx, "pack", 0, 1); err == nil {
			t.Fatal("the read was answered")
		}
		for second := range 60 {
			if time.Sleep(time.Second); l.unreadPack() != "pack" {
				t.Fatalf("it is forgotten %d s after its user left", second+1)
			}
		}
		store.hears.Store(true)
		for range unreadAfter/time.Second + 2 {
			l.unreadPack()
			time.Sleep(time.Second)
		}
		if key := l.unreadPack(); key != "" {
			t.Errorf("%q is reported, though the store answers", key)
		}
	})
}
