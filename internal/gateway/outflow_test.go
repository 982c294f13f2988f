package gateway

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

// A cell closes a socket that does not poll.
func TestASocketIsServedWhileDownloadsHaveAllTheMemory(t *testing.T) {
	t.Parallel()
	const size = 3 * link.ShortBytes
	w, cell := newWorld(t), newEchoCell()
	w.AddFleet("notes")
	w.Lead()
	cell.outbox = []link.Message{{Seq: 2, Binary: true, Data: make([]byte, size)}}
	w.Holder(1, cell.do)
	others, long := []string{"films", "songs"}, &link.Response{Outcome: link.Answered, Status: http.StatusOK, Body: make([]byte, 64<<20)}
	for _, fleet := range others {
		w.AddFleet(fleet)
		w.Publisher.SetRoutes(fleet, couriertest.Route(1, w.Node(fleet, fleet, func(context.Context, *link.Request) *link.Response { return long })))
	}
	w.start(Config{MemoryBytes: 16 << 20})
	defer w.stop()
	for _, fleet := range others {
		download := testkit.Must(net.Dial("tcp", w.addr)).(*net.TCPConn)
		defer download.Close()
		testkit.Must(0, download.SetReadBuffer(128<<10)) // A large one would make it seem stalled.
		testkit.Must(0, w.request(fleet, "/a", "").Write(download))
		testkit.Must(download.Read(make([]byte, 1)))
		go func() {
			for err := error(nil); err == nil; time.Sleep(50 * time.Millisecond) {
				_, err = download.Read(make([]byte, 32<<10))
			}
		}()
	}
	conn := w.socket()
	defer func() { _ = conn.CloseNow() }() // It may be closed already.
	conn.SetReadLimit(-1)
	ctx, cancel := context.WithTimeout(t.Context(), link.OrphanAfter/2)
	defer cancel()
	if _, data, err := conn.Read(ctx); len(data) != size {
		t.Errorf("the client got %d bytes: %v", len(data), err)
	}
}

func TestASocketIsServedWhileADownloadHasItsCellsMemory(t *testing.T) {
	t.Parallel()
	const size = 26 * link.ShortBytes
	w, cell := newWorld(t), newEchoCell()
	w.AddFleet("notes")
	w.Lead()
	w.start(Config{MemoryBytes: 16 << 20})
	cell.outbox = []link.Message{{Seq: 2, Binary: true, Data: make([]byte, size)}}
	w.Holder(1, func(ctx context.Context, r *link.Request) *link.Response {
		if r.Socket.Op == 0 {
			return &link.Response{Outcome: link.Answered, Status: http.StatusOK, Body: make([]byte, 64<<20)}
		}
		return cell.do(ctx, r)
	})
	download := testkit.Must(w.client.Do(w.request("notes", "/a", "")))
	defer download.Body.Close()
	go func() {
		for err := error(nil); err == nil; time.Sleep(50 * time.Millisecond) {
			_, err = download.Body.Read(make([]byte, 32<<10))
		}
	}()
	conn := w.socket()
	defer func() { _ = conn.CloseNow() }() // It may be closed already.
	conn.SetReadLimit(-1)
	ctx, cancel := context.WithTimeout(t.Context(), link.OrphanAfter/2)
	defer cancel()
	if _, data, err := conn.Read(ctx); len(data) != size {
		t.Errorf("the client got %d bytes: %v", len(data), err)
	}
}

// watchedConn shows each write.
type watchedConn struct {
	net.Conn
	wrote func([]byte)
}

func (c watchedConn) Write(p []byte) (int, error) {
	c.wrote(p)
	return len(p), nil
}

func (watchedConn) SetWriteDeadline(time.Time) error { return nil }

func TestAWriteHoldsNoCopyOfALongPiece(t *testing.T) {
	data, written := make([]byte, link.ShortBytes), 0
	out := outlet{conn: watchedConn{wrote: func(p []byte) {
		if written += len(p); &p[0] != &data[0] && cap(p) > slotBytes/2 {
			t.Errorf("a write holds %d bytes of its own", cap(p))
		}
	}}}
	if err := out.send(link.Message{Data: data}, true); err != nil || written != len(data)+12 {
		t.Errorf("the frame and its ping have %d bytes: %v", written, err)
	}
}
