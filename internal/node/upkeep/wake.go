package upkeep

import (
	"cmp"
	"math"
	"time"

	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/link"
)

// Each recorded answer takes a few expired ones away. A cell that is left with a heavy backlog
// is also woken to sweep it. A light one waits for the next write: waking every cell would double the writes of most.
const SweepEvery = link.IDLifetime + 2*time.Second

// Sweep forgets some expired answers, and returns when the cell is next to be woken for that or for a timer.
func Sweep(c *kernel.Call) (wake int64, _ error) {
	// A sweep is a write, and must not be the one that makes a cell.
	if kernel.IsEmpty(c.View.Info()) && !c.DB.Wrote() && c.DB.MigrationsNow() == c.DB.Migrations() {
		c.StaysEmpty = true
	}
	age := c.View.Age()
	backlog, err := answerdb.Of(c.DB).Backlog(age)
	if err == nil && backlog.Expired {
		err = answerdb.Of(c.DB).Forget(age)
		if err == nil {
			backlog, err = answerdb.Of(c.DB).Backlog(age)
		}
	}
	if err != nil {
		return 0, err
	}
	switch {
	case backlog.Expired:
		wake = c.Calendar.ForTimers().UnixMilli()
	case backlog.Heavy:
		wake = SweepDue(c)
	}
	timer, err := timerdb.Of(c.DB).Next()
	if wake == 0 || timer.Due != 0 && timer.Due < wake {
		wake = timer.Due
	}
	return wake, err
}

// SweepDue is when a cell with a heavy backlog is next swept, in Unix milliseconds.
func SweepDue(c *kernel.Call) int64 {
	return c.Calendar.Unskipped(c.Calendar.ForTimers().Add(SweepEvery)).UnixMilli()
}

// RemnantWake is when a remnant is next looked at, given its first timer, which can only be a purge's.
func RemnantWake(c *kernel.Call, timer int64) int64 {
	return min(cmp.Or(timer, math.MaxInt64), SweepDue(c))
}

// FinalWake is kernel.Hooks.FinalWake. A cell is also woken to be cleaned, and a remnant to expire.
func FinalWake(c *kernel.Call, wake int64, wrote bool) int64 {
	wake = wakeToClean(c, wake)
	if wrote && c.StaysEmpty {
		return RemnantWake(c, wake)
	}
	return wake
}
