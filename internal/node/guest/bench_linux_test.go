package guest_test

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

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

// BenchmarkBesideALoop reports the longest wait of twenty clients, whose handlers await for 5 ms, while another cell's begins to loop.
func BenchmarkBesideALoop(b *testing.B) {
	var longest [20]time.Duration
	for b.Loop() {
		r := newRig(b, tsapp.Versions(b)[0])
		var clients sync.WaitGroup
		end := time.Now().Add(2 * time.Second)
		time.AfterFunc(time.Second, func() { r.Attempt(r.call("bad", "spin-later", "")) })
		for i := range longest {
			clients.Go(func() {
				for sent := time.Now(); sent.Before(end); sent = time.Now() {
					r.Expect(r.call(CellName(i), "nap", ""), "200 ok")
					longest[i] = max(longest[i], time.Since(sent))
				}
			})
		}
		clients.Wait()
		r.awaitOutput("spinning")
	}
	b.ReportMetric(float64(slices.Max(longest[:]).Milliseconds()), "longest-ms")
}
