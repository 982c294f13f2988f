package clock

import "time"

// firstBeat is what all of a process's beats count from. Processes start at different times, so theirs do not fall together.
var firstBeat = time.Now()

// Beat returns how long a chore that comes round every period is to sleep, which is at most that long. Waking an idle process
// costs more than most chores do, so on a real clock those whose periods divide each other are woken together.
func Beat(c Clock, period time.Duration) time.Duration {
	now := time.Since(firstBeat) // It is negative in a bubble of testing/synctest, whose time is not real either.
	if _, isSystem := c.(*system); !isSystem || now < 0 {
		return period
	}
	return untilBeat(now, period)
}

func untilBeat(now, period time.Duration) time.Duration { return period - now%period }
