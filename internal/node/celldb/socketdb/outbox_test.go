package socketdb_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/celltest"
	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/testkit"
)

// One socket lacks a short message, one all that it is sent, and one nothing. Only the second is behind.
func TestOnlyASocketsOwnMessagesPutItBehind(t *testing.T) {
	const bound = 100 << 10
	p, c := celltest.NewPool(t), celltest.Cell{}
	positions := map[string]int64{}
	send := func(rounds int) (lost []string) {
		for range rounds {
			testkit.Must(0, c.Transact(p, func(s *celldb.Session) error {
				err := errors.Join(socketdb.OutboxOf(s).Send(socketdb.Message{Socket: "stalled", Data: make([]byte, 1000)}), socketdb.OutboxOf(s).Send(socketdb.Message{Socket: "quick", Data: make([]byte, 3000)}),
					socketdb.OutboxOf(s).Trim(known(positions), bound))
				lost = nil
				for _, id := range []string{"late", "quick", "stalled"} {
					if slices.ContainsFunc(testkit.Must(socketdb.OutboxOf(s).After(positions[id], 1<<20)), func(m socketdb.Message) bool { return m.Close == socketdb.Lost && m.Socket == id }) {
						lost = append(lost, id)
					}
				}
				positions["quick"] = testkit.Must(socketdb.OutboxOf(s).End())
				return err
			}))
		}
		return lost
	}
	testkit.Must(0, c.Transact(p, func(s *celldb.Session) error {
		return errors.Join(socketdb.Of(s).Add("late"), socketdb.Of(s).Add("quick"), socketdb.Of(s).Add("stalled"), socketdb.OutboxOf(s).Send(socketdb.Message{Socket: "late", Data: []byte("short")}))
	}))
	if lost := send(75); lost != nil {
		t.Errorf("within their bounds, %v have lost messages", lost)
	}
	positions["late"] = positions["quick"]
	if lost := fmt.Sprint(send(20)); lost != "[stalled]" {
		t.Errorf("%s have lost messages", lost)
	}
	testkit.Must(0, c.Transact(p, func(s *celldb.Session) error {
		if kept := testkit.Must(socketdb.OutboxOf(s).Bytes()); kept > 2*bound {
			t.Errorf("the outbox keeps %d bytes for a socket that has lost messages", kept)
		}
		return nil
	}))
}

func TestOutboxIsTrimmedAndBounded(t *testing.T) {
	const bound = 100 << 10
	p, c := celltest.NewPool(t), celltest.Cell{}
	err := c.Transact(p, func(s *celldb.Session) error {
		return errors.Join(socketdb.Of(s).Add("quick"), socketdb.Of(s).Add("slow"), socketdb.Of(s).Add("unaddressed"), socketdb.Of(s).Subscribe("quick"), socketdb.Of(s).Subscribe("slow"))
	})
	var had int64
	lost := map[string]bool{}
	for range 2000 {
		err = errors.Join(err, c.Transact(p, func(s *celldb.Session) error {
			err := errors.Join(socketdb.OutboxOf(s).Send(socketdb.Message{Data: make([]byte, 1000)}),
				socketdb.OutboxOf(s).Trim(known{"quick": had}, bound))
			next, _ := socketdb.OutboxOf(s).After(had, 1<<20)
			if len(next) != 1 {
				t.Fatalf("the quick socket has %d messages, want 1", len(next))
			}
			had = next[0].Seq
			all, _ := socketdb.Of(s).All()
			for _, socket := range all {
				rows, _ := socketdb.OutboxOf(s).After(map[string]int64{"quick": had}[socket.ID], 1<<20)
				lost[socket.ID] = slices.ContainsFunc(rows, func(m socketdb.Message) bool { return m.Close == socketdb.Lost && socket.Gets(&m) })
			}
			return err
		}))
	}
	if want := "map[quick:false slow:true unaddressed:false]"; err != nil || fmt.Sprint(lost) != want || len(c.File) > 2*bound {
		t.Errorf("got %v, losses %v and %d bytes; want %s", err, lost, len(c.File), want)
	}
}

type known map[string]int64

func (k known) Of(socket string) int64 { return k[socket] }
func (known) Hindmost() []string       { return []string{socketdb.AnyRow} }

// countedFile counts the bytes that are read.
type countedFile struct {
	*bytes.Reader
	read int
}

func (f *countedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.read += len(p)
	return f.Reader.ReadAt(p, offset)
}

func TestOnlyTheLastSocketsEndReadsTheOutbox(t *testing.T) {
	p, c := celltest.NewPool(t), celltest.Cell{}
	testkit.Must(0, c.Transact(p, func(s *celldb.Session) error {
		err := errors.Join(socketdb.Of(s).Add("removed"), socketdb.Of(s).Add("ended"), socketdb.Of(s).Add("asleep"), socketdb.Of(s).Subscribe("asleep"))
		for range 3000 {
			err = errors.Join(err, socketdb.OutboxOf(s).Send(socketdb.Message{Data: make([]byte, 200)}))
		}
		return err
	}))
	file := &countedFile{Reader: bytes.NewReader(c.File)}
	s := testkit.Must(p.Open(t.Context(), file, file.Size()))
	defer s.Close()
	if testkit.Must(0, errors.Join(socketdb.Of(s).Remove("removed"), socketdb.Of(s).End("ended"))); file.read > len(c.File)/4 {
		t.Errorf("two sockets' ends have read %d bytes of %d", file.read, len(c.File))
	}
	if testkit.Must(0, socketdb.Of(s).Remove("asleep")); testkit.Must(socketdb.OutboxOf(s).End()) != 0 {
		t.Error("the outbox has outlasted its last socket")
	}
}
