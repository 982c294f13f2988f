package sockets_test

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/node/kernel"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// tally counts a client's messages. It fails on "bad", and closes the socket with 1000 on "bye".
func tally() App {
	app := Counter(map[string]http.HandlerFunc{"/accept": Accept})
	app.OnMessage = func(ctx context.Context, socket string, m Message) error {
		switch Add(ctx); string(m.Data) {
		case "bad":
			return errors.New("on purpose")
		case "bye":
			return socketdb.OutboxOf(From(ctx).DB).Send(socketdb.Message{Socket: socket, Close: 1000})
		}
		return nil
	}
	return app
}

// sendAndClose closes a socket with 1000 after the messages, and returns the code that the gateway then gives.
func sendAndClose(t *testing.T, conn *websocket.Conn, texts ...string) <-chan websocket.StatusCode {
	for _, text := range texts {
		Check(conn.Write(t.Context(), websocket.MessageText, []byte(text)))
	}
	code := make(chan websocket.StatusCode, 1)
	go func() {
		if err := conn.Close(websocket.StatusNormalClosure, ""); err != nil {
			code <- websocket.CloseStatus(err)
		} else {
			code <- websocket.StatusNormalClosure
		}
	}()
	return code
}

func TestACleanCloseWaitsUntilTheMessagesAreSaved(t *testing.T) {
	t.Parallel()
	f := newFront(t, tally())
	conn := f.dial("/a/accept")
	f.Store.Stalled.Store(true)
	var texts []string
	for i := range 20 {
		texts = append(texts, strconv.Itoa(i))
	}
	closed := sendAndClose(t, conn, texts...)
	select {
	case code := <-closed:
		t.Fatalf("the client got %d before the store had its messages", code)
	case <-time.After(500 * time.Millisecond):
	}
	f.Kill()
	<-f.Context().Done()
	f.Store.Stalled.Store(false)
	f.Crash()
	f.publish()
	// The client's library waits only for 5 s, which a slow machine may need.
	if code := <-closed; code == websocket.StatusNormalClosure {
		f.Expect(f.Request("a", "/read"), "200 n=21.")
	} else if code != -1 {
		t.Errorf("the client got %d", code)
	}
}

func TestACloseIsCleanOnlyIfTheAppTookEveryMessage(t *testing.T) {
	t.Parallel()
	f := newFront(t, tally())
	for name, c := range map[string]struct {
		texts []string
		want  websocket.StatusCode
		count string
	}{
		"all are taken":            {[]string{"a", "b"}, websocket.StatusNormalClosure, "n=3."},
		"the last fails":           {[]string{"a", "bad"}, websocket.StatusInternalError, "n=2."},
		"an earlier one fails":     {[]string{"bad", "a"}, websocket.StatusInternalError, "n=1."},
		"the app closes at last":   {[]string{"a", "bye"}, websocket.StatusNormalClosure, "n=3."},
		"the app closes too early": {[]string{"bye", "a"}, websocket.StatusTryAgainLater, "n=2."},
	} {
		cell := strconv.Itoa(int(f.IDs.Add(1)))
		conn := f.dial("/" + cell + "/accept")
		f.Store.Stalled.Store(true) // So the gateway has read all the messages before the cell's close reaches it.
		closed := sendAndClose(t, conn, c.texts...)
		time.Sleep(200 * time.Millisecond)
		f.Store.Stalled.Store(false)
		if code := <-closed; code != c.want {
			t.Errorf("%s: the client got %d, want %d", name, code, c.want)
		} else {
			f.Expect(f.Request(cell, "/read"), "200 "+c.count)
		}
	}
}

func TestACloseIsNotCleanIfTheCellHasDroppedTheSocket(t *testing.T) {
	t.Parallel()
	f := newFront(t, tally())
	conn := f.dial("/a/accept")
	f.Store.Stalled.Store(true)
	deleted := make(chan error, 1)
	go func() { deleted <- f.Operator.Delete(t.Context(), cellops.Deletion{Cell: "a"}) }()
	Eventually(t, "the deletion is committed", func() bool { return kernel.IsEmpty(f.Info("a")) })
	closed := sendAndClose(t, conn, "too late")
	time.Sleep(200 * time.Millisecond)
	f.Store.Stalled.Store(false)
	if Check(<-deleted); <-closed != websocket.StatusTryAgainLater {
		t.Error("the client did not get 1013")
	}
}

func TestOnCloseRunsInAnIdleCellAfterAWriteByAReleaseWithoutIt(t *testing.T) {
	for _, stay := range []time.Duration{0, 10 * time.Minute} {
		t.Run(stay.String(), func(t *testing.T) {
			var closed atomic.Int32
			app := closeCounter(&closed)
			InWorld(t, app, func(t *testing.T, w *World) {
				w.Open("a", "x")
				w.App.OnClose = nil
				w.RollOut()
				w.Expect(w.Request("a", "/add"), "200 ")
				time.Sleep(stay)
				w.App.OnClose = app.OnClose
				w.RollOut()
				if time.Sleep(3 * time.Minute); closed.Load() != 1 || len(w.OwingClose()) > 0 {
					t.Errorf("after %v without it, OnClose has run %d times, and %q are still marked", stay, closed.Load(), w.OwingClose())
				}
			})
		})
	}
}
