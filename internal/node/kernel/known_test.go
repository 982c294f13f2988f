package kernel_test

import (
	"net/http"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/timers"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/testkit"
)

// It runs alone, since every node of the process would count its memory.
func TestK4_3AHandlerGathersMoreRowsThanItsNodeHasMemory(t *testing.T) {
	const memory, rowBytes = 128 << 20, 16 << 10
	var held int
	app := Counter(map[string]http.HandlerFunc{"/gather": func(_ http.ResponseWriter, r *http.Request) {
		rows := Must(From(r.Context()).Tx.Query(`SELECT zeroblob(?) FROM generate_series(1, ?)`, rowBytes, memory/rowBytes*5/4))
		defer rows.Close()
		var all [][]byte
		for rows.Next() {
			var row []byte
			Check(rows.Scan(&row))
			all, held = append(all, row), held+len(row)
		}
		Check(rows.Err())
		time.Sleep(4 * timers.Tick) // The node looks at its memory meanwhile.
		runtime.KeepAlive(all)
	}})
	defer debug.FreeOSMemory()
	w := NewWorld(t, app, func(l *launch.Limits) { l.MemoryBytes, l.HandlerMillis = memory, 600_000 })
	answer := Describe(<-w.Attempt(w.Request("a", "/gather")))
	testkit.KnownIssue(t, held > memory, "on a node of %d MiB, a handler held %d and answered %s", memory>>20, held>>20, answer)
}
