package tasks_test

import (
	"context"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/heartbeat"
	. "sluice.dev/sluice/internal/node/nodetest"
)

func TestAResultThatDiesWithItsNodeIsReportedAsLostOnce(t *testing.T) {
	InWorld(t, Starter(func(context.Context) ([]byte, error) {
		time.Sleep(2 * time.Second)
		return []byte("done"), nil
	}), func(t *testing.T, w *World) {
		w.Expect(w.Request("x", "/start"), "200")
		time.Sleep(time.Second)
		w.Store.Stalled.Store(true)
		time.Sleep(2 * time.Second)
		first := w.Node
		w.Kill()
		time.Sleep(time.Second)
		w.Store.Stalled.Store(false)
		w.Crash()
		first.Close()
		time.Sleep(2 * heartbeat.CheckInterval)
		log := string(w.Expect(w.Script("x", `SELECT group_concat(text, ' ') FROM log`), "200 t=").Body)
		if log != "t=lost@1." {
			t.Errorf("the cell has %s", log)
		}
	}, WithGrace)
}

// The task ends in the first of three slow requests, and the node dies in the second.
func TestAResultIsSavedBeforeTheRequestsThatWaitForItsCell(t *testing.T) {
	InWorld(t, withSlowRoute(Starter(func(context.Context) ([]byte, error) {
		time.Sleep(time.Second)
		return []byte("done"), nil
	})), func(t *testing.T, w *World) {
		w.Expect(w.Request("x", "/start"), "200")
		for range 3 {
			w.Attempt(w.Request("x", "/slow"))
		}
		time.Sleep(slowHandler + time.Second)
		first := w.Node
		w.Kill()
		w.Crash()
		first.Close()
		time.Sleep(2 * heartbeat.CheckInterval)
		w.Expect(w.Script("x", `SELECT group_concat(text, ' ') FROM log`), "200 t=done@1.")
	}, WithGrace)
}
