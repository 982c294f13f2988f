package rehearsal_test

import (
	"context"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/engine"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/launch"
)

// lostPacks lacks the objects whose keys have a prefix, once that is set.
type lostPacks struct {
	bucket.Bucket
	prefix atomic.Pointer[string]
	misses atomic.Int64
}

func (b *lostPacks) Open(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if lost := b.prefix.Load(); lost != nil && strings.HasPrefix(key, *lost) {
		b.misses.Add(1)
		return nil, bucket.ErrNotFound
	}
	return b.Bucket.Open(ctx, key, offset, length)
}

// withColdCell returns a holder of one cell, its store, and that cell's image.
func withColdCell(t *testing.T) (*Theatre, *lostPacks, engine.Image) {
	store := &lostPacks{Bucket: bucket.NewMemory()}
	th := NewTheatreOn(t, store, Notebook(nil), func(l *launch.Limits) { l.DiskBytes = 1 })
	th.Fill(1)
	th.Pack()
	var image engine.Image
	Eventually(t, "the cell is cold", func() bool {
		image = Must(th.Old.Images(t.Context(), EveryCell[0], func(cellops.Info) bool { return true }))[0]
		return image.Cold
	})
	return th, store, image
}

func TestACellIsNotExcusedForAnImageThatHasGoneStale(t *testing.T) {
	th, _, image := withColdCell(t)
	image.Pieces = slices.Clone(image.Pieces)
	image.Pieces[0].Pack.Revision += 1000 // The store has no such pack, as after a compaction.
	if th.Old.Rehearsal.Excuses(t.Context(), image) {
		t.Error("a sound cell may move untried")
	}
}

func TestMigrationsWaitForACellWhosePackIsMissing(t *testing.T) {
	for name, mend := range map[string]func(*Theatre, *lostPacks){
		"put back": func(_ *Theatre, store *lostPacks) { store.prefix.Store(nil) },
		"deleted": func(th *Theatre, _ *lostPacks) {
			Check(th.Old.Operator.Delete(th.T.Context(), cellops.Deletion{Cell: "cell-0"}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			th, store, _ := withColdCell(t)
			store.prefix.Store(new("packs/"))
			order := control.RehearsalOrder{To: th.Start(2, Notebook(nil, indexing)).Identity, Ranges: EveryCell}
			if report := th.Await(order, func(r *control.Rehearsal) bool { return len(r.Passed) > 0 || store.misses.Load() > 12 }); len(report.Passed) > 0 {
				t.Fatalf("the cell may move untried: %+v", report.Cells)
			}
			mend(th, store)
			if report := th.Await(order, func(r *control.Rehearsal) bool { return len(r.Passed) > 0 }); report.Cells.Excused+report.Cells.Failed > 0 {
				t.Errorf("the tally is %+v", report.Cells)
			}
		})
	}
}

func TestADamagedCellHoldsNoReleaseWithoutMigrations(t *testing.T) {
	th, store, _ := withColdCell(t)
	store.prefix.Store(new("packs/"))
	app := Notebook(nil)
	app.Check = func(context.Context) error { return nil }
	if report := th.Scan(th.Start(2, app), 1); report.Cells.Excused != 1 {
		t.Errorf("the tally is %+v", report.Cells)
	}
}
