package celldb

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

// One socket lacks a short message, one all that it is sent, and one nothing. Only the second is behind.
func TestOnlyASocketsOwnMessagesPutItBehind(t *testing.T) {
	const bound = 100 << 10
	p, c := newPool(t), cell{}
	positions := map[string]int64{}
	send := func(rounds int) (lost []string) {
		for range rounds {
			testkit.Must(0, c.transact(p, func(s *Session) error {
				err := errors.Join(s.Send(Message{Socket: "stalled", Data: make([]byte, 1000)}), s.Send(Message{Socket: "quick", Data: make([]byte, 3000)}),
					s.TrimOutbox(func(id string) int64 { return positions[id] }, bound))
				lost = nil
				for _, id := range []string{"late", "quick", "stalled"} {
					if slices.ContainsFunc(testkit.Must(s.Outbox(positions[id], 1<<20)), func(m Message) bool { return m.Close == Lost && m.Socket == id }) {
						lost = append(lost, id)
					}
				}
				positions["quick"] = testkit.Must(s.OutboxEnd())
				return err
			}))
		}
		return lost
	}
	testkit.Must(0, c.transact(p, func(s *Session) error {
		return errors.Join(s.AddSocket("late"), s.AddSocket("quick"), s.AddSocket("stalled"), s.Send(Message{Socket: "late", Data: []byte("short")}))
	}))
	if lost := send(75); lost != nil {
		t.Errorf("within their bounds, %v have lost messages", lost)
	}
	positions["late"] = positions["quick"]
	if lost := fmt.Sprint(send(20)); lost != "[stalled]" {
		t.Errorf("%s have lost messages", lost)
	}
	testkit.Must(0, c.transact(p, func(s *Session) error {
		if kept := testkit.Must(s.OutboxBytes()); kept > 2*bound {
			t.Errorf("the outbox keeps %d bytes for a socket that has lost messages", kept)
		}
		return nil
	}))
}
