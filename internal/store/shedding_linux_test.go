package store

import (
	"io"
	"net"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

func TestAConnectionWhoseClientGaveUpLongAgoIsNotServed(t *testing.T) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	for _, request := range []string{"gone", "here"} {
		conn := testkit.Must(net.Dial("tcp", listener.Addr().String()))
		defer conn.Close()
		if testkit.Must(io.WriteString(conn, request)); request == "gone" {
			conn.Close()
		}
	}
	time.Sleep(2 * abandonedAfterMillis * time.Millisecond)
	conn, got := testkit.Must(sheddingListener{listener}.Accept()), make([]byte, 4)
	defer conn.Close()
	if testkit.Must(io.ReadFull(conn, got)); string(got) != "here" {
		t.Errorf("the first to be served says %q", got)
	}
}
