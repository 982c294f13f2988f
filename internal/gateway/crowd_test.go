package gateway

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/quota"
	"sluice.dev/sluice/internal/protocol/link"
)

// stillCrowd is a crowd that does not poll.
type stillCrowd struct {
	*crowd
	pool *quota.Pool
}

func inCrowd(t *testing.T, test func(*testing.T, stillCrowd)) {
	synctest.Test(t, func(t *testing.T) {
		c := stillCrowd{&crowd{end: func() {}, hungry: clock.NewBell(), seats: map[string]*seat{}}, quota.New(64 << 20)}
		test(t, c)
		if c.disperse(); c.pool.Used() != 0 {
			t.Errorf("%d bytes are still held", c.pool.Used())
		}
	})
}

func (c stillCrowd) get(messages ...link.Message) {
	c.publish(newParcel(messages, c.pool.Share(quota.Claimant{Cell: "a"})))
}

func (c stillCrowd) sit(socket string, had uint64) *seat {
	s, _ := c.add(socket, had)
	return s
}

func (c stillCrowd) floor() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	floor, _ := c.hindmost()
	return floor
}

// readAll returns the first byte of each piece.
func readAll(s *seat) (got string, _ seatState) {
	for had := uint64(0); ; {
		piece, state := s.next(had)
		if state != reading {
			return got, state
		}
		if got += string(piece.Data[:1]); !piece.More {
			had = max(had, piece.Seq)
		}
	}
}

func TestEachSeatGetsItsOwnPartOfTheFeed(t *testing.T) {
	inCrowd(t, func(t *testing.T, c stillCrowd) {
		x, y := c.sit("x", 0), c.sit("y", 0)
		c.get(link.Message{Seq: 1, Data: []byte("a")}, link.Message{Seq: 2, To: "x", Data: []byte("x")}, link.Message{Data: []byte("!")})
		c.get(link.Summons("y", 3), link.Message{Seq: 4, Data: []byte(strings.Repeat("b", link.ShortBytes) + "c")})
		late := c.sit("z", 1)
		for s, want := range map[*seat]string{x: "ax!bc", y: "a!", late: "bc"} {
			if got, state := readAll(s); got != want || (state == risen) != (s == y) {
				t.Errorf("%s got %q and is in state %d, want %q", s.cursor.socket, got, state, want)
			}
		}
	})
}

func TestAStalledSeatHoldsTheFloorButNoMemory(t *testing.T) {
	inCrowd(t, func(t *testing.T, c stillCrowd) {
		stalled, quick := c.sit("x", 0), c.sit("y", 0)
		c.get(link.Message{Seq: 7, Data: []byte("a")})
		readAll(quick)
		time.Sleep(2 * stallTime)
		if floor := c.floor(); floor != 0 || c.pool.Used() != 0 {
			t.Errorf("the floor is %d, and %d bytes are held", floor, c.pool.Used())
		}
		if got, state := readAll(stalled); got != "" || state != risen || c.sit("z", 6) != nil {
			t.Error("a socket that lacks a dropped message has a seat")
		}
		stalled.leave()
		if floor := c.floor(); floor != 7 {
			t.Errorf("the floor is %d once it has left", floor)
		}
	})
}

func TestASeatThatIsBehindLosesOnlyItsOldestSignals(t *testing.T) {
	inCrowd(t, func(t *testing.T, c stillCrowd) {
		s := c.sit("x", 0)
		c.get(link.Message{Seq: 1, Data: []byte("saved")})
		for _, digit := range "0123456789" {
			c.get(link.Message{Data: []byte(strings.Repeat(string(digit), 16_000))})
		}
		if got, _ := readAll(s); got != "s56789" {
			t.Errorf("it got %q", got)
		}
	})
}

func TestALongMessageIsKeptWhileASeatReadsIt(t *testing.T) {
	inCrowd(t, func(t *testing.T, c stillCrowd) {
		const pieces = 2 * shortPolls
		slow := c.sit("x", 0)
		c.get(link.Message{Seq: 7, Data: make([]byte, pieces*link.ShortBytes)})
		for i := range pieces - 1 {
			if _, state := slow.next(0); state != reading {
				t.Fatalf("the seat has risen after %d pieces", i)
			}
			time.Sleep(stallTime / 3)
			select {
			case <-c.hungry:
			default:
				t.Fatal("the crowd does not poll, so its cell will forget it")
			}
		}
		if time.Sleep(stallTime); c.pool.Used() != 0 {
			t.Errorf("%d bytes are held for a seat that has stalled", c.pool.Used())
		}
	})
}
