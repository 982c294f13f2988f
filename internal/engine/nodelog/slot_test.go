package nodelog

import (
	"reflect"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/lease"
)

var sample = Entry{Range: 5, Epoch: 3, Delta: patch.Delta{
	Cell: "c", From: 1, To: 2, Wake: 9,
	Patch: patch.Patch{Keep: 10, Size: 20, Extents: []patch.Extent{{Offset: 4, Data: []byte("abc")}}},
}}

func TestBatchReadsBackOnlyWholeAndInItsOwnSlot(t *testing.T) {
	ages := []Age{{Range: 5, Epoch: 3, Age: time.Hour}}
	mark := Mark{Heir: lease.Node{Name: "b", Addr: "b:1", Release: 2}, Ranges: []Age{{Range: 6, Epoch: 1, Age: time.Minute}}}
	data := finishBatch(appendAges(mark.append(sample.append(forCommits(newBatch(7)))), ages))
	if got, err := decodeBatch(7, data); err != nil || !reflect.DeepEqual(got, contents{[]Entry{sample}, append(mark.Ranges, ages...), []Mark{mark}}) {
		t.Fatalf("got %+v, %v", got, err)
	}
	if _, err := decodeBatch(8, data); err == nil {
		t.Error("slot 7's batch was accepted for slot 8")
	}
	for n := range len(data) {
		if _, err := decodeBatch(7, data[:n]); err == nil {
			t.Errorf("the first %d bytes were accepted", n)
		}
	}
	if len(finishBatch(newBatch(0))) <= len(seal) {
		t.Error("a listing cannot tell a heartbeat from a seal")
	}
}

func FuzzBatch(f *testing.F) {
	f.Add(sample.append(nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		batch, err := decodeBatch(0, finishBatch(append(forCommits(newBatch(0)), body...)))
		for _, e := range batch.entries {
			if err == nil && e.Check() != nil {
				t.Fatalf("accepted %+v", e)
			}
		}
	})
}
