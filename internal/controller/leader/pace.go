package leader

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
)

const (
	paceSamples = 5
	// Some stores take only one write a second to a key. So for slowTime after the
	// store has asked for fewer requests, the leader rests that long between renewals.
	slowRest = time.Second
	slowTime = time.Minute
)

// pace is how quick a store has lately been. An outage is one long request, and does not change it.
type pace struct {
	// gauge sees all the process's calls, and so notices sooner that the store has become very slow.
	gauge     *bucket.Gauge
	recent    []time.Duration
	slowUntil time.Duration
}

func (p *pace) note(took time.Duration) {
	p.recent = append(p.recent[max(len(p.recent)-paceSamples+1, 0):], took)
}

func (p *pace) slowDown(now time.Duration) { p.slowUntil = now + slowTime }

// usual is the median time of a request.
func (p *pace) usual() time.Duration {
	if len(p.recent) == 0 {
		return 0
	}
	usual := min(slices.Sorted(slices.Values(p.recent))[(len(p.recent)-1)/2], bucket.SlowestStore)
	if latency := p.gauge.Latency(); latency > hiccup {
		return max(usual, latency)
	}
	return usual
}

// rest is the wait from one renewal's answer to the next renewal.
func (p *pace) rest(now time.Duration) time.Duration {
	if now < p.slowUntil {
		return slowRest
	}
	return renewEvery
}

// grace is how much older than on a quick store a renewal gets: its own round trip, the longer rest, and the next one's round trip.
func (p *pace) grace(now time.Duration) time.Duration { return 2*p.usual() + p.rest(now) - renewEvery }
