package sched_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
)

func TestNoRequestWaitsLongBehindAStuckHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := crowded(t)
		w.Attempt(w.Request("a", "/hold"))
		synctest.Wait()
		began := time.Now()
		if w.Expect(w.Request("a", "/"), "refused: the request waited too long"); time.Since(began) != 10*time.Second {
			t.Errorf("it was refused after %v", time.Since(began))
		}
	})
}

func TestANodeWithVeryManyAbandonedHandlersStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/hold": NewHoldUp(t).Serve}), func(l *launch.Limits) { l.MemoryBytes, l.HandlerMillis = 64<<20, 10 })
		for i := range 2*w.Kernel.Scheduler.Gate.Most() + 1 {
			if w.Kernel.Context().Err() != nil {
				t.Fatalf("it stopped after %d", i)
			}
			<-w.Attempt(w.Request(fmt.Sprint(i), "/hold"))
		}
		if w.Kernel.Context().Err() == nil {
			t.Error("it goes on")
		}
	})
}
