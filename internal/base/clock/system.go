package clock

import (
	"sync"
	"sync/atomic"
	"time"
)

// leastStep is the smallest jump of the wall clock that is noticed. Smaller ones add up until they are.
const leastStep = time.Millisecond

// machine reads the operating system's clocks, each from its own origin.
type machine struct {
	// quick returns the monotonic clock, which stops in a suspension, and the wall clock. It makes no system call.
	quick func() (awake, wall time.Duration)
	// uptime counts suspension, and takes a system call.
	uptime func() time.Duration
}

// system corrects the monotonic clock. A resume moves the wall clock against it,
// so only after such a move is the kernel asked how long the machine slept.
type system struct {
	machine
	mu    sync.Mutex // held to replace known
	known atomic.Pointer[corrections]
}

type corrections struct {
	// lead is how far the wall clock was ahead of the monotonic one.
	lead time.Duration
	// Now adds slept, and Wary adds suspected.
	slept, suspected time.Duration
}

// System returns a clock of this machine. Making one takes a system call, and reading it takes none.
func System() Clock {
	origin := time.Now()
	booted := Uptime()
	return newSystem(machine{
		quick: func() (awake, wall time.Duration) {
			now := time.Now()
			return now.Sub(origin), time.Duration(now.UnixNano() - origin.UnixNano())
		},
		uptime: func() time.Duration { return Uptime() - booted },
	})
}

func newSystem(m machine) *system {
	s := &system{machine: m}
	s.known.Store(&corrections{})
	return s
}

func (s *system) Now() time.Duration {
	awake, known := s.read()
	return awake + known.slept
}

func (s *system) Wary() time.Duration {
	awake, known := s.read()
	return awake + known.suspected
}

func (*system) AfterFunc(d time.Duration, f func()) func() bool { return time.AfterFunc(d, f).Stop }

func (s *system) read() (time.Duration, *corrections) {
	awake, wall := s.quick()
	if known := s.known.Load(); (wall - awake - known.lead).Abs() < leastStep {
		return awake, known
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// In this order, a delay between the two readings cannot pass for sleep.
	up := s.uptime()
	awake, wall = s.quick()
	was := s.known.Load()
	is := &corrections{lead: wall - awake, slept: max(was.slept, up-awake)}
	is.suspected = was.suspected + max(is.slept-was.slept, is.lead-was.lead)
	s.known.Store(is)
	return awake, is
}
