package audit

import (
	"sync"
	"testing"
	"time"
)

// stopwatch gives a record its times. It goes by the wall clock, as the apps' logs and --at do, since the checkers compare them.
// The monotonic clock falls behind those for good when the machine stands still.
//
// The order of requests needs only that no reading is below an earlier one, so a run fails if one is.
type stopwatch struct {
	read func() time.Time
	fail func(format string, args ...any)

	mu   sync.Mutex
	last time.Time
}

func (s *stopwatch) since(began time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.read().Round(0)
	if now.Before(s.last) {
		s.fail("the wall clock went back by %v, so the record's order cannot be trusted", s.last.Sub(now))
	}
	s.last = now
	return now.Sub(began)
}

func TestARunFailsIfTheWallClockGoesBack(t *testing.T) {
	began := time.Unix(1e9, 0)
	now, failed := began, false
	s := stopwatch{read: func() time.Time { return now }, fail: func(string, ...any) { failed = true }}
	for _, step := range []time.Duration{time.Second, 0, 45 * time.Second, -1} {
		now = now.Add(step)
		if got := s.since(began); got != now.Sub(began) || failed != (step < 0) {
			t.Errorf("after a step of %v it reads %v, and failed is %v", step, got, failed)
		}
	}
}
