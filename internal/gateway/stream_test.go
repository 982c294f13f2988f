package gateway

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

func TestAQuietStreamIsPingedAndBrokenOffWhenItsGatewayStops(t *testing.T) {
	for protocol, scheme := range map[string]string{"HTTP/1.1": "http", "HTTP/2.0": "https"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			w, cell := startedOver(t, scheme, Config{PingTime: 20 * time.Millisecond}), newEchoCell()
			cell.outbox = []link.Message{{Seq: 2, Data: []byte("one")}}
			w.Holder(1, func(ctx context.Context, r *link.Request) *link.Response {
				if r.Socket.Op != 0 {
					return cell.do(ctx, r)
				}
				header := http.Header{link.StreamHeader: {"true"}, "Content-Type": {"text/event-stream; charset=utf-8"}, "Content-Length": {"0"}}
				return &link.Response{Outcome: link.Answered, Status: http.StatusOK, Header: header}
			})
			request := w.request("notes", "/a", "a body")
			request.URL.Scheme = scheme
			response := testkit.Must(w.client.Do(request))
			defer response.Body.Close()
			lines := bufio.NewReader(response.Body)
			for testkit.Must(lines.ReadString('\n')) != "data: one\n" {
			}
			if rest := string(testkit.Must(lines.Peek(5))); rest != "\n:\n:\n" || response.Proto != protocol {
				t.Errorf("the event was followed by %q over %s", rest, response.Proto)
			}
			w.stop()
			if _, err := io.Copy(io.Discard, lines); err == nil {
				t.Error("the answer looks whole")
			}
			couriertest.Receive(t, cell.closed)
		})
	}
}

// streaming is a node on which each plain request opens a stream of cell's, if its gateway has room.
func streaming(cell *echoCell) func(context.Context, *link.Request) *link.Response {
	return func(ctx context.Context, r *link.Request) *link.Response {
		switch {
		case r.Socket.Op == link.SocketClose:
			return couriertest.Answer("")
		case r.Socket.Op != 0:
			return cell.do(ctx, r)
		case r.NoStream:
			return &link.Response{Outcome: link.Refused, Reason: "no room"}
		}
		return &link.Response{Outcome: link.Answered, Status: http.StatusOK, Header: http.Header{link.StreamHeader: {"true"}}, Body: []byte("first")}
	}
}

func TestABrokenStreamDoesNotLookWholeInHTTP10(t *testing.T) {
	for code, whole := range map[int]bool{1000: true, 1011: false} {
		t.Run(fmt.Sprint(code), func(t *testing.T) {
			t.Parallel()
			w, cell := started(t), newEchoCell()
			cell.outbox = []link.Message{{Seq: 2, Data: []byte(" second")}, {Seq: 4, Close: code}}
			w.Holder(1, streaming(cell))
			conn := testkit.Must(net.Dial("tcp", w.addr))
			defer conn.Close()
			testkit.Must(io.WriteString(conn, "GET /a HTTP/1.0\r\nHost: notes.example.test\r\n\r\n"))
			if got, err := io.ReadAll(conn); whole != (err == nil) || whole && !bytes.HasSuffix(got, []byte("first second")) {
				t.Errorf("the client got %q, %v", got, err)
			}
			w.stop()
		})
	}
}

func TestAStreamBeyondItsCellsShareIsRefused(t *testing.T) {
	t.Parallel()
	w, cell := newWorld(t), newEchoCell()
	w.AddFleet("notes")
	w.Lead()
	w.start(Config{MemoryBytes: 1 << 20})
	w.Holder(1, streaming(cell))
	var streams []io.Reader
	for len(streams) < 1000 {
		response := testkit.Must(w.client.Do(w.request("notes", "/a", "")))
		defer response.Body.Close()
		if response.StatusCode == http.StatusServiceUnavailable {
			break
		}
		streams = append(streams, response.Body)
	}
	cell.apply(&link.Request{Socket: link.Socket{Seq: 1}, Body: []byte(" second")})
	for i, stream := range streams {
		if _, err := io.ReadFull(stream, make([]byte, len("first second"))); err != nil {
			t.Fatalf("stream %d of %d broke: %v", i, len(streams), err)
		}
	}
	w.stop()
}

func TestACellHearsOfAStreamWhoseFirstPartIsSlow(t *testing.T) {
	t.Parallel()
	w, heard := newWorld(t), make(chan struct{}, 1)
	w.AddFleet("notes")
	w.Lead()
	w.start(Config{PingTime: 20 * time.Millisecond})
	w.Holder(1, func(_ context.Context, r *link.Request) *link.Response {
		switch r.Socket.Op {
		case 0:
			return &link.Response{Outcome: link.Answered, Status: http.StatusOK, Header: http.Header{link.StreamHeader: {"true"}}, Body: make([]byte, 32<<20)}
		case link.SocketConfirm:
			select {
			case heard <- struct{}{}:
			default:
			}
		}
		return couriertest.Answer("")
	})
	response := testkit.Must(w.client.Do(w.request("notes", "/a", "")))
	couriertest.Receive(t, heard)
	couriertest.Receive(t, heard)
	response.Body.Close()
	w.stop()
}

// Node.js takes the end of a connection that was announced for the end of its answer, and Chromium a cut header for an empty one.
func TestOnlyAWholeStreamOfEventsEndsInAMark(t *testing.T) {
	for code, want := range map[int]string{1000: "data: one\n\n:end\n", 1011: "data: one\n\n"} {
		t.Run(fmt.Sprint(code), func(t *testing.T) {
			t.Parallel()
			w, cell := started(t), newEchoCell()
			cell.outbox = []link.Message{{Seq: 2, Data: []byte("one")}, {Seq: 4, Close: code}}
			w.Holder(1, func(ctx context.Context, r *link.Request) *link.Response {
				if r.Socket.Op != 0 {
					return streaming(cell)(ctx, r)
				}
				return &link.Response{Outcome: link.Answered, Status: http.StatusOK, Header: http.Header{link.StreamHeader: {"true"}, "Content-Type": {"text/event-stream"}}}
			})
			request := w.request("notes", "/a", "")
			request.Header.Set("Accept", "text/event-stream")
			request.Header.Set("Origin", "http://other.test")
			response := testkit.Must(w.client.Do(request))
			defer response.Body.Close()
			announced := response.Header.Get("Sluice-Marked-End") != "" && hasToken(response.Header, "Access-Control-Expose-Headers", "Sluice-Marked-End")
			if got, _ := io.ReadAll(response.Body); string(got) != want || !announced {
				t.Errorf("the client got %q, after %q", got, response.Header)
			}
			w.stop()
		})
	}
}

func TestAStoppingGatewayDoesNotAnnounceTheEndOfAStreamsConnection(t *testing.T) {
	w, cell := newWorld(t), newEchoCell()
	w.AddFleet("notes")
	w.Lead()
	stopping := make(chan struct{})
	w.start(Config{Stopping: stopping, StopDelay: time.Hour})
	w.Holder(1, streaming(cell))
	close(stopping)
	response := testkit.Must(w.client.Do(w.request("notes", "/a", "")))
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || response.Close {
		t.Errorf("the status is %d, and the connection is to close: %v", response.StatusCode, response.Close)
	}
	w.stop()
}
