package kernel_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

func TestFewHandlersHoldLargeValuesAtOnce(t *testing.T) {
	const readers = 6
	for _, c := range []struct {
		rows, bytes int
		want        int64
	}{{1, 14 << 20, 1}, {1, 6 << 20, 2}, {14 << 10, 1 << 10, readers}} {
		var holding atomic.Int64
		app := App{
			Migrations: []string{fmt.Sprintf(`%s; INSERT INTO t (v) SELECT zeroblob(%d) FROM generate_series(1, %d)`, Blobs, c.bytes, c.rows)},
			ReadOnly:   func(*http.Request) bool { return true },
			Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				RunScript(From(r.Context()).Tx, `SELECT count(*) FROM t WHERE substr(v, -1) = x'00'`)
				holding.Add(1)
				time.Sleep(time.Second)
				holding.Add(-1)
			}),
		}
		readAtOnce := func(t *testing.T, w *World) {
			w.Expect(w.Request("a", "/"), "200")
			var answers []<-chan *link.Response
			for range readers {
				answers = append(answers, w.Attempt(w.Request("a", "/")))
			}
			if synctest.Wait(); holding.Load() != c.want {
				t.Errorf("%d handlers have read %d values of %d bytes, want %d", holding.Load(), c.rows, c.bytes, c.want)
			}
			for _, answer := range answers {
				w.ExpectFrom(answer, "200")
			}
		}
		t.Run(fmt.Sprint(c.bytes), func(t *testing.T) { InWorld(t, app, readAtOnce, func(l *launch.Limits) { l.MemoryBytes = 256 << 20 }) })
	}
}
