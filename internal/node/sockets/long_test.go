package sockets_test

import (
	"bytes"
	"testing"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/gateway"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
)

func TestAMessageMayBeAsLongAsItsFleetAllows(t *testing.T) {
	for _, limit := range []int64{2 << 10, launch.MaxMessageBytes} {
		f := newFrontWith(t, Chat(), gateway.DefaultMemoryBytes, func(l *launch.Limits) { l.MessageBytes = limit })
		conn, longest := f.dial("/a/accept"), bytes.Repeat([]byte("01234567"), int(limit/8))
		sent := [][]byte{longest, []byte("short"), longest}
		go func() {
			for _, data := range sent {
				Check(conn.Write(t.Context(), websocket.MessageText, data))
			}
		}()
		for _, want := range sent {
			if _, got, err := conn.Read(t.Context()); !bytes.Equal(got, want) {
				t.Fatalf("a message of %d bytes came back with %d: %v", len(want), len(got), err)
			}
		}
		go func() { _ = conn.Write(t.Context(), websocket.MessageText, append(longest, '8')) }() // The gateway stops reading it.
		if _, _, err := conn.Read(t.Context()); websocket.CloseStatus(err) != websocket.StatusMessageTooBig {
			t.Errorf("one byte over %d: %v", limit, err)
		}
	}
}
