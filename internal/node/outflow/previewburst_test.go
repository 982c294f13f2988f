package outflow_test

import (
	"strings"
	"testing"
	"testing/synctest"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
)

// The outbox has 2 MiB, and the burst 4.5 MB.
func TestAPreviewTakesABurstThatIsLargerThanItsOutbox(t *testing.T) {
	InWorld(t, emitter(), func(_ *testing.T, w *World) {
		synctest.Wait() // The node reads its program as it starts.
		w.Kernel.Confined, w.Outflow.Consumer.OfPreview = true, true
		for range 15 {
			w.Expect(w.Script("a", "emit "+strings.Repeat("x", 300_000)), "200 .")
		}
	}, func(l *launch.Limits) { l.CellBytes = 8 << 20 })
}
