package runs_test

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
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

// slowPacks is a store in which each read of a pack takes a tenth of a second.
type slowPacks struct{ bucket.Bucket }

func (s slowPacks) Open(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if strings.HasPrefix(key, "packs/") {
		time.Sleep(100 * time.Millisecond)
	}
	return s.Bucket.Open(ctx, key, offset, length)
}

// A node holds a range before it has read which cells that has, and the first report comes in between.
func TestAStepIsBegunAgainOnceItsRangeIsLoaded(t *testing.T) {
	inWorld(t, func(t *testing.T, w *World, s *service) {
		post(w, "/start", "step:20 note:end", "200")
		time.Sleep(time.Second)
		old := w.Node
		Check(old.Handoff(t.Context(), control.HandoffOrder{Order: control.Order{Target: old.Kernel.Name}, Moves: []control.Move{{Ranges: EveryCell}}}))
		w.Kill()
		old.Close()
		w.Store = &Stallable{Bucket: slowPacks{w.Store.Bucket}}
		w.Start(1)
		head := control.Order{Target: w.Kernel.Name}
		Check(w.Acquire(t.Context(), control.AcquireOrder{Order: head, Ranges: EveryCell}))
		for range 4 {
			Must(w.Report(t.Context(), control.ReportOrder{Order: head, DeadNodes: []string{old.Kernel.Name}}))
			time.Sleep(250 * time.Millisecond)
		}
		s.expectCalls(t, "0@1 0@1")
	})
}
