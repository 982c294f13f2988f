package imported

import (
	"bytes"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/testkit"
)

func newReceipts() Receipts {
	return Receipts{record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}}
}

func find(t *testing.T, r Receipts, files Files, now Attempt) map[string]Answer {
	t.Helper()
	answers, _, err := r.Find(t.Context(), files, now)
	testkit.Must(0, err)
	return answers
}

// restored returns the receipts of a new fleet that has been given r's backup.
func restored(t *testing.T, r Receipts) Receipts {
	t.Helper()
	other := newReceipts()
	for range 2 {
		testkit.Must(0, other.Merge(t.Context(), bytes.NewReader(testkit.Must(r.Export(t.Context())))))
	}
	return other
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
		if got := find(t, r, Files{"a": {i}, own: {i}, other: {i}}, Attempt{}); got["a"] != Yes || got[own] != Yes || got[other] != No {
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
	if got := find(t, r, files, Attempt{}); got["a"] != Unknown {
		t.Errorf("got %v", got)
	}
	if got := find(t, restored(t, r), files, Attempt{}); got["a"] != Unknown {
		t.Errorf("a restored fleet has %v", got)
	}
}

func TestAFileThatWasBegunIsInDoubtUntilItsOutcomeIsKnown(t *testing.T) {
	r, files := newReceipts(), Files{"saved": {1}, "refused": {1}, "cut": {1}, "refused once": {1}}
	testkit.Must(0, r.Begin(t.Context(), files, Attempt{"first", 100}))
	testkit.Must(0, r.Begin(t.Context(), Files{"refused once": {1}, "cut": {1}}, Attempt{"second", 200}))
	testkit.Must(0, r.Save(t.Context(), Files{"saved": {1}}))
	testkit.Must(0, r.Refused(t.Context(), Files{"refused": {1}, "refused once": {1}}, "first"))
	for name, c := range map[string]struct {
		r    Receipts
		now  Attempt
		want map[string]int64
	}{
		"another command":        {r, Attempt{"third", 300}, map[string]int64{"cut": 100, "refused once": 200}},
		"the same command":       {r, Attempt{"second", 300}, map[string]int64{"cut": 100}},
		"the same command, late": {r, Attempt{"second", 200 + commandKept}, map[string]int64{"cut": 100, "refused once": 200}},
		"a restored fleet":       {restored(t, r), Attempt{"second", 300}, map[string]int64{"cut": 0, "refused once": 0}},
	} {
		answers, since, err := c.r.Find(t.Context(), files, c.now)
		if err != nil || !maps.Equal(since, c.want) || answers["saved"] != Yes || answers["refused"] != No || answers["cut"] != Maybe {
			t.Errorf("%s: got %v, %v, %v", name, answers, since, err)
		}
	}
}

func TestOnlyAHistoryThatRulesItOutLetsABegunFileBeSentAgain(t *testing.T) {
	const begun = 1000
	writer := func(maker cellops.Maker, impact cellops.Impact, at, bytes int64) cellops.Writer {
		return cellops.Writer{Origin: cellops.Origin{Maker: maker, Impact: impact}, Last: time.Unix(at, 0), Bytes: bytes}
	}
	of := func(writers ...cellops.Writer) cellops.History { return cellops.History{Writers: writers} }
	imported, written := writer(cellops.ByOperator, cellops.Replaced, begun, 1), writer(cellops.ByApp, cellops.DataChanged, begun+1, 1)
	deleted := writer(cellops.ByApp, cellops.Replaced, begun+2, 0)
	for name, c := range map[string]struct {
		history       cellops.History
		purged, since int64
		want          bool
	}{
		"nothing has happened":          {of(), 0, begun, false},
		"only its user came and went":   {of(written, deleted), 0, begun, false},
		"an earlier import was deleted": {of(writer(cellops.ByOperator, cellops.Replaced, 1, 1), deleted), 1, begun, false},
		"it has another file":           {of(imported, written), 0, begun, false},
		"it was deleted":                {of(imported, written, deleted), 0, begun, true},
		"it was imported again":         {of(imported, imported), 0, begun, true},
		"it was restored":               {of(imported, writer(cellops.ByRestore, cellops.DataChanged, begun+2, 0)), 0, begun, true},
		"it was purged":                 {of(), begun, begun, true},
		"the history has expired":       {cellops.History{Since: time.Unix(begun+1, 0)}, 0, begun, true},
		"another fleet began it":        {of(), 0, 0, true},
	} {
		if got := MayHaveForgotten(c.history, c.purged, c.since); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
