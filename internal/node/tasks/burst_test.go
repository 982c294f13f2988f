package tasks_test

import (
	"context"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node"
	. "sluice.dev/sluice/internal/node/nodetest"
)

// The transactions take 30 s in all, which is longer than any other work waits for its cell.
func TestABurstOfTransactionsRunsLateAndLosesNone(t *testing.T) {
	const burst = 300
	var ended chan error
	slow := func(task context.Context) {
		for range burst {
			go func() {
				ended <- node.From(task).Transact(task, func(context.Context) error { time.Sleep(100 * time.Millisecond); return nil })
			}()
		}
		<-task.Done()
	}
	InWorld(t, tasking(map[string]func(context.Context){"/burst": slow}), func(t *testing.T, w *World) {
		ended = make(chan error, burst) // It must belong to the world's own time.
		w.Expect(w.Request("cell", "/burst"), "200 ")
		for range burst {
			if err := <-ended; err != nil {
				t.Fatal(err)
			}
		}
	})
}
