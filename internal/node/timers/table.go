package timers

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// Retry is how long a timer that has failed waits to run again.
var Retry = backoff.Policy{First: time.Second, Most: 10 * time.Minute}

// mostAfterRefusal takes the place of Retry.Most for a timer that was refused. No new release need come to end the cause, or the wait.
const mostAfterRefusal = 30 * time.Second

// RetryAfter is the wait after one more failure.
func RetryAfter(earlier int64) time.Duration {
	return Retry.After(int(min(max(earlier, 0), 64)) + 1)
}

// afterFailure returns a timer's wait and its new Failures.
func afterFailure(failures int64) (time.Duration, int64) {
	return RetryAfter(failures), max(failures, 0) + 1
}

// afterRefusal is like afterFailure, but leaves the count of failures as it is.
func afterRefusal(failures int64) (time.Duration, int64) {
	if failures > 0 {
		return mostAfterRefusal, failures
	}
	return min(RetryAfter(-failures), mostAfterRefusal), failures - 1
}

func dueTimer(c *kernel.Call) (timerdb.Timer, bool, error) {
	timer, err := timerdb.Of(c.DB).Next()
	return timer, timer.Due != 0 && timer.Due <= c.Calendar.ForTimers().UnixMilli(), err
}

// Own is a kind of timer that Sluice sets for itself.
type Own struct {
	// Is reports whether a timer's name is of this kind.
	Is   func(name string) bool
	Fire func(*kernel.Call, timerdb.Timer) error
	// RetryNow, if set, ends the waits of failed work that the timer stands for.
	RetryNow func(*kernel.Call) error
	// Hasten, if set, ends all the waits that the timer stands for.
	Hasten func(*kernel.Call) error
	// Reminder says that Fire only starts some work, and leaves the timer due. Such a timer fires in a remnant too, as does one that is InRemnants.
	Reminder, InRemnants bool
}

// Table says what each timer does. Those that are not Sluice's own are the app's.
type Table struct {
	Own []Own
	// ExpireRemnant is what waking a cell that does not exist does.
	ExpireRemnant func(*kernel.Call)
	// Arrived is called in cells that have come to the node, if the app has runs.
	Arrived func(*kernel.Call) error
	// Watched reports whether a cell with a marked wake time need not be woken for that.
	Watched func(cell string) bool
}

func (tb *Table) ownOf(timer timerdb.Timer) (_ Own, ok bool) {
	for _, own := range tb.Own {
		if own.Is(timer.Name) {
			return own, true
		}
	}
	return Own{}, false
}

// Fire runs a cell's first timer if that is due, and reports whether the next may be due too.
func (tb *Table) Fire(c *kernel.Call) (more bool, _ error) {
	timer, due, err := dueTimer(c)
	own, isOwn := tb.ownOf(timer)
	if timer.Hastened() { // All that has always failed fails again now, while the release that it is compared with made no such try.
		c.View.Conduct.Excuse()
	}
	switch {
	case due && own.Reminder:
		return false, own.Fire(c, timer)
	case due && own.InRemnants:
		return true, own.Fire(c, timer)
	case celldb.IsRemnant(c.View.Info().Bytes):
		tb.ExpireRemnant(c)
		return false, nil
	case !due:
		c.RenewsWake = true // That is the other reason to wake a cell.
		return false, err
	case isOwn:
		return true, own.Fire(c, timer)
	case !c.App.Has(app.OnTimer): // As after a rollback. A later release may want the timer.
		return true, c.Lacking(evidence.Timers, "", "OnTimer")
	}
	c.Resume(keyOf(c, timer))
	return true, c.RunApp(kernel.NewEvent("OnTimer", timer.Name, uint64(timer.Due)), func(ctx context.Context) error {
		if err := timerdb.Of(c.DB).Cancel(timer.Name); err != nil {
			return err
		}
		return c.Notify(ctx, app.Event{Kind: app.OnTimer, Name: timer.Name, Data: timer.Payload})
	})
}

// postponeFailed settles a timer that has failed.
func postponeFailed(c *kernel.Call, _ bool, failure error) (bool, error) {
	return postpone(c, "a timer failed", failure, afterFailure)
}

// postponeRefused lets a cell's other timers pass one that Sluice has refused to run or to save.
func postponeRefused(c *kernel.Call, refusal error) (bool, error) {
	c.MarkIncidental()
	return postpone(c, "a timer has to wait", refusal, afterRefusal)
}

// postpone sets a cell's first timer again, and reports whether that was due.
func postpone(c *kernel.Call, message string, cause error, after func(failures int64) (time.Duration, int64)) (bool, error) {
	timer, due, err := dueTimer(c)
	if !due {
		return false, err
	}
	c.StaysEmpty = kernel.IsEmpty(c.View.Info())
	wait, failures := after(timer.Failures)
	c.Complain(message, cause, "timer", timer.Name, "retry", wait)
	timer.Due, timer.Failures = c.Calendar.ForTimers().Add(wait).UnixMilli(), failures
	c.Leave(keyOf(c, timer))
	return true, timerdb.Of(c.DB).Set(timer)
}
