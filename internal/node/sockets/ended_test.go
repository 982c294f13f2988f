package sockets_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/node/kernel"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/sockets"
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

func TestOnCloseDoesNotListItsOwnSocket(t *testing.T) {
	app, listed := Chat(), make(chan []string, 2)
	app.OnClose = func(ctx context.Context, _ string) error {
		open, err := sockets.ListOpen(From(ctx).Call)
		listed <- open
		return err
	}
	InWorld(t, app, func(t *testing.T, w *World) {
		w.Open("a", ann)
		w.Open("a", bob)
		Must(kernel.Transact(t.Context(), w.Kernel, sched.Request, "a", sockets.CloseJob(ann)))
		if open := <-listed; !slices.Equal(open, []string{bob}) {
			t.Errorf("the open sockets are %q", open)
		}
	})
}
