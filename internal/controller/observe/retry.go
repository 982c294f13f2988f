package observe

import (
	"time"

	"sluice.dev/sluice/internal/controller/timing"
)

func (o *Fleet) noteFailedWork(n *Node) {
	if o.workFailed == nil {
		o.workFailed = map[int]time.Duration{}
	}
	n.WorkFailed, o.workFailed[n.Release] = o.Now, o.Now
}

// mayMendWork returns the newest release if work that failed under an earlier one may be waiting for its next try, or else zero.
// It waits until that release is no longer judged, or all that had always failed would fail at once, and be held against it.
func (o *Fleet) mayMendWork() int {
	for release, at := range o.workFailed {
		if o.Since(at) >= timing.Retried {
			delete(o.workFailed, release)
		} else if newest := o.Record.Newest().Number; release < newest && !o.OnTrial() {
			return newest
		}
	}
	return 0
}
