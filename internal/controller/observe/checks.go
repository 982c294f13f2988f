package observe

import (
	"time"

	"sluice.dev/sluice/internal/controller/timing"
)

// Checks is what rollout.checks have said in the present trial.
type Checks struct {
	// The last whole round was asked at Asked, and had ended at Answered. Silence describes a URL that gave no answer in it.
	Asked, Answered time.Duration
	Silence         string
	// Doubt describes the last answer that was no success, until enough rounds have passed since. Failure is set once too many have failed.
	Doubt, Failure string
	failed, passed int
	// Awaited counts the URLs still to answer in the round that was begun at asking.
	Awaited          int
	asking           time.Duration
	failure, silence string
}

// Checking notes that some URLs are about to be asked.
func (o *Fleet) Checking(urls int) {
	c := &o.Checks
	c.Awaited, c.asking, c.failure, c.silence = urls, o.Now, "", ""
}

// Checked takes in what became of one of them, unless it was asked in an earlier trial.
func (o *Fleet) Checked(asked time.Duration, failure, silence string) {
	c := &o.Checks
	if asked != c.asking {
		return
	}
	c.failure, c.silence = max(c.failure, failure), max(c.silence, silence)
	if c.Awaited--; c.Awaited == 0 {
		c.Asked, c.Answered, c.Silence = asked, o.Now, c.silence
		c.countRound()
	}
}

func (c *Checks) countRound() {
	switch {
	case c.failure != "":
		if c.Doubt, c.failed, c.passed = c.failure, c.failed+1, 0; c.failed >= timing.CheckRounds {
			c.Failure = c.failure
		}
	case c.silence != "":
		c.passed = 0
	default:
		if c.passed++; c.passed >= timing.CheckRounds {
			c.Doubt, c.failed = "", 0
		}
	}
}
