package rehearsal

import (
	"time"

	"sluice.dev/sluice/internal/base/hostcpu"
)

// idleWait is how long a holder that has caught up with its budget waits for idle hosts, on which it could try the rest.
// The successors' starts and the comparison keep hosts from being idle for about that long.
const idleWait = 3 * pulse

// sampleClock says how far a stretch of sampling has come. With samples of the past it runs faster than time, except on a busy host.
// So the work is the same as without them, and is as evenly spread.
type sampleClock struct {
	// past is the time that those samples stand for.
	past time.Duration
	// real is the time since the stretch began, and gained what the clock has added to it.
	real, gained time.Duration
	// idle is the last real time at which the hosts were idle, or the clock had yet to reach the order's time.
	idle time.Duration
}

// speed is how many times faster than time the clock runs, for an order to sample for so long.
func (c *sampleClock) speed(whole time.Duration, load hostcpu.Load) float64 {
	// Safeguard: a busy host is not hurried.
	if load == hostcpu.Busy || c.past == 0 || c.past >= whole {
		return 1
	}
	return float64(whole) / float64(whole-c.past)
}

func (c *sampleClock) advance(to, whole time.Duration, load hostcpu.Load) {
	if load == hostcpu.Idle || !c.isUp(whole) {
		c.idle = to
	}
	c.gained = min(c.gained+time.Duration(float64(to-c.real)*(c.speed(whole, load)-1)), c.past)
	c.real = to
}

// isUp reports whether samples of the whole time have been taken.
func (c *sampleClock) isUp(whole time.Duration) bool { return c.real+c.gained >= whole }

// elapsed is the time by which trials are allowed. It stands just short of the whole until that has really passed,
// so that slow trials have as long as without a past.
func (c *sampleClock) elapsed(whole time.Duration) time.Duration {
	return max(c.real, min(c.real+c.gained, whole-1))
}

// awaitsIdleHosts reports whether samples that only idle hosts try are still worth waiting for.
func (c *sampleClock) awaitsIdleHosts(whole time.Duration) bool {
	return c.real < whole && c.real-c.idle < idleWait
}
