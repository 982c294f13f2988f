package gateway

import (
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/link"
)

func TestSignalsForOthersPutNoSeatBehind(t *testing.T) {
	inCrowd(t, func(t *testing.T, c stillCrowd) {
		x, y := c.sit("x", 0), c.sit("y", 0)
		c.get(link.Message{To: "x", Data: []byte("x")}, link.Message{Data: []byte("!")})
		for _, digit := range "0123456789" {
			c.get(link.Message{To: "y", Data: []byte(strings.Repeat(string(digit), 16_000))})
		}
		for s, want := range map[*seat]string{x: "x!", y: "!56789"} {
			if got, _ := readAll(s); got != want {
				t.Errorf("%s got %q, want %q", s.cursor.socket, got, want)
			}
		}
	})
}
