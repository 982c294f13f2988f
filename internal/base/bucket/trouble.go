package bucket

import (
	"fmt"
	"time"
)

// Trouble is what is wrong with the store, or empty.
type Trouble string

// The troubles.
const (
	Throttling Trouble = "throttling"
	Failing    Trouble = "failing"
	Silent     Trouble = "silent"
	Slow       Trouble = "slow"
)

// Troubles has them all.
var Troubles = []Trouble{Throttling, Failing, Silent, Slow}

const (
	slowFrom = time.Second
	// Errors are a trouble from errorsFrom on, if they are over one in errorParts of the recent calls.
	errorsFrom, errorParts = 3, 10
)

// Trouble returns the worst that the reading shows.
func (h Health) Trouble() Trouble {
	tooMany := func(errors int) bool { return errors >= errorsFrom && errors > h.Calls/errorParts }
	switch {
	case tooMany(h.Throttled):
		return Throttling
	case tooMany(h.Failed):
		return Failing
	case h.Silence >= scoutTime+h.Latency:
		return Silent
	case h.Latency >= slowFrom:
		return Slow
	}
	return ""
}

// Describe says what the Trouble is, in words that follow "the store".
func (h Health) Describe() string {
	switch h.Trouble() {
	case Throttling:
		return fmt.Sprintf("throttles %d%% of calls", 100*h.Throttled/max(h.Calls, 1))
	case Failing:
		return fmt.Sprintf("fails %d%% of calls", 100*h.Failed/max(h.Calls, 1))
	case Silent:
		return fmt.Sprintf("has not answered for %s", h.Silence.Round(time.Second))
	case Slow:
		return fmt.Sprintf("is slow: a call takes %s", h.Latency.Round(100*time.Millisecond))
	}
	return "is well"
}
