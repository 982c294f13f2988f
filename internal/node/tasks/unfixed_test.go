package tasks_test

import (
	"context"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/heartbeat"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/testkit"
)

func TestK1_13AFinishedTasksResultOutlivesItsNode(t *testing.T) {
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
		testkit.KnownIssue(t, log != "t=done@1.", "the task had finished, and its cell has %s", log)
	}, WithGrace)
}
