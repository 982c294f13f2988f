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
	"sluice.dev/sluice/internal/protocol/courier/couriertest"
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

func TestACellIsToldOfAClientThatLeftBeforeItsStreamBegan(t *testing.T) {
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
	case <-time.After(30 * time.Second):
		t.Error("the cell was not told")
	}
}

func TestACellIsToldOfOneLeaverAtATimeUntilItFails(t *testing.T) {
	var ls leavers
	if !ls.add("a", "1") || ls.add("a", "2") || ls.add("a", "3") || !ls.add("b", "4") {
		t.Fatal("a cell does not have one close on its way")
	}
	if id, more := ls.next("a", true); id != "2" || !more {
		t.Errorf("the next is %q, %v", id, more)
	}
	if id, more := ls.next("a", false); more || !ls.add("a", "5") {
		t.Errorf("a cell that has failed is told of %q, or of no later one", id)
	}
}

func TestREST1ABusyCellIsNotToldAgainOfALeaver(t *testing.T) {
	t.Parallel()
	w, closes := started(t), make(chan struct{}, 2)
	asking, leave := context.WithCancel(t.Context())
	defer leave()
	w.Holder(1, func(ctx context.Context, r *link.Request) *link.Response {
		if r.Socket.Op == 0 {
			leave()
			<-ctx.Done()
			return &link.Response{Outcome: link.Unknown}
		}
		select {
		case closes <- struct{}{}:
		default:
		}
		return &link.Response{Outcome: link.Refused}
	})
	w.do(w.request("notes", "/a/events", "").WithContext(asking))
	couriertest.Receive(t, closes)
	select {
	case <-closes:
	case <-time.After(time.Second):
		testkit.KnownIssue(t, true, "a close that was refused was not sent again")
	}
}
