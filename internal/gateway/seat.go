package gateway

import (
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/link"
)

// seat is one socket's place in a crowd.
type seat struct {
	crowd *crowd
	// bell rings when the seat has ceased waiting.
	bell   clock.Bell
	state  seatState
	cursor cursor
}

type seatState uint8

const (
	// A reading seat works through the feed.
	reading seatState = iota
	// A waiting seat has had all that the feed has for it. Its cursor is brought up to date when it wakes.
	waiting
	// A risen seat gets nothing more. It holds the crowd's floor down until it leaves, since the cell may not know that it has risen.
	risen
)

// next returns the next piece to write, if the state is reading. The socket has had its messages up to had.
func (s *seat) next(had uint64) (piece link.Message, _ seatState) {
	c := s.crowd
	c.mu.RLock()
	defer c.mu.RUnlock()
	if s.cursor.had = max(s.cursor.had, had); s.state == reading {
		piece, s.state = c.feed.next(&s.cursor)
	}
	if s.state == waiting {
		c.hungry.Ring()
	}
	return piece, s.state
}

// wake needs the crowd's lock.
func (s *seat) wake() {
	if s.rouse() {
		s.bell.Ring()
	}
}

// rouse is wake for a caller that rings the bell later. It reports whether the seat was waiting.
func (s *seat) rouse() bool {
	if s.state != waiting {
		return false
	}
	s.crowd.feed.skipAll(&s.cursor)
	s.state = reading
	return true
}

func (s *seat) rise() {
	s.crowd.mu.Lock()
	defer s.crowd.mu.Unlock()
	s.wake()
	s.state = risen
}

// leave may be called on nil. The last to leave ends the crowd.
func (s *seat) leave() {
	if s == nil {
		return
	}
	c := s.crowd
	c.mu.Lock()
	defer c.mu.Unlock()
	if delete(c.seats, s.cursor.socket); len(c.seats) == 0 {
		c.over = true
		c.end()
	} else if s.cursor.had < c.feed.from {
		c.sweepSoon()
	}
}
