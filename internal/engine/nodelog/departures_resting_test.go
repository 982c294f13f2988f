package nodelog

import (
	"context"
	"maps"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/testkit"
)

// unchanging throttles every swap.
type unchanging struct{ bucket.Bucket }

func (u unchanging) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	if when.IfMatch != "" {
		return "", bucket.ErrThrottled
	}
	return u.Bucket.Put(ctx, key, data, when)
}

func TestANoteThatIsThrottledGoesOnUnderAnotherKey(t *testing.T) {
	s, note := record.Store{Bucket: unchanging{bucket.NewMemory()}, Clock: clock.System()}, NewDepartures("lost", "taker")
	for revision := range uint64(3) {
		want := Revisions{keyspace.Range(1): revision + 1}
		if err := note.Add(t.Context(), s, want); err != nil {
			t.Fatal(err)
		}
		if got := testkit.Must(ReadDepartures(t.Context(), s, "lost")); !maps.Equal(got, want) {
			t.Errorf("the notes say %v, want %v", got, want)
		}
	}
}
