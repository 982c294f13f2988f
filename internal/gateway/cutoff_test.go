package gateway

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

// rawSocket returns a connection whose handshake is over, to a cell that has sent nothing yet.
func (w *world) rawSocket() *net.TCPConn {
	conn := testkit.Must(net.Dial("tcp", w.addr))
	w.t.Cleanup(func() { _ = conn.Close() })
	testkit.Must(fmt.Fprint(conn, "GET /a/live HTTP/1.1\r\nHost: notes.example.test\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n",
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"))
	if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || response.StatusCode != http.StatusSwitchingProtocols {
		w.t.Fatalf("the handshake got %v, %v", response, err)
	}
	return conn.(*net.TCPConn)
}

func TestHalfAMessageNeverReachesItsCell(t *testing.T) {
	t.Parallel()
	const mask = "\x00\x00\x00\x00"
	for name, frames := range map[string]string{
		"after a fragment":        "\x01\x85" + mask + "pay 1",
		"after a frame's header":  "\x81\x88" + mask,
		"within a frame":          "\x81\x88" + mask + "pay 1",
		"within the next's start": "\x01\x85" + mask + "pay 1" + "\x80",
	} {
		t.Run(name, func(t *testing.T) {
			w, cell := started(t), newEchoCell()
			w.Holder(1, cell.do)
			conn := w.rawSocket()
			testkit.Must(fmt.Fprint(conn, "\x81\x85"+mask+"whole", frames))
			testkit.Must(0, conn.CloseWrite())
			end := couriertest.Receive(t, cell.closed)
			w.stop()
			if len(cell.outbox) != 1 || string(cell.outbox[0].Data) != "whole" || end.Socket.Code != int(websocket.StatusAbnormalClosure) {
				t.Errorf("the cell got %+v, and then the code %d", cell.outbox, end.Socket.Code)
			}
		})
	}
}

// A kernel opens its window only once its reader has freed tens of kilobytes. So one that reads a few short messages a second seems to take nothing.
func TestASubscriberThatTakesNothingLastsAsLongAsOneThatAnswersNoPing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(socket)
		conn, _, err := websocket.Dial(t.Context(), "ws://pipe", &websocket.DialOptions{
			HTTPClient: &http.Client{Transport: &pipeHandshake{ResponseRecorder: httptest.NewRecorder(), socket: s}},
		})
		testkit.Must(0, err)
		defer func() { _ = conn.CloseNow() }() // It may be closed already.
		frames := frameWriter{s, t.Context()}
		const patience = (deadPings + 1) * defaultPingTime
		time.AfterFunc(patience-time.Second, func() { _, _, _ = conn.Read(t.Context()) }) // The write shows a failure.
		testkit.Must(0, frames.write(link.Message{Data: []byte("taken late")}))
		began := time.Now()
		if err := frames.write(link.Message{Data: []byte("never taken")}); err == nil || time.Since(began) != patience {
			t.Errorf("the write ended with %v after %v, want a failure after %v", err, time.Since(began), patience)
		}
	})
}
