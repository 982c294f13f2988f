package gateway

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

func TestIdleConnectionsStayWhileThereIsRoom(t *testing.T) {
	raw, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
	listener := limitConnections(raw, 100, server)
	listener.sweepEvery = 0 // As when the process has waited that long for a core.
	go func() { _ = server.Serve(listener) }()
	defer server.Close()

	var conns []net.Conn
	for range 40 {
		conn, err := net.Dial("tcp", raw.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conns = append(conns, conn)
		for _, conn := range []net.Conn{conn, conns[0]} {
			_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: a\r\n\r\n") // The read fails too.
			if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
				t.Fatalf("with %d connections of 100: %v", len(conns), err)
			}
		}
	}
}

// A kernel that has taken megabytes wakes their writer only once a third have gone, so a slow client would seem to have stalled.
func TestLittleIsQueuedAheadOfASlowClient(t *testing.T) {
	listener := limitConnections(testkit.Must(net.Listen("tcp", "127.0.0.1:0")), 1, &http.Server{})
	defer listener.Close()
	client := testkit.Must(net.Dial("tcp", listener.Addr().String()))
	defer client.Close()
	conn := testkit.Must(listener.Accept())
	defer conn.Close()
	if err := errors.Join(client.(*net.TCPConn).SetReadBuffer(pieceBytes/2), conn.SetWriteDeadline(time.Now().Add(time.Second))); err != nil {
		t.Fatal(err)
	}
	if taken, _ := conn.Write(make([]byte, 64*pieceBytes)); taken > 4*pieceBytes {
		t.Errorf("the kernel took %d bytes for a client that has read none", taken)
	}
}

// pausedConn's first read comes after a pause of its process.
type pausedConn struct {
	net.Conn
	pause time.Duration
}

func (c *pausedConn) Read(p []byte) (int, error) {
	time.Sleep(c.pause)
	c.pause = 0
	return c.Conn.Read(p)
}

func TestARequestThatCameDuringAPauseIsInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		defer client.Close()
		conn, buffer := &countedConn{Conn: &pausedConn{server, stallTime + time.Second}}, make([]byte, 16)
		testkit.Must(0, conn.SetReadDeadline(time.Now().Add(stallTime)))
		go func() { _, _ = client.Write([]byte("GET")) }() // The read shows a failure.
		if n, err := conn.Read(buffer); string(buffer[:n]) != "GET" {
			t.Errorf("after a pause, the read got %q, %v", buffer[:n], err)
		}
		began := time.Now()
		testkit.Must(0, conn.SetReadDeadline(began.Add(stallTime)))
		if _, err := conn.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) != stallTime {
			t.Errorf("with no pause, a silent client's read ended with %v after %v", err, time.Since(began))
		}
	})
}

func TestClientsLeaveDescriptorsForALargeFleet(t *testing.T) {
	const forTheStore = 600
	for limit, nodes := range map[int64]int64{20_000: 2000, 40_000: 4096, 1 << 20: 7000} {
		if spare, needed := spareDescriptors(limit), nodes+nodes/4+forTheStore; spare < needed {
			t.Errorf("of %d descriptors %d are spare, and a rollout of %d nodes needs %d", limit, spare, nodes, needed)
		}
	}
}
