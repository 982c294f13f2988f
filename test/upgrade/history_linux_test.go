package upgrade

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/owner"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
)

// One engine takes over the first release's packs and crashed log, and ruins every cell.
func TestHistoryBeginsAtTheChangeOfFormat(t *testing.T) {
	s, ctx := unpack(t, "testdata/0.1.0.tar.gz"), t.Context()
	s.Of("store")[0].Start()
	config := testkit.Must(cluster.ReadConfig(s.ClusterFile())).Store
	// No controller runs here, and a store that has restarted takes no fleet's write before a controller's witness has called.
	testkit.Must(bucket.OpenWitness(ctx, config, bucket.WitnessConfig{Path: t.TempDir() + "/witness.json"}))
	objects := testkit.Must(bucket.Open(config))
	f := testkit.Must(record.Read[fleet.Fleet](ctx, record.Store{Bucket: objects, Clock: clock.System()}, fleet.Key(steady))).Value
	if f.Spec.History != fleet.DefaultSpec().History {
		t.Errorf("the fleet's history is %s", f.Spec.History)
	}
	data, old := record.Store{Bucket: bucket.Within(objects, cluster.DataPrefix(f.ID)), Clock: clock.System()}, f.Newest().Number
	self, began := lease.Node{Name: "new", Release: old + 1}, time.Now()
	e := testkit.Must(owner.Start(ctx, owner.Config{
		Node: self, Store: data, Disk: shelf.Dir(t.TempDir()), Log: slog.Default(), Tuning: owner.DefaultTuning(1<<30, 1<<30), Confined: true,
	}))
	s.Must(e.Recover(ctx, control.RecoverOrder{
		Order: control.Order{Target: self.Name}, Lost: testkit.Must(lease.All(ctx, data))[0].Value.Holder.Name, Exited: true,
		Moves: []control.Move{{To: self, Ranges: keyspace.Level(f.Depth)}},
	}))

	whole := func(r engine.Reading) []byte {
		return testkit.Must(io.ReadAll(io.NewSectionReader(r, 0, r.Info().Bytes)))
	}
	files := map[string][]byte{}
	for cell := range s.written.Items[steady] {
		txn := testkit.Must(e.Begin(ctx, cell))
		files[cell] = whole(txn)
		ruin := patch.Patch{Keep: 500, Size: 600, Extents: []patch.Extent{{Data: []byte("ruined")}}}
		s.Must(testkit.Must(txn.Commit(&engine.Change{Patch: ruin})).Wait(ctx))
	}
	for _, archived := range []bool{false, true} {
		for cell, file := range files {
			if archived && (cell == "large" || cell == "keyed" || cell == "cell-7") {
				s.Must(e.Erase(ctx, cell)) // It was never emptied, so this only compacts its range.
			}
			past := testkit.Must(e.Past(ctx, cell, cellops.Point{BeforeRelease: self.Release}))
			if len(file) == 0 || !past.Changed || !bytes.Equal(whole(past), file) {
				t.Errorf("%s is not as it was before the new release", cell)
			}
			for _, at := range []cellops.Point{{BeforeRelease: old}, {At: began.Add(-time.Second)}} {
				if _, err := e.Past(ctx, cell, at); !errors.Is(err, cellops.ErrOutsideHistory) {
					t.Errorf("%s at %s: %v", cell, at, err)
				}
			}
		}
	}
	if len(testkit.Must(data.List(ctx, "history/", ""))) == 0 {
		t.Error("nothing was archived")
	}
}
