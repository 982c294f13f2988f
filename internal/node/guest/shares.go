package guest

import "time"

// shares says for how long each event's own code has had a guest's thread, since that was last free.
type shares struct {
	of   map[uint32]time.Duration
	last uint32
}

// add takes the time since the last look, and whose code has the thread now. If that has changed, most of the time may have been another's.
func (s *shares) add(holder uint32, spent time.Duration) {
	if holder != s.last {
		s.last, spent = holder, min(spent, busyTick)
	}
	if s.of == nil {
		s.of = map[uint32]time.Duration{}
	}
	s.of[holder] += spent
}
