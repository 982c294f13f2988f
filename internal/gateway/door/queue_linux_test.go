package door

import (
	"net"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

func TestTheKernelTellsOfItsQueue(t *testing.T) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	q := kernelQueue{listener}
	await := func(is func() bool) {
		for !is() {
			time.Sleep(time.Millisecond)
		}
	}
	var clients []net.Conn
	for i := range 2 {
		clients = append(clients, testkit.Must(net.Dial("tcp", listener.Addr().String())))
		defer clients[i].Close()
		await(func() bool { return q.length() == i+1 })
	}
	testkit.Must(clients[1].Write([]byte("hello")))
	if q.refuse(1) != 1 || q.length() != 1 {
		t.Fatalf("after one of two was refused, %d wait", q.length())
	}
	if _, err := clients[0].Read(make([]byte, 1)); err == nil {
		t.Error("the oldest was not refused")
	}
	time.Sleep(shortWait)
	conn := testkit.Must(listener.Accept())
	defer conn.Close()
	if waited, left := q.inspect(conn); waited < shortWait/2 || left {
		t.Errorf("the other has waited for %v, and left is %t", waited, left)
	}
	_ = clients[1].Close()
	await(func() bool { _, left := q.inspect(conn); return left })
	if q.refuse(1) != 0 {
		t.Error("an empty queue gave a connection")
	}
}
