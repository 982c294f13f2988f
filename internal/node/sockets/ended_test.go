package sockets_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/celldb/socketdb"
	. "sluice.dev/sluice/internal/node/nodetest"
)

// A restore leaves such sockets, and the outbox's numbers then begin again.
func TestASocketThatHasEndedGetsNoMessageWhileItAwaitsOnClose(t *testing.T) {
	app := Chat()
	chat := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/say") {
			Check(socketdb.Of(From(r.Context()).DB).End(ann))
		}
		chat.ServeHTTP(w, r)
	})
	app.OnClose = func(context.Context, string) error {
		time.Sleep(time.Second)
		return nil
	}
	InWorld(t, app, func(t *testing.T, w *World) {
		w.Open("a", ann)
		w.Open("a", bob)
		go w.Sockets.Receive(t.Context(), w.Poll("a", ann, 0))
		time.Sleep(100 * time.Millisecond)
		w.Say("a", "after the end")
		time.Sleep(100 * time.Millisecond)
		if got := w.Sockets.Receive(t.Context(), w.Poll("a", ann, 0)); got.Status != http.StatusGone {
			t.Errorf("its poll got status %d and %d messages", got.Status, len(got.Messages))
		}
	})
}
