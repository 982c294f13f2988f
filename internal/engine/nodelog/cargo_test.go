package nodelog

import (
	"slices"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/lane"
	"sluice.dev/sluice/internal/testkit"
)

func TestALaneIsReadWithoutKeepingAllThatItsNodesHavePassed(t *testing.T) {
	const batches, needed = 2 * lightCargo / lane.MaxBatchBytes, 5
	ctx, s := t.Context(), record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
	testkit.Must(record.Swap(ctx, s, StateKey("busy"), record.Record[State]{}, State{Phase: Open, Trim: batches - needed}))
	log, data := testkit.Must(StartLane(ctx, s, "lane", 1)), make([]byte, lane.MaxBatchBytes)
	for n := range uint64(batches) {
		if err := log.Save(ctx, n, []lane.Batch{{Node: "busy", Number: n, Data: data}, {Node: "stuck", Number: n, Data: []byte("small")}}); err != nil {
			t.Fatal(err)
		}
	}
	salvager := NewSalvager(ctx, s)
	busy := testkit.Must(salvager.Close(ctx, lane.CloseOrder{Lane: "lane", Node: "busy"})).Batches
	if len(busy)*lane.MaxBatchBytes > lightCargo {
		t.Errorf("%d batches were kept, of which %d are needed", len(busy), needed)
	}
	if kept := slices.DeleteFunc(busy, func(b lane.Batch) bool { return b.Number < batches-needed }); len(kept) != needed {
		t.Errorf("%d of the %d batches that are needed were kept", len(kept), needed)
	}
	if stuck := testkit.Must(salvager.Close(ctx, lane.CloseOrder{Lane: "lane", Node: "stuck"})); len(stuck.Batches) != batches || stuck.Damage != "" {
		t.Errorf("a node whose record is missing has %d of %d batches, and the damage %q", len(stuck.Batches), batches, stuck.Damage)
	}
}
