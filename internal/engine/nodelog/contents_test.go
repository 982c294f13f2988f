package nodelog

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lane"
	"sluice.dev/sluice/internal/testkit"
)

func TestTheContentsOfADamagedLogAreAllThatIsStored(t *testing.T) {
	ctx, s := t.Context(), record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
	put := func(key string, data []byte) { testkit.Must(s.Bucket.Put(ctx, key, data, bucket.Condition{})) }
	commit := func(cell string) Entry {
		return Entry{Range: keyspace.Root, Epoch: 1, Delta: patch.Delta{Cell: cell, To: 1}}
	}
	batch := func(node string, number uint64, cell string) lane.Batch {
		return lane.Batch{Node: node, Number: number, Data: finishBatch(commit(cell).append(forCommits(newBatch(number))))}
	}
	testkit.Must(record.Swap(ctx, s, StateKey("n"), record.Record[State]{}, State{Phase: Sealed, Trim: 2, End: 9, Lanes: []lane.Name{{ID: "live"}, {ID: "dead"}}}))
	for id, phase := range map[string]Phase{"live": Open, "dead": Fencing} {
		testkit.Must(record.Swap(ctx, s, LaneKey(id), record.Record[LaneState]{}, LaneState{Phase: phase}))
		put(laneSlots(id).key(4), lane.EncodeSlot(4, []lane.Batch{batch("n", 7, "in "+id), batch("other", 1, "another's in "+id)}))
	}
	put(TailKey("n", 0), EncodeTail(0, []Logged{{commit("in a tail"), 0}}))
	put(SlotKey("n", 1), batch("n", 1, "below the trim mark").Data)
	put(SlotKey("n", 5), lane.EncodeSlot(5, []lane.Batch{batch("n", 5, "after a gap")}))
	put(SlotKey("n", 9), []byte(seal))
	put(SlotKey("n", 10), batch("n", 10, "past the seal").Data)

	want := map[keyspace.Hash]bool{}
	for _, cell := range []string{"in live", "in dead", "another's in dead", "in a tail", "below the trim mark", "after a gap", "past the seal"} {
		want[keyspace.HashOf(cell)] = true
	}
	if got, err := ReadContents(ctx, s, "n"); err != nil || !maps.Equal(got.Cells, want) || !slices.Equal(got.Lanes, []string{"dead"}) {
		t.Errorf("got %+v and %v, want the cells %v", got, err, want)
	}
	for _, key := range []string{SlotKey("n", 3), TailKey("n", 1), laneSlots("live").key(5)} {
		put(key, []byte("this cannot be decoded"))
		if _, err := ReadContents(ctx, s, "n"); !errors.Is(err, record.ErrDamaged) {
			t.Errorf("with %s garbled, it ends with %v", key, err)
		}
		testkit.Must(0, s.Delete(ctx, []string{key}))
	}
}
