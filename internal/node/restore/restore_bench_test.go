package restore_test

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/control"
)

// BenchmarkRestoringAFleet takes one node's small cells back, in ranges of the usual size.
func BenchmarkRestoringAFleet(b *testing.B) {
	w := NewWorld(b, Scripted(Blobs))
	write := func(statement string) {
		var writes errgroup.Group
		writes.SetLimit(64)
		for cell := range b.N {
			writes.Go(func() error {
				w.Expect(w.Script(fmt.Sprint(cell), statement), "200 ")
				return nil
			})
		}
		Check(writes.Wait())
	}
	write(`INSERT INTO t (v) VALUES (randomblob(3000))`)
	w.RollOut()
	write(`UPDATE t SET v = ''`)
	for cells := b.N; cells > 400; cells /= 2 {
		_, ranges, err := w.Cells(b.Context())
		Check(err)
		Check(w.Split(b.Context(), control.SplitOrder{Order: control.Order{Target: w.Kernel.Name}, Ranges: ranges}))
	}
	b.ReportAllocs()
	b.ResetTimer()
	if tally := restoreAll(w, w.Plan(1, OfReleaseTwo)); tally.Restored != b.N {
		b.Fatalf("%+v of %d cells", tally, b.N)
	}
}

// BenchmarkRestoringABusyCell must remember each of the cell's recent requests, while its next ones wait.
func BenchmarkRestoringABusyCell(b *testing.B) {
	w := NewWorld(b, Counter(nil))
	w.Expect(w.Request("a", "/"), "200 ")
	w.RollOut()
	var writes errgroup.Group
	writes.SetLimit(64)
	for range b.N {
		writes.Go(func() error {
			w.Expect(w.Request("a", "/"), "200 ")
			return nil
		})
	}
	Check(writes.Wait())
	b.ResetTimer()
	w.RestoreCell("a", beforeTwo)
}
