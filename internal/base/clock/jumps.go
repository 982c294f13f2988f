package clock

import (
	"cmp"
	"slices"
	"time"
)

// mostJumps is how many jumps are remembered.
const mostJumps = 16

// Jumps are the latest stretches of the cluster's time that no leader's monotonic clock has counted. Each was a pause, a time without a leader,
// or a fault of the clocks, and nothing can tell which. So what cannot be undone, such as deleting history, leaves them out of its count.
//
// Nil has none. A value is never changed.
type Jumps struct {
	// Seconds has the Unix times at which each began and ended. They are in order, and do not touch.
	Seconds [][2]int64 `json:"seconds"`
}

// jump is nil unless the second time is over Tolerance after the first.
func jump(from, to time.Time) *Jumps {
	if from.IsZero() || to.Sub(from) <= Tolerance {
		return nil
	}
	return &Jumps{[][2]int64{{from.Unix(), to.Unix() + 1}}}
}

func (j *Jumps) all() [][2]int64 {
	if j == nil {
		return nil
	}
	return j.Seconds
}

// with returns the latest jumps of both.
func (j *Jumps) with(other *Jumps) *Jumps {
	if other == nil || slices.Equal(j.all(), other.all()) {
		return j
	}
	both := slices.Concat(j.all(), other.all())
	slices.SortFunc(both, func(a, b [2]int64) int { return cmp.Compare(a[0], b[0]) })
	var joined [][2]int64
	for _, next := range both {
		if last := len(joined) - 1; last >= 0 && next[0] <= joined[last][1] {
			joined[last][1] = max(joined[last][1], next[1])
		} else {
			joined = append(joined, next)
		}
	}
	return &Jumps{joined[max(len(joined)-mostJumps, 0):]}
}

// After returns the time by which d has surely passed since start.
func (j *Jumps) After(start time.Time, d time.Duration) time.Time {
	for _, s := range j.all() {
		from, to := time.Unix(s[0], 0).In(start.Location()), time.Unix(s[1], 0).In(start.Location())
		if counted := max(from.Sub(start), 0); to.After(start) && counted < d {
			start, d = to, d-counted
		}
	}
	return start.Add(d)
}

// Before returns the latest time since which d has surely passed by end.
func (j *Jumps) Before(end time.Time, d time.Duration) time.Time {
	for _, s := range slices.Backward(j.all()) {
		from, to := time.Unix(s[0], 0).In(end.Location()), time.Unix(s[1], 0).In(end.Location())
		if counted := max(end.Sub(to), 0); from.Before(end) && counted < d {
			end, d = from, d-counted
		}
	}
	return end.Add(-d)
}
