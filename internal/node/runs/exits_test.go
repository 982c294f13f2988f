package runs_test

import (
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/control"
)

// The cell's holder has recovered nobody, so only the controller can tell it.
func TestAStepIsBegunAgainOnceItsNodeIsSaidToBeDead(t *testing.T) {
	for _, after := range []time.Duration{0, 3 * time.Second} {
		t.Run(after.String(), func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *World, s *service) {
				post(w, "/start", "step:20 note:end", "200")
				time.Sleep(time.Second)
				old := w.Node
				rollOut(w)
				time.Sleep(after)
				old.Close()
				for range 3 {
					Must(w.Report(t.Context(), control.ReportOrder{Order: control.Order{Target: w.Kernel.Name}, DeadNodes: []string{"another", old.Kernel.Name}}))
					time.Sleep(100 * time.Millisecond)
				}
				s.expectCalls(t, "0@1 0@2")
				w.ExpectLog(time.Minute, "x", "end@2")
				s.expectCalls(t, "0@1 0@2")
			})
		})
	}
}
