package warm

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
)

func TestACopyFollowsItsHoldersWorkingSet(t *testing.T) {
	const unit = 16 << 10
	units := func(from, to int64) sparse.Span { return sparse.Span{From: from * unit, To: to * unit} }
	run(t, func(r *rig) {
		content := strings.Repeat("0123456", 100*unit)[:100*unit]
		p, index := r.pack(ours, content), units(99, 100)
		p.IndexSize = index.Len()
		r.name(ours, p)
		expect := func(version uint64, reads int64, want ...sparse.Span) {
			t.Helper()
			order := host.CopyOrder{FleetID: fleetID, BytesPerSecond: fast, Ranges: []host.WantedCopy{{Range: ours, Revision: 1, WorkingSet: version}}}
			r.store.reads.Store(0)
			testkit.Must(r.Keep(order))
			time.Sleep(time.Minute)
			file := testkit.Must(r.disk.Open(fleetID, p.FileName()))
			defer file.Close()
			got := slices.Collect(testkit.Must(file.Pages(p.Size)).Spans(p.Size))
			if answer := testkit.Must(r.Keep(order)).Ranges[0]; !slices.Equal(got, want) || r.store.reads.Load() != reads || answer.Revision != 1 {
				t.Fatalf("after %d reads the file has %v, and the answer is %+v; want %v after %d", r.store.reads.Load(), got, answer, want, reads)
			}
			for _, span := range got {
				data := make([]byte, span.Len())
				if testkit.Must(file.ReadAt(data, span.From)); !bytes.Equal(data, []byte(content[span.From:span.To])) {
					t.Fatalf("%v has the wrong bytes", span)
				}
			}
		}
		save := func(spans ...sparse.Span) {
			var pages sparse.Pages
			for _, span := range spans {
				pages.Add(span)
			}
			if err := lease.SaveWorkingSet(r.Context(), r.data, ours, lease.WorkingSet{p.FileName(): pages.Encode()}); err != nil {
				t.Fatal(err)
			}
		}
		// Two reads of each round are of the lease and of the working set.
		expect(1, 3, index)
		save(units(1, 2), units(3, 4), units(50, 52))
		expect(2, 4, units(1, 2), units(3, 4), units(50, 52), index)
		save(units(50, 52), units(70, 71))
		expect(3, 3, units(50, 52), units(70, 71), index)
		expect(0, 3, units(0, 100)) // A whole copy needs no working set.
		testkit.Must(r.data.Bucket.Put(r.Context(), lease.WorkingSetKey(ours), []byte("rot"), bucket.Condition{}))
		expect(4, 2, index)
		if err := r.Erase(r.Context(), fleetID, []string{cell}); err != nil || len(testkit.Must(r.disk.List(fleetID))) > 0 {
			t.Errorf("a purge has left the pages (%v)", err)
		}
	})
}
