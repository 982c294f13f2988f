package purge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/testkit"
)

func cappedStore() record.Store {
	return record.Store{Bucket: bucket.Capped(bucket.NewMemory(), bucket.Cap{Keys: 100}), Clock: clock.System()}
}

func TestPurgesThatWaitDoNotHideLaterOnesBehindTheCapOnListings(t *testing.T) {
	s, ids := cappedStore(), make([]ID, 350)
	for i := range ids {
		ids[i] = NewID()
		if err := File(t.Context(), s, Intent{ID: ids[i], Cell: fmt.Sprint("cell", i)}); err != nil {
			t.Fatal(err)
		}
	}
	slices.Sort(ids)
	waiting := func(id ID) bool { return id < ids[340] }
	for most, want := range map[int]int{1000: 10, 10: 10, 4: 4} {
		found, more, err := Pending(t.Context(), s, waiting, most)
		if err != nil || len(found) != want || more != (want < 10) {
			t.Errorf("with room for %d it finds %d, not %d, and more: %t (%v)", most, len(found), want, more, err)
		}
	}
}

func TestAPreviewCannotMakeTheSearchForIntentsEndless(t *testing.T) {
	s := cappedStore()
	for i := range mostForeign + 500 {
		testkit.Must(s.Bucket.Put(t.Context(), fmt.Sprint(intentsPrefix, "junk", i), nil, bucket.Condition{}))
	}
	looked := 0
	found, more, err := Pending(t.Context(), s, func(ID) bool { looked++; return false }, 10)
	if err != nil || more || len(found) > 0 || looked > mostForeign+1 {
		t.Errorf("it looked at %d keys, found %d, and more: %t (%v)", looked, len(found), more, err)
	}
}

// cutShort lets through so many writes and deletions, and then fails as a leader's do once it has died.
type cutShort struct {
	bucket.Bucket
	left atomic.Int32
	die  context.CancelFunc
}

func (b *cutShort) Put(ctx context.Context, key string, data []byte, c bucket.Condition) (string, error) {
	if b.left.Add(-1) < 0 {
		b.die()
		return "", context.Canceled
	}
	return b.Bucket.Put(ctx, key, data, c)
}

func (b *cutShort) Delete(ctx context.Context, keys ...string) error {
	for _, key := range keys {
		if b.left.Add(-1) < 0 {
			b.die()
			return context.Canceled
		}
		if err := b.Bucket.Delete(ctx, key); err != nil {
			return err
		}
	}
	return nil
}

// The leader dies after each of the requests that end two purges of one cell, and then the next leader takes over.
func TestNoPurgeIsDoneWhileAnotherThatEndsWithItHasTheName(t *testing.T) {
	for requests := range int32(7) {
		ctx, s := t.Context(), cappedStore()
		intents := []Intent{{NewID(), "alice"}, {NewID(), "alice"}}
		countDone := func() (count int) {
			stored := testkit.Must(s.List(ctx, intentsPrefix, ""))
			for _, in := range intents {
				filed, done, err := Progress(ctx, s, in.ID)
				if err != nil || !filed || done && len(stored) > 0 {
					t.Fatalf("after %d requests a purge is filed: %t, and done: %t, and %d intents have the name (%v)", requests, filed, done, len(stored), err)
				} else if done {
					count++
				}
			}
			return count
		}
		err := errors.Join(File(ctx, s, intents[0]), File(ctx, s, intents[1]))
		life, die := context.WithCancel(ctx)
		dying := &cutShort{Bucket: s.Bucket, die: die}
		dying.left.Store(requests)
		if cut := Finish(life, record.Store{Bucket: dying, Clock: s.Clock}, intents, time.Now()); err != nil || (cut == nil) != (requests == 6) {
			t.Fatal(err, cut)
		}
		countDone()
		left, _, err := Pending(ctx, s, func(ID) bool { return false }, 10)
		countDone()
		if err := errors.Join(err, Finish(ctx, s, left, time.Now())); err != nil || countDone() != 2 {
			t.Errorf("after %d requests the next leader does not end both: %v", requests, err)
		}
	}
}

func TestTheReceiptOfAnEarlierVersionCounts(t *testing.T) {
	s, id := cappedStore(), NewID()
	err := create(t.Context(), s, receiptsPrefix+string(id), time.Now())
	if _, done, failure := Progress(t.Context(), s, id); !done || err != nil || failure != nil {
		t.Errorf("done: %t, %v, %v", done, err, failure)
	}
}
