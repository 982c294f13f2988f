package imported

import (
	"fmt"
	"sync"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/testkit"
)

func newReceipts() Receipts {
	return Receipts{record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}}
}

func TestReceiptsThatAreSavedAtOnceAreAllKept(t *testing.T) {
	r := newReceipts()
	var saves sync.WaitGroup
	for i := range byte(20) {
		saves.Go(func() {
			if err := r.Save(t.Context(), Files{"a": {i}, fmt.Sprint("b", i): {i}}); err != nil {
				t.Error(err)
			}
		})
	}
	saves.Wait()
	for i := range byte(20) {
		own, other := fmt.Sprint("b", i), fmt.Sprint("b", i+1)
		if got := testkit.Must(r.Find(t.Context(), Files{"a": {i}, own: {i}, other: {i}})); got["a"] != Yes || got[own] != Yes || got[other] != No {
			t.Errorf("file %d: %v", i, got)
		}
	}
}

func TestADamagedRecordNeverPassesForAnEmptyOne(t *testing.T) {
	r, files := newReceipts(), Files{"a": cellops.Mark{1}}
	testkit.Must(0, r.Save(t.Context(), files))
	stored := testkit.Must(r.Store.List(t.Context(), "imported/", ""))[0]
	testkit.Must(r.Store.Bucket.Put(t.Context(), stored.Key, []byte("rot"), bucket.Condition{}))
	testkit.Must(0, r.Save(t.Context(), Files{"a": {2}}))
	if got := testkit.Must(r.Find(t.Context(), files)); got["a"] != Unknown {
		t.Errorf("got %v", got)
	}
}
