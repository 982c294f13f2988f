package direct_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"reflect"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/direct"
)

// pair returns a wrapped connection and its ordinary peer.
func pair(t *testing.T, wrap func(net.Conn) net.Conn) (net.Conn, *net.TCPConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { peer.Close() })
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return wrap(conn), peer.(*net.TCPConn)
}

func TestBytesArriveWholeThroughFullBuffers(t *testing.T) {
	conn, peer := pair(t, direct.Conn)
	sent := make([]byte, 16<<20)
	rand.Read(sent)
	go func() {
		_, _ = io.Copy(peer, peer)
		peer.Close()
	}()
	go func() {
		for rest, size := sent, 0; len(rest) > 0; size = (size*7 + 1) % 100_000 {
			piece := rest[:min(size, len(rest))]
			if n, err := conn.Write(piece); n != len(piece) || err != nil {
				t.Errorf("wrote %d of %d bytes: %v", n, len(piece), err)
				break
			}
			rest = rest[len(piece):]
		}
		_ = conn.(interface{ CloseWrite() error }).CloseWrite()
	}()
	if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("got %d of %d bytes back, or others: %v", len(got), len(sent), err)
	}
}

func TestErrorsAreThoseOfAnOrdinaryConnection(t *testing.T) {
	read := func(conn net.Conn) error {
		_, err := conn.Read(make([]byte, 1))
		return err
	}
	fill := func(conn net.Conn) (err error) {
		for piece := make([]byte, 50_000); err == nil; {
			_, err = conn.Write(piece)
		}
		return err
	}
	const soon = 20 * time.Millisecond
	type cause func(conn net.Conn, peer *net.TCPConn)
	deadline := func(conn net.Conn, _ *net.TCPConn) { _ = conn.SetDeadline(time.Now().Add(soon)) }
	closed := func(conn net.Conn, _ *net.TCPConn) { time.AfterFunc(soon, func() { conn.Close() }) }
	reset := func(_ net.Conn, peer *net.TCPConn) {
		_ = peer.SetLinger(0)
		peer.Close()
	}
	for name, c := range map[string]struct {
		cause
		use func(net.Conn) error
	}{
		"late read": {deadline, read}, "late write": {deadline, fill},
		"closed while reading": {closed, read}, "closed while writing": {closed, fill},
		"reset while reading": {reset, read}, "reset while writing": {reset, fill},
		"end": {func(_ net.Conn, peer *net.TCPConn) { peer.Close() }, read},
	} {
		describe := func(wrap func(net.Conn) net.Conn) []any {
			conn, peer := pair(t, wrap)
			c.cause(conn, peer)
			err := c.use(conn)
			if op, ok := errors.AsType[*net.OpError](err); ok {
				return []any{op.Op, op.Net, fmt.Sprintf("%T %[1]v", op.Err), op.Timeout(), errors.Is(err, os.ErrDeadlineExceeded)}
			}
			return []any{err}
		}
		if got, want := describe(direct.Conn), describe(func(c net.Conn) net.Conn { return c }); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}
