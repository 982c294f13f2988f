package nodetest

import (
	"time"

	"sluice.dev/sluice/internal/protocol/link"
)

// ExpectAtOnce is Expect for a request that must wait for no other. It needs a fake clock.
func (w *World) ExpectAtOnce(r *link.Request, want string) {
	w.T.Helper()
	began := time.Now()
	if w.Expect(r, want); time.Since(began) > 50*time.Millisecond {
		w.T.Errorf("the cell %s waited for %v", r.Cell, time.Since(began))
	}
}
