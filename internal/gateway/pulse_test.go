package gateway

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

// pipeHandshake answers a handshake with one end of a pipe, and gives the other to the socket.
type pipeHandshake struct {
	*httptest.ResponseRecorder
	socket *socket
	end    net.Conn
}

func (p *pipeHandshake) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return p.end, bufio.NewReadWriter(bufio.NewReader(p.end), bufio.NewWriter(p.end)), nil
}

func (p *pipeHandshake) RoundTrip(r *http.Request) (_ *http.Response, err error) {
	var client net.Conn
	client, p.end = net.Pipe()
	err = p.socket.accept(p, r)
	return &http.Response{StatusCode: p.Code, Header: p.Header(), Body: client}, err
}

func TestAClientIsDroppedAfterExactlyItsUnansweredPings(t *testing.T) {
	const answered = 2 * deadPings
	synctest.Test(t, func(t *testing.T) {
		s := &socket{line: line{gateway: &Gateway{pingTime: defaultPingTime, life: t.Context()}}, noted: make(chan struct{})}
		var pings atomic.Int32
		conn, _, err := websocket.Dial(t.Context(), "ws://pipe", &websocket.DialOptions{
			HTTPClient:     &http.Client{Transport: &pipeHandshake{ResponseRecorder: httptest.NewRecorder(), socket: s}},
			OnPingReceived: func(context.Context, []byte) bool { return pings.Add(1) <= answered },
		})
		testkit.Must(0, err)
		s.conn.CloseRead(t.Context())
		began := time.Now()
		const offset = 7 * time.Second
		defer s.watchPulse(offset)()
		<-conn.CloseRead(t.Context()).Done()
		// A pong spares the client the next tick's ping.
		want := offset + (2*answered+deadPings+1)*defaultPingTime
		if took := time.Since(began); pings.Load() != answered+deadPings || took != want || s.code != websocket.StatusAbnormalClosure {
			t.Errorf("it was dropped with %d after %d pings and %v, want %d and %v", s.code, pings.Load(), took, answered+deadPings, want)
		}
	})
}

func TestAClientWhoseWriteIsHeldBackIsAskedForNoPong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &socket{line: line{gateway: &Gateway{pingTime: defaultPingTime, life: t.Context()}}, noted: make(chan struct{})}
		var heartbeats atomic.Int32
		conn, _, err := websocket.Dial(t.Context(), "ws://pipe", &websocket.DialOptions{
			HTTPClient:     &http.Client{Transport: &pipeHandshake{ResponseRecorder: httptest.NewRecorder(), socket: s}},
			OnPongReceived: func(context.Context, []byte) { heartbeats.Add(1) },
		})
		testkit.Must(0, err)
		defer func() { _ = conn.CloseNow() }() // It may be closed already.
		conn.CloseRead(t.Context())
		defer s.watchPulse(0)()
		go func() { _ = conn.Write(t.Context(), websocket.MessageText, []byte("held back")) }() // The read shows a failure.
		s.pulse.deaf.Store(true)
		time.Sleep(2*defaultPingTime + time.Second)
		if _, data, err := s.conn.Read(t.Context()); string(data) != "held back" || heartbeats.Load() != 2 {
			t.Errorf("the gateway read %q, %v, and the client had %d heartbeats", data, err, heartbeats.Load())
		}
	})
}

func TestAPingWaitsForAReaderThatPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, ponged := new(socket), false
		conn, _, err := websocket.Dial(t.Context(), "ws://pipe", &websocket.DialOptions{
			HTTPClient:     &http.Client{Transport: &pipeHandshake{ResponseRecorder: httptest.NewRecorder(), socket: s}},
			OnPongReceived: func(context.Context, []byte) { ponged = true },
		})
		testkit.Must(0, err)
		defer func() { _ = conn.CloseNow() }() // It may be closed already.
		s.conn.CloseRead(t.Context())
		go func() { _ = conn.Ping(t.Context()) }() // Its pong is seen above.
		time.Sleep(deadTime / 2)
		go func() { _ = frameWriter{s, t.Context()}.write(link.Message{Data: []byte("later")}) }() // The read shows a failure.
		if _, data, err := conn.Read(t.Context()); string(data) != "later" || !ponged {
			t.Errorf("the client read %q, %v, and its pong came: %t", data, err, ponged)
		}
	})
}

func TestALongBacklogHasPingsInIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, pings := new(socket), 0
		conn, _, err := websocket.Dial(t.Context(), "ws://pipe", &websocket.DialOptions{
			HTTPClient:     &http.Client{Transport: &pipeHandshake{ResponseRecorder: httptest.NewRecorder(), socket: s}},
			OnPingReceived: func(context.Context, []byte) bool { pings++; return false },
		})
		testkit.Must(0, err)
		defer func() { _ = conn.CloseNow() }() // It may be closed already.
		const messageBytes, count = 16 << 10, 65
		go func() {
			for range count {
				_ = frameWriter{s, t.Context()}.write(link.Message{Data: make([]byte, messageBytes)}) // The read shows a failure.
			}
		}()
		for range count {
			_, _, err := conn.Read(t.Context())
			testkit.Must(0, err)
		}
		if want := count * messageBytes / pingEveryBytes; pings != want {
			t.Errorf("the backlog had %d pings, want %d", pings, want)
		}
	})
}

func TestAPongGivesABlockedWriteMoreTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(socket)
		conn, _, err := websocket.Dial(t.Context(), "ws://pipe", &websocket.DialOptions{
			HTTPClient: &http.Client{Transport: &pipeHandshake{ResponseRecorder: httptest.NewRecorder(), socket: s}},
		})
		testkit.Must(0, err)
		defer func() { _ = conn.CloseNow() }() // It may be closed already.
		time.AfterFunc(deadTime/2, func() { s.ponged(t.Context(), nil) })
		began := time.Now()
		if err := (frameWriter{s, t.Context()}).write(link.Message{Data: []byte("never taken")}); err == nil || time.Since(began) != deadTime*3/2 {
			t.Errorf("the write ended with %v after %v", err, time.Since(began))
		}
	})
}

func TestACellHearsOfASocketWhoseWriteIsBlocked(t *testing.T) {
	t.Parallel()
	w, cell, heard := newWorld(t), newEchoCell(), make(chan struct{})
	w.AddFleet("notes")
	w.Lead()
	w.start(Config{PingTime: 500 * time.Millisecond})
	hear := sync.OnceFunc(func() { close(heard) })
	w.Holder(1, func(ctx context.Context, r *link.Request) *link.Response {
		switch r.Socket.Op {
		case link.SocketConfirm:
			hear()
		case link.SocketReceive: // It has no end, so the client's buffers fill.
			return &link.Response{Outcome: link.Answered, Status: http.StatusOK, Messages: []link.Message{{Seq: r.Socket.Seq + 1, Data: make([]byte, link.ShortBytes)}}}
		}
		return cell.do(ctx, r)
	})
	conn := w.socket()
	for waiting := true; waiting; {
		select {
		case <-heard:
			waiting = false
		case <-cell.closed:
			t.Fatal("the socket ended, and its cell had not heard of it")
		case <-time.After(20 * time.Millisecond):
			go func() { _ = conn.Ping(t.Context()) }() // It shows that the client lives, and nothing reads its pong.
		}
	}
	testkit.Must(0, conn.CloseNow())
	<-cell.closed
	w.stop()
}
