package leader

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/testkit"
)

type unguarded struct{ bucket.Bucket }

func (u unguarded) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	bucket.NoteUnguarded(ctx)
	return u.Bucket.Put(ctx, key, data, when)
}

func TestALeaderTellsBetweenRenewalsThatAnUnguardedStoreWasPutBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, objects := t.Context(), unguarded{bucket.NewMemory()}
		term := testkit.Must(Campaign(ctx, record.Store{Bucket: objects, Clock: clock.System()}, Timekeeper{Calendar: clock.Local()}, cluster.Leader{}, func(cluster.Leader) {}, rightStore))
		older := testkit.Must(objects.Get(ctx, cluster.LeaderKey))
		go func() { _ = term.Hold(ctx) }() // It ends with the test.
		time.Sleep(renewEvery * 3 / 2)
		if err := term.Kept(ctx); err != nil {
			t.Fatal(err)
		}
		testkit.Must(objects.Put(ctx, cluster.LeaderKey, older.Data, bucket.Condition{}))
		if err := term.Kept(ctx); !errors.Is(err, bucket.ErrBehind) {
			t.Errorf("an older store gave %v", err)
		}
		if err := errors.Join(objects.Delete(ctx, cluster.LeaderKey), term.Kept(ctx)); !errors.Is(err, bucket.ErrBehind) {
			t.Errorf("an empty store gave %v", err)
		}
	})
}
