package bucket_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

// A program or a pack of 50 MB takes 400 s each way, which is more than any attempt may hang.
func TestAnAttemptThatMovesBytesIsNotAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, c, data := storetest.OverLink(t, 1e6), clock.System(), make([]byte, 50e6)
		ctx, cancel := clock.WithTimeout(t.Context(), c, 20*time.Minute)
		defer cancel()
		testkit.Must(bucket.Retry(ctx, c, func(ctx context.Context) (string, error) { return link.Put(ctx, "key", data, bucket.Condition{}) }))
		object := testkit.Must(bucket.Retry(ctx, c, func(ctx context.Context) (bucket.Object, error) { return link.Get(ctx, "key") }))
		if len(object.Data) != len(data) || link.Requests.Load() != 2 {
			t.Errorf("%d bytes came back, in %d requests", len(object.Data), link.Requests.Load())
		}
	})
}
