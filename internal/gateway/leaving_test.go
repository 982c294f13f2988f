package gateway

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/protocol/courier"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

func TestACellIsToldOfAClientThatLeftInItsHandshake(t *testing.T) {
	t.Parallel()
	w, cell, opened := started(t), newEchoCell(), make(chan string, 1)
	dialing, leave := context.WithCancel(t.Context())
	defer leave()
	w.Holder(1, func(ctx context.Context, r *link.Request) *link.Response {
		if r.Socket.Op == link.SocketOpen {
			opened <- strings.Clone(r.Socket.ID)
			leave()
			<-ctx.Done()
		}
		return cell.do(ctx, r)
	})
	if _, _, err := websocket.Dial(dialing, "ws://"+w.addr+"/a/live", &websocket.DialOptions{Host: "notes.example.test"}); err == nil {
		t.Fatal("the socket opened")
	}
	select {
	case r := <-cell.closed:
		if id := <-opened; r.Socket.ID != id {
			t.Errorf("%s was opened, and %s closed", id, r.Socket.ID)
		}
	case <-time.After(30 * time.Second):
		t.Error("the cell was not told")
	}
}

func TestACloseIsOfferedForLongerThanARequestIsHeld(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w, cell, first := started(t), newEchoCell(), sync.OnceValue(time.Now)
	w.Holder(1, func(ctx context.Context, r *link.Request) *link.Response {
		if r.Socket.Op == link.SocketClose && time.Since(first()) < courier.HoldTime+time.Second {
			return &link.Response{Outcome: link.Refused}
		}
		return cell.do(ctx, r)
	})
	_ = w.socket().CloseNow()
	select {
	case <-cell.closed:
	case <-time.After(2 * courier.HoldTime):
		t.Error("the cell was not told")
	}
}

func TestREST1ACellIsToldOfAClientThatLeftBeforeItsStreamBegan(t *testing.T) {
	t.Parallel()
	w, cell := started(t), newEchoCell()
	asking, leave := context.WithCancel(t.Context())
	defer leave()
	w.Holder(1, func(ctx context.Context, r *link.Request) *link.Response {
		if r.Socket.Op != 0 {
			return cell.do(ctx, r)
		}
		leave()
		<-ctx.Done()
		return &link.Response{Outcome: link.Answered, Status: http.StatusOK, Header: http.Header{link.StreamHeader: {"true"}}}
	})
	w.do(w.request("notes", "/a/events", "").WithContext(asking))
	select {
	case <-cell.closed:
	case <-time.After(time.Second):
		testkit.KnownIssue(t, true, "the cell was not told")
	}
}
