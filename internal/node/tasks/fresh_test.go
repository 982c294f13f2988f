package tasks_test

import (
	"context"
	"testing"
	"time"

	"sluice.dev/sluice"
	. "sluice.dev/sluice/internal/node/nodetest"
)

// The node's lease has time left by its own clocks, as after a pause that stopped them. Only the store could tell that it has been replaced.
func TestATasksReadIsNotProvedByTheLease(t *testing.T) {
	var begin chan struct{}
	var ended chan error
	read := func(task context.Context) {
		<-begin
		ended <- sluice.Transact(task, func(context.Context) error { return nil })
	}
	InWorld(t, tasking(map[string]func(context.Context){"/read": read}), func(t *testing.T, w *World) {
		begin, ended = make(chan struct{}), make(chan error, 1) // They must belong to the world's own time.
		w.Expect(w.Request("cell", "/read"), "200 ")
		time.Sleep(100 * time.Millisecond)
		w.Store.Stalled.Store(true)
		close(begin)
		if time.Sleep(100 * time.Millisecond); len(ended) > 0 {
			t.Error("it ended without the store")
		}
		w.Store.Stalled.Store(false)
		Check(<-ended)
	})
}
