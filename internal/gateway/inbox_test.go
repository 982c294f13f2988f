package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/prometheus/client_golang/prometheus"

	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

func TestLongMessagesLeaveRoomForAnotherFleetsUploads(t *testing.T) {
	t.Parallel()
	const sockets = 16
	w, registry := newWorld(t), prometheus.NewRegistry()
	w.AddFleet("notes")
	w.AddFleet("other")
	w.Lead()
	w.start(Config{MemoryBytes: 4 * sockets * launch.DefaultMessageBytes, Metrics: registry})
	cell := newEchoCell()
	cell.closed = make(chan *link.Request, 2*sockets)
	w.Holder(1, cell.do)
	w.Grant("other", 1, w.Node("other", "o", couriertest.Says("taken")).Node)
	var conns []*websocket.Conn
	for i := range sockets {
		conn, _, err := websocket.Dial(t.Context(), fmt.Sprintf("ws://%s/doc%d/live", w.addr, i), &websocket.DialOptions{Host: "notes.example.test", Subprotocols: []string{"echo"}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.CloseNow() })
		conns = append(conns, conn)
	}
	for _, conn := range conns {
		testkit.Must(testkit.Must(conn.Writer(t.Context(), websocket.MessageBinary)).Write(make([]byte, 2*shortBodyBytes)))
	}
	testkit.Eventually(t, "the messages hold most of the memory", func() bool {
		for _, family := range testkit.Must(registry.Gather()) {
			if strings.HasSuffix(family.GetName(), "body_bytes") {
				return family.GetMetric()[0].GetGauge().GetValue() >= sockets*launch.DefaultMessageBytes*7/8
			}
		}
		return false
	})
	w.expect(w.post("other", "/a", strings.Repeat("x", 20_000)), 200, "taken")
}
