package guest_test

import (
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/node/app"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

// BenchmarkHono sends the notes app one request at a time, of which a quarter write. Give it at least -benchtime 20000x, since V8 starts slowly.
func BenchmarkHono(b *testing.B) {
	for _, nodeJS := range tsapp.Versions(b) {
		b.Run(nodeJS.Version, func(b *testing.B) {
			w := NewWorld(b, Scripted())
			runtime := Must(start(b, nodeJS, tsapp.Copy(b, "notes", "hono"), w.Limits, new(printed)))
			w.WrapApp = func(app.Runtime) app.Runtime { return runtime }
			w.RollOut()
			all, guests := w.Usage().CPU, runtime.Usage().CPU
			for i := 0; b.Loop(); i++ {
				r := w.Request(CellName(i%101), "/notes?limit=1")
				if r.Body = []byte("a note"); i%4 != 0 {
					r.Method, r.Body = http.MethodGet, nil
				}
				r.Header = http.Header{"User-Agent": {"bench"}, "Accept": {"*/*"}, "X-Forwarded-For": {"192.0.2.1"}}
				if a := <-w.Attempt(r); a.Status/100 != 2 {
					b.Fatal(Describe(a))
				}
			}
			all, guests = w.Usage().CPU-all, runtime.Usage().CPU-guests
			b.ReportMetric(float64((all-guests).Microseconds())/float64(b.N), "node-µs/op")
			b.ReportMetric(float64(guests.Microseconds())/float64(b.N), "guest-µs/op")
		})
	}
}
