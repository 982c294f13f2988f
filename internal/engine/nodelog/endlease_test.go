package nodelog

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALaterBatchRenewsALeaseThatWasEnded(t *testing.T) {
	withLog(t, func(r *rig) {
		unfenced := func() bool {
			ctx, cancel := context.WithCancel(r.Context())
			cancel()
			return r.Unfenced(ctx, r.store.Clock.Wary()) == nil
		}
		// A batch is on its way as the lease ends, and lands afterwards.
		r.cut.Store(true)
		r.mu.Lock()
		away := r.openBatch()
		r.mu.Unlock()
		if synctest.Wait(); !unfenced() {
			t.Fatal("there is no lease to end")
		}
		if r.EndLease(); unfenced() {
			t.Error("the lease goes on")
		}
		r.mu.Lock()
		r.land(away)
		r.mu.Unlock()
		if unfenced() {
			t.Error("an earlier batch has renewed the lease")
		}
		r.cut.Store(false)
		if time.Sleep(Heartbeat); !unfenced() {
			t.Error("a later batch has not renewed the lease")
		}
	})
}
