package mail

import (
	"sync"
	"time"

	"sluice.dev/sluice/internal/protocol/link"
)

// stall follows one pair of cells whose parcels get no answer, as across a partition. One is enough to show that mail is stuck.
type stall struct {
	mu   sync.Mutex
	pair [2]string
	// since and last are the pair's first and latest try in vain.
	since, last time.Time
}

// stallLapse is when a pair that has not been tried again is forgotten, as its sender has moved or gone.
const stallLapse = 2 * link.RetryWindow

func (s *stall) note(from, to string, answered bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	pair, now := [2]string{from, to}, time.Now()
	switch lapsed := now.Sub(s.last) > stallLapse; {
	case !answered && lapsed:
		s.pair, s.since, s.last = pair, now, now
	case pair != s.pair:
	case answered:
		s.pair, s.since, s.last = [2]string{}, time.Time{}, time.Time{}
	default:
		s.last = now
	}
}

// Stalled returns for how long some cell's mail has not got through to its recipient, or zero. A failure of App.OnMail does not count.
func (s *Service) Stalled() time.Duration {
	s.stall.mu.Lock()
	defer s.stall.mu.Unlock()
	if time.Since(s.stall.last) > stallLapse {
		return 0
	}
	return s.stall.last.Sub(s.stall.since)
}
