package gateway

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

// pipeListener accepts one connection in memory, so that a test's clock can run ahead.
type pipeListener struct {
	conn chan net.Conn
	stop context.CancelFunc
	open context.Context
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conn:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l pipeListener) Close() error {
	l.stop()
	return nil
}

func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func TestABodyThatStopsArrivingGets408(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.AddFleet("notes")
		client, server := net.Pipe()
		listener := pipeListener{conn: make(chan net.Conn, 1)}
		listener.open, listener.stop = context.WithCancel(t.Context())
		listener.conn <- server
		config := Config{Cluster: w.Cluster, Bucket: w.Store.Bucket, Listener: listener, Log: slog.New(slog.DiscardHandler)}
		go func() { _ = Run(t.Context(), config) }()

		began := time.Now()
		testkit.Must(io.WriteString(client, "POST /a HTTP/1.1\r\nHost: notes.example.test\r\nContent-Length: 1000000\r\n\r\n"))
		time.Sleep(stallTime - time.Second)
		testkit.Must(io.WriteString(client, strings.Repeat("x", pieceBytes))) // This earns more time, and a trickle does not.
		time.Sleep(stallTime - time.Second)
		testkit.Must(io.WriteString(client, "x"))
		response := testkit.Must(http.ReadResponse(bufio.NewReader(client), nil))
		defer response.Body.Close()
		w.expect(result{response.StatusCode, response.Header, string(testkit.Must(io.ReadAll(response.Body)))}, 408, "stopped arriving")
		if took := time.Since(began); took != 2*stallTime-time.Second || !response.Close {
			t.Errorf("it took %v, and closing the connection is %t", took, response.Close)
		}
		client.Close()
		time.Sleep(time.Minute)
	})
}

// burstyClient reads at twice the least rate, but its window opens only for every fourth piece.
type burstyClient struct {
	http.ResponseWriter
	deadline     time.Time
	pieces, stop int
}

func (c *burstyClient) SetWriteDeadline(at time.Time) error {
	c.deadline = at
	return nil
}

func (c *burstyClient) Write(p []byte) (int, error) {
	const step = 4
	var wait time.Duration
	if c.pieces == c.stop {
		wait = time.Hour
	} else if c.pieces > 0 && c.pieces%step == 0 {
		wait = step * stallTime / 2
	}
	if left := time.Until(c.deadline); wait > left {
		time.Sleep(left)
		return 0, os.ErrDeadlineExceeded
	}
	time.Sleep(wait)
	c.pieces++
	return len(p), nil
}

func TestASteadyReaderMayTakeItsPiecesInBursts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const steady = 100
		client, began := &burstyClient{stop: steady}, time.Now()
		writeBody(client, make([]byte, 2*steady*pieceBytes))
		if took := time.Since(began); client.pieces != steady || took > steady*stallTime/2+mostSavedTime {
			t.Errorf("it was cut off after %d pieces and %v, and stalled after %d", client.pieces, took, steady)
		}
	})
}
