package record

import (
	"context"
	"errors"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/testkit"
)

// untagged is a sound store behind something that drops the ETag from the answers to GET.
type untagged struct{ bucket.Bucket }

func (u untagged) Get(ctx context.Context, key string) (bucket.Object, error) {
	object, err := u.Bucket.Get(ctx, key)
	return bucket.Object{Data: object.Data}, err
}

func TestAStoreThatGivesNoETagFailsTheProbe(t *testing.T) {
	if err := bucket.Probe(t.Context(), untagged{bucket.NewMemory()}); !errors.Is(err, bucket.ErrUnsound) {
		t.Errorf("the probe ended with %v", err)
	}
}

// A store may pass the probe, and lose its ETags later.
func TestNoSwapIsUnconditional(t *testing.T) {
	ctx, s := t.Context(), Store{Bucket: untagged{bucket.NewMemory()}, Clock: clock.System()}
	testkit.Must(Swap(ctx, s, "lease", Record[string]{}, "nobody"))
	read := testkit.Must(Read[string](ctx, s, "lease"))
	if _, err := Swap(ctx, s, "lease", read, "a"); !errors.Is(err, bucket.ErrUnsound) {
		t.Errorf("a swap that could have no condition ended with %v", err)
	}
}
