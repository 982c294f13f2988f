package evidence

import (
	"sync/atomic"
	"time"
)

// A process may fail or hang until it has filled a cache. Failures count as such a warm-up if there are
// fewestCold, and end between shortestWarmUp and LongestWarmUp after the process's first call.
const (
	fewestCold                    = 3
	shortestWarmUp, LongestWarmUp = time.Second, 30 * time.Second
)

// WarmUpAfter returns how long a new process may fail before that counts, if an old one's warm-up took so long.
func WarmUpAfter(took time.Duration) time.Duration { return 2 * min(max(took, 0), LongestWarmUp) }

// earliest is the first of some instants.
type earliest struct{ at atomic.Pointer[time.Duration] }

func (e *earliest) get() (_ time.Duration, known bool) {
	if at := e.at.Load(); at != nil {
		return *at, true
	}
	return 0, false
}

// note may lose one of two instants that come at once.
func (e *earliest) note(at time.Duration) {
	if first, known := e.get(); !known || at < first {
		e.at.Store(new(at))
	}
}

// opening follows the calls of a series that began before any that went well.
type opening struct {
	good earliest
	// failed counts those that failed, and ended is when the last did.
	failed, ended atomic.Int64
}

func (o *opening) note(c *Call) {
	began := c.At - c.Took
	if c.Ending == Success {
		o.good.note(began)
	} else if good, known := o.good.get(); c.Ending >= Failure && (!known || began < good) {
		o.failed.Add(1)
		o.ended.Store(int64(c.At))
	}
}

// WarmUp returns that of a Report.
func (t *Tally) WarmUp() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.warmUp()
}

// warmUp needs mu.
func (t *Tally) warmUp() (longest time.Duration) {
	first, _ := t.first.get()
	for _, c := range t.all {
		_, works := c.opening.good.get()
		took := time.Duration(c.opening.ended.Load()) - first
		if works && c.opening.failed.Load() >= fewestCold && shortestWarmUp <= took && took <= LongestWarmUp {
			longest = max(longest, took)
		}
	}
	return longest
}
