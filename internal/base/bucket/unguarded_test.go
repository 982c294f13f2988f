package bucket_test

import (
	"context"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/store/storetest"
)

func TestEveryStoreButSluicesOwnIsUnguarded(t *testing.T) {
	own := storetest.Start(t).Config
	for want, config := range map[bool]bucket.Config{false: own, true: plain(t, own)} {
		objects := storetest.Open(t, config)
		got, err := bucket.Unguarded(t.Context(), func(ctx context.Context) error {
			_, err := objects.Put(ctx, "key", []byte("value"), bucket.Condition{})
			return err
		})
		if got != want || err != nil {
			t.Errorf("got %t (%v), want %t", got, err, want)
		}
	}
}
