package observe

import (
	"maps"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
)

func (o *Fleet) noteFailedWork(n *Node) {
	if o.workFailed == nil {
		o.workFailed = map[int]time.Duration{}
	}
	n.WorkFailed, o.workFailed[n.Release] = o.Now, o.Now
}

// mayMendWork returns the newest release, once that has every cell, if work that failed under an earlier one may be waiting for its next try. Otherwise it returns zero.
func (o *Fleet) mayMendWork() int {
	maps.DeleteFunc(o.workFailed, func(_ int, at time.Duration) bool { return o.Since(at) >= timing.Retried })
	if !o.Reached() {
		return 0
	}
	newest := o.Record.Newest().Number
	// Only an earlier leader would know what failed before this one took over.
	lately := !o.Done() || o.Wall.Sub(o.Record.Progress.Rollout.Ended) < timing.Retried
	mayWait := o.Now < o.unseenFailuresUntil && len(o.Record.Releases) > 1 && lately
	for release := range o.workFailed {
		mayWait = mayWait || release < newest
	}
	if !mayWait {
		return 0
	}
	return newest
}
