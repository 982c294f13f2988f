package nodetest

import (
	"fmt"
	"io"
	"reflect"
	"time"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/link"
)

func (w *World) SelfReport() control.Report {
	return Must(w.Report(w.T.Context(), control.ReportOrder{Order: control.Order{Target: w.Kernel.Name}}))
}

func (w *World) AwaitCensus(want map[cellops.Schema]int) {
	w.T.Helper()
	Eventually(w.T, fmt.Sprint("the census is ", want), func() bool {
		got := map[cellops.Schema]int{}
		for _, count := range w.SelfReport().Storage.Schemas {
			got[count.Schema] = count.Cells
		}
		return reflect.DeepEqual(got, want)
	})
}

func (w *World) FileOf(cell string) []byte {
	txn := Must(w.Begin(w.T.Context(), cell))
	return Must(io.ReadAll(io.NewSectionReader(txn, 0, txn.Info().Bytes)))
}

const AddColumn = `ALTER TABLE counter ADD COLUMN starred INTEGER NOT NULL DEFAULT 7`

// MigrateTo rolls out a release that has more migrations.
func (w *World) MigrateTo(scripts ...string) {
	w.App.Migrations = append(w.App.Migrations, scripts...)
	w.RollOut()
}

// StallStore has the store take no more writes, just after one has renewed the node's read lease.
func (w *World) StallStore() {
	w.Expect(w.Request("another cell", "/"), "200 ")
	w.Store.Stalled.Store(true)
}

// ExpectNoWait is expect while the store is stalled.
func (w *World) ExpectNoWait(r *link.Request, want string) {
	w.T.Helper()
	release := time.AfterFunc(10*time.Second, func() { w.Store.Stalled.Store(false) })
	if w.Expect(r, want); !release.Stop() {
		w.T.Fatal("the request waited for the store")
	}
}
