package gateway

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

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
		s := &socket{line: line{gateway: &Gateway{pingTime: defaultPingTime, life: t.Context()}}, pen: make(chan struct{}, 1), noted: make(chan struct{})}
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
