package kernel

import "time"

// overdueError is the failure of a job that has outlasted a limit of its own.
type overdueError struct{ error }

func (e overdueError) Unwrap() error { return e.error }

// AbandonAfter has the job fail after so long, even if it goes on running, unless stop is called first. The cell is free from then on.
func (c *Call) AbandonAfter(limit time.Duration, failure error) (stop func() bool) {
	return time.AfterFunc(limit, func() { c.View.cancel(overdueError{failure}) }).Stop
}
