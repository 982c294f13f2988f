package gateway

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/protocol/courier"
	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

// echoCell is the saved state of a cell with one socket, which any node can serve.
type echoCell struct {
	mu      sync.Mutex
	applied uint64
	outbox  []link.Message
	grown   chan struct{}
	closed  chan *link.Request
	// saved runs after each new message is saved, before it is answered.
	saved func(seq uint64)
}

func newEchoCell() *echoCell {
	return &echoCell{grown: make(chan struct{}), closed: make(chan *link.Request, 1), saved: func(uint64) {}}
}

func (c *echoCell) do(ctx context.Context, r *link.Request) *link.Response {
	switch r.Socket.Op {
	case link.SocketOpen:
		return &link.Response{Outcome: link.Answered, Status: 101, Header: http.Header{"Sec-Websocket-Protocol": {"echo"}}}
	case link.SocketClose:
		c.closed <- r
	case link.SocketSend:
		if c.apply(r) {
			c.saved(r.Socket.Seq)
		}
	case link.SocketReceive:
		c.mu.Lock()
		messages, grown := c.outbox[r.Socket.Seq/2:], c.grown
		c.mu.Unlock()
		if len(messages) == 0 {
			select {
			case <-grown:
			case <-ctx.Done():
			}
		}
		return &link.Response{Outcome: link.Answered, Status: 200, Messages: messages}
	}
	return couriertest.Answer("")
}

func (c *echoCell) apply(r *link.Request) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.Socket.Seq <= c.applied {
		return false
	}
	c.applied = r.Socket.Seq
	message := link.Message{Seq: 2 * uint64(len(c.outbox)+1), Binary: r.Socket.Binary, Data: r.Body}
	if string(r.Body) == "bye" {
		message.Close = 4000
	}
	c.outbox = append(c.outbox, message)
	close(c.grown)
	c.grown = make(chan struct{})
	return true
}

func (w *world) dial() (*websocket.Conn, *http.Response, error) {
	conn, response, err := websocket.Dial(w.t.Context(), "ws://"+w.addr+"/a/live",
		&websocket.DialOptions{Host: "notes.example.test", Subprotocols: []string{"other", "echo"}})
	if err == nil {
		conn.SetReadLimit(-1)
		w.t.Cleanup(func() { _ = conn.CloseNow() })
	}
	return conn, response, err
}

func (w *world) socket() *websocket.Conn {
	conn, _, err := w.dial()
	if err != nil || conn.Subprotocol() != "echo" {
		w.t.Fatalf("the socket did not open with the app's subprotocol: %v", err)
	}
	return conn
}

func TestASocketOutlivesItsNodes(t *testing.T) {
	t.Parallel()
	w, cell := started(t), newEchoCell()
	holder := w.Holder(1, cell.do)
	var mu sync.Mutex
	cell.saved = func(seq uint64) {
		mu.Lock()
		defer mu.Unlock()
		if seq%10 == 0 {
			holder.Cut()
			holder = w.Holder(seq, cell.do)
		}
	}
	conn := w.socket()
	const count = 200
	message := func(i int) (websocket.MessageType, string) {
		return websocket.MessageText + websocket.MessageType(i%2), fmt.Sprint(i, strings.Repeat(".", i%7*20_000))
	}
	go func() {
		for i := range count {
			kind, text := message(i)
			_ = conn.Write(t.Context(), kind, []byte(text)) // The reader sees a failure.
		}
	}()
	for i := range count {
		kind, data, err := conn.Read(t.Context())
		if wantKind, want := message(i); err != nil || kind != wantKind || string(data) != want {
			t.Fatalf("message %d was %v %.20q, %v", i, kind, data, err)
		}
	}
	_ = conn.Close(4001, "enough")
	if end := couriertest.Receive(t, cell.closed); end.Socket.Code != 4001 || string(end.Body) != "enough" {
		t.Errorf("the cell was told %d %q", end.Socket.Code, end.Body)
	}
	w.stop() // While the node is there to answer the close.
}

func TestAMessageOutlastsAnyNumberOfLostNodes(t *testing.T) {
	t.Parallel()
	w, cell := started(t), newEchoCell()
	var attempts atomic.Int32
	w.Holder(1, func(ctx context.Context, r *link.Request) *link.Response {
		if r.Socket.Op == link.SocketSend && attempts.Add(1) <= 3*courier.MaxLosses {
			return &link.Response{Outcome: link.Unknown, Reason: "the node is stopping"}
		}
		return cell.do(ctx, r)
	})
	conn := w.socket()
	_ = conn.Write(t.Context(), websocket.MessageText, []byte("hello")) // The reader sees a failure.
	if _, data, err := conn.Read(t.Context()); string(data) != "hello" {
		t.Errorf("got %q, %v", data, err)
	}
	_ = conn.CloseNow()
	couriertest.Receive(t, cell.closed)
	w.stop()
}

