package sluicetest

import (
	"time"

	"sluice.dev/sluice/internal/protocol/testclock"
)

// Advance lets d pass for timers, for the sleeps and timeouts of runs, and for the retries of what has failed. It stops at each time when
// something is due, and returns once timers, mail, tasks with results and runs have all done what they can. So Advance(0) only waits for that.
// It fails if such work is still under way after 30 s.
//
// It cannot move time.Now. A timer that the app sets for an hour from time.Now fires when another hour has passed or been advanced.
func (f *Fleet) Advance(d time.Duration) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return testclock.Advance(f.ctx, f.client, f.current.identity.Addr, d.Milliseconds(), func() bool { return f.nodes.Load() <= 1 })
}
