package sockets_test

import (
	"sync/atomic"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/testkit"
)

func TestK5_5OnCloseWaitsAfterAWriteByAReleaseWithoutIt(t *testing.T) {
	var closed atomic.Int32
	var whileIdle int32
	app := closeCounter(&closed)
	InWorld(t, app, func(t *testing.T, w *World) {
		w.Open("a", "x")
		w.App.OnClose = nil
		w.RollOut()
		w.Expect(w.Request("a", "/add"), "200 ")
		w.App.OnClose = app.OnClose
		w.RollOut()
		time.Sleep(5 * time.Minute)
		whileIdle = closed.Load()
		w.Expect(w.Request("a", "/add"), "200 ")
		if time.Sleep(3 * time.Minute); closed.Load() != 1 {
			t.Errorf("after the cell's next use, OnClose has run %d times", closed.Load())
		}
	})
	testkit.KnownIssue(t, whileIdle == 0, "five minutes after its gateway died, OnClose had run %d times", whileIdle)
}
