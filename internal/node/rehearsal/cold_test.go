package rehearsal_test

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/launch"
)

// packReads counts the reads of packs.
type packReads struct {
	bucket.Bucket
	atomic.Int64
}

func (b *packReads) Open(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if strings.HasPrefix(key, "packs/") {
		b.Add(1)
	}
	return b.Bucket.Open(ctx, key, offset, length)
}

func TestColdCellsAreReadOnlyForAMigrationOfRowsOrASample(t *testing.T) {
	const cells, sampled = 60, 8
	store := &packReads{Bucket: bucket.NewMemory()}
	th := NewTheatreOn(t, store, Notebook(nil), func(l *launch.Limits) { l.DiskBytes = 1 })
	th.Fill(cells)
	operate(th, "cell-7", `CREATE VIRTUAL TABLE words USING fts5 (text)`)
	th.Pack()
	Eventually(t, "the holder knows that its cells are cold", func() bool {
		return Must(th.Old.Images(t.Context(), EveryCell[0], func(cellops.Info) bool { return true }))[0].Cold
	})
	for i, c := range []struct {
		name        string
		app         App
		least, most int
		checks      bool
	}{
		{"a new column", Notebook(nil, harmless), 2, 2, false},
		{"a Check", Checked(Notebook(nil)), sampled, sampled, true},
		{"both", Checked(Notebook(nil, harmless)), sampled, sampled + 1, true},
		{"a new index, with a Check", Checked(Notebook(nil, indexing)), cells, cells, true},
	} {
		store.Store(0)
		report := th.Scan(th.Start(2+i, c.app), cells)
		spared := report.Cells.Alike
		if c.checks {
			spared = report.Cells.Unchecked
		}
		if WantFailures(t, report); cells-spared < c.least || cells-spared > c.most || store.Load() != int64(cells-spared) {
			t.Errorf("%s: the tally is %+v, after %d reads", c.name, report.Cells, store.Load())
		}
	}
	report := th.Scan(th.Start(9, Checked(Notebook(nil, `CREATE TABLE words (a)`))), cells)
	WantFailures(t, report, `migration in cell "cell-7": migration 2: sqlite3: SQL logic error: table words already exists`)
}
