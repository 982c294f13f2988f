package cluster

import (
	"errors"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
)

func TestAStoreBelongsToTheFirstClusterThatClaimsIt(t *testing.T) {
	s := record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
	first, second := New(bucket.Config{}, "localhost", false), New(bucket.Config{}, "localhost", false)
	if unclaimed, err := second.CheckOwner(t.Context(), s); !unclaimed || err != nil {
		t.Fatalf("an empty store: %v, %v", unclaimed, err)
	}
	for range 2 {
		if err := first.Claim(t.Context(), s); err != nil {
			t.Fatal(err)
		}
		if err := second.Claim(t.Context(), s); !errors.Is(err, ErrOtherCluster) {
			t.Fatalf("the second cluster got %v", err)
		}
	}
}