func TestEachEndOfASocketHasItsCode(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		message string
		op      link.SocketOp
		status  int
		stop    bool
		want    websocket.StatusCode
	}{
		"the app closes":         {message: "bye", want: 4000},
		"too long a message":     {message: strings.Repeat("x", launch.DefaultMessageBytes+1), want: websocket.StatusMessageTooBig},
		"text that is not UTF-8": {message: "\xff", want: websocket.StatusInvalidFramePayloadData},
		"the app fails":          {op: link.SocketSend, status: 500, want: websocket.StatusInternalError},
		"over the body's limit":  {op: link.SocketSend, status: 413, want: websocket.StatusMessageTooBig},
		"the cell drops it":      {op: link.SocketReceive, status: 410, want: websocket.StatusTryAgainLater},
		"the cell goes back":     {op: link.SocketSend, status: 409, want: websocket.StatusTryAgainLater},
		"the gateway stops":      {stop: true, want: websocket.StatusServiceRestart},
	} {
		t.Run(name, func(t *testing.T) {
			w, cell := started(t), newEchoCell()
			w.Holder(1, func(ctx context.Context, r *link.Request) *link.Response {
				if r.Socket.Op == c.op {
					return &link.Response{Outcome: link.Answered, Status: c.status}
				}
				return cell.do(ctx, r)
			})
			conn := w.socket()
			if c.stop {
				go w.stop()
			} else {
				_ = conn.Write(t.Context(), websocket.MessageText, []byte(c.message)) // It may be closed already.
			}
			if _, _, err := conn.Read(t.Context()); websocket.CloseStatus(err) != c.want {
				t.Errorf("the client got %v, want %v", err, c.want)
			}
			if end := couriertest.Receive(t, cell.closed); end.Socket.Code != int(c.want) {
				t.Errorf("the cell was told %d, want %d", end.Socket.Code, c.want)
			}
			w.stop()
		})
	}
}

func TestAnAppMayDeclineASocket(t *testing.T) {
	t.Parallel()
	w := started(t)
	w.Holder(1, func(context.Context, *link.Request) *link.Response {
		return &link.Response{Outcome: link.Answered, Status: http.StatusForbidden}
	})
	if _, response, err := w.dial(); err == nil || response.StatusCode != http.StatusForbidden {
		t.Errorf("got %v, %v", response, err)
	}
	r := w.request("notes", "/a", "")
	r.Header.Set("Upgrade", "websocket")
	w.expect(w.do(r), 400, "handshake")
}

// Whether a pong comes in time depends on the machine's speed, so this client sends none.
// TestAClientIsDroppedAfterExactlyItsUnansweredPings has one that does, on a clock of its own.
func TestTheGatewayPingsAndDropsADeadClient(t *testing.T) {
	t.Parallel()
	w, cell := newWorld(t), newEchoCell()
	w.AddFleet("notes")
	w.Lead()
	w.start(Config{PingTime: 200 * time.Millisecond})
	w.Holder(1, cell.do)
	conn, _, err := websocket.Dial(t.Context(), "ws://"+w.addr+"/a/live", &websocket.DialOptions{
		Host: "notes.example.test", Subprotocols: []string{"echo"},
		OnPingReceived: func(context.Context, []byte) bool { return false },
	})
	if err != nil {
		t.Fatal(err)
	}
	couriertest.Receive(t, conn.CloseRead(t.Context()).Done())
	end := couriertest.Receive(t, cell.closed)
	if end.Socket.Code != int(websocket.StatusAbnormalClosure) || string(end.Body) != "the client stopped answering pings" {
		t.Errorf("the cell was told %d %q", end.Socket.Code, end.Body)
	}
	w.stop()
}

func TestAReaderThatPausesMayPing(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w, cell := started(t), newEchoCell()
	cell.outbox = []link.Message{{Seq: 2, Data: make([]byte, launch.LeastOutgoingBytes)}, {Seq: 4, Data: make([]byte, launch.LeastOutgoingBytes)}}
	w.Holder(1, cell.do)
	conn := w.socket()
	time.Sleep(time.Second)
	go func() { _ = conn.Ping(t.Context()) }() // Its pong may be left out.
	time.Sleep(6 * time.Second)                // The library's limit for writing a pong, and more.
	for range cell.outbox {
		if _, data, err := conn.Read(t.Context()); len(data) != launch.LeastOutgoingBytes {
			t.Fatalf("got %d bytes, %v", len(data), err)
		}
	}
	_ = conn.Write(t.Context(), websocket.MessageText, []byte("still open")) // The reader sees a failure.
	if _, data, err := conn.Read(t.Context()); string(data) != "still open" {
		t.Errorf("got %q, %v", data, err)
	}
	_ = conn.CloseNow()
	couriertest.Receive(t, cell.closed)
	w.stop()
}
