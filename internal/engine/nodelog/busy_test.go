package nodelog

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/testkit"
)

// spreadListings has only the keys that last from a listing's start to its end, as a store of several processes may.
type spreadListings struct {
	bucket.Bucket
	meanwhile func()
}

func (s spreadListings) List(ctx context.Context, prefix, after string) ([]bucket.Info, error) {
	before, err := s.Bucket.List(ctx, prefix, after)
	if err != nil {
		return nil, err
	}
	s.meanwhile()
	later, err := s.Bucket.List(ctx, prefix, after)
	return slices.DeleteFunc(later, func(info bucket.Info) bool { return !slices.Contains(before, info) }), err
}

func TestABusyLaneIsFoundWhileItsMarkerIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, id := t.Context(), MarkedLife("a")
		s := record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
		lane := testkit.Must(StartLane(ctx, s, id, 64))
		testkit.Must(s.Bucket.Put(ctx, laneSlots(id).key(0), []byte("a batch of commits"), bucket.Condition{}))
		renew := func() {
			time.Sleep(markerRenewal)
			if err := lane.Check(ctx); err != nil {
				t.Error(err)
			}
			if err := lane.DeleteSome(ctx); err != nil {
				t.Error(err)
			}
		}
		for range 5 {
			spans, err := BusyLanes(ctx, record.Store{Bucket: spreadListings{s.Bucket, renew}, Clock: s.Clock})
			if _, found := spans[id]; !found || err != nil {
				t.Fatalf("the busy lanes are %v (%v)", spans, err)
			}
		}
		if markers := testkit.Must(s.List(ctx, busyPrefix, "")); len(markers) > 2 {
			t.Errorf("%d markers are left", len(markers))
		}
	})
}
