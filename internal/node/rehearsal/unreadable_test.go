package rehearsal_test

import (
	"context"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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
}

func (b *lostPacks) Open(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if lost := b.prefix.Load(); lost != nil && strings.HasPrefix(key, *lost) {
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

// The controller pauses a rollout for damage that is news.
func TestNoReportPassesACellWhosePackIsMissingWithoutNamingThat(t *testing.T) {
	th, store, _ := withColdCell(t)
	store.prefix.Store(new("packs/"))
	began := time.Now()
	order := control.RehearsalOrder{To: th.Start(2, Notebook(nil, indexing)).Identity, Ranges: EveryCell}
	rehearsal := th.Await(order, func(r *control.Rehearsal) bool { return len(r.Passed) > 0 })
	s := Must(th.Old.Engine.Report(t.Context(), control.ReportOrder{Order: control.Order{Target: th.Old.Identity.Name}})).Storage
	if rehearsal.Cells.Excused != 1 || !strings.Contains(s.Damage, "packs/") || s.DamageMet.Before(began) {
		t.Errorf("the tally is %+v, and the node reports %q of %v", rehearsal.Cells, s.Damage, s.DamageMet)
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
