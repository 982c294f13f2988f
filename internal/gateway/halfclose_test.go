package gateway

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

func TestK5_30AClientThatHalfClosesGets504(t *testing.T) {
	t.Parallel()
	w, answered := started(t), make(chan struct{})
	defer close(answered)
	w.Holder(1, func(context.Context, *link.Request) *link.Response {
		select {
		case <-answered:
		case <-time.After(3 * time.Second):
		}
		return couriertest.Answer("")
	})
	conn := testkit.Must(net.Dial("tcp", w.addr)).(*net.TCPConn)
	defer conn.Close()
	testkit.Must(fmt.Fprint(conn, "GET /a HTTP/1.1\r\nHost: notes.example.test\r\nConnection: close\r\n\r\n"))
	testkit.Must(0, conn.CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	testkit.KnownIssue(t, response.StatusCode == http.StatusGatewayTimeout, "the client got %s", response.Status)
}
