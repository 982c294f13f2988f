package runs_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
)

func TestOutputThatFillsMuchOfItsCellIsFollowed(t *testing.T) {
	const chunks = 35
	text, s := strings.Repeat("x", 20_000), new(service)
	for _, last := range []string{"", "wait:0 write:last"} {
		t.Run(fmt.Sprint("live=", last != ""), func(t *testing.T) {
			InWorld(t, agent(s.script), func(_ *testing.T, w *World) {
				n := start(w, strings.Repeat("write:"+text+" ", chunks)+last)
				time.Sleep(time.Second)
				var want []string
				for i := range int64(chunks) {
					want = append(want, chunk(n+1+i, text))
				}
				stream := follow(w, 0)
				if last != "" { // The run ends while its reader is behind.
					post(w, "/signal", "", "200")
					want = append(want, chunk(n+1+chunks, "last"))
					time.Sleep(time.Second)
				}
				w.ExpectMessages("x", stream, 0, append(want, closed)...)
			}, func(l *launch.Limits) { l.CellBytes = 1800 << 10 })
		})
	}
}
