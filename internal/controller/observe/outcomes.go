package observe

import (
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// Outcomes is how users' requests to one node have gone. Timers, mail and tasks are not among them.
type Outcomes struct {
	// Failed counts the requests that have failed since one Succeeded.
	Failed    int
	Succeeded time.Duration
	// present counts the requests since began, and previous those of the timing.Lately before that. Their hits are failures.
	present, previous evidence.Share
	began             time.Duration
	// The latest run of failures, with no gap of timing.Lately in it, lasted from firstFailure to lastFailure.
	firstFailure, lastFailure time.Duration
}

// withTraffic returns the outcomes with what a node counted from one report to the next. A node's first report covers its whole life, so it says nothing of what is recent.
func (o Outcomes) withTraffic(before, after evidence.Share, first bool, now time.Duration) Outcomes {
	more := evidence.Share{Hits: after.Hits - min(after.Hits, before.Hits), Of: after.Of - min(after.Of, before.Of)}
	o.Failed += int(more.Hits)
	if more.Of > more.Hits {
		o.Failed, o.Succeeded = 0, now
	}
	if now-o.began >= timing.Lately {
		o.previous, o.present, o.began = o.present, evidence.Share{}, now
	}
	if first {
		return o
	}
	o.present = o.present.Plus(more)
	if more.Hits > 0 {
		if o.lastFailure == 0 || now-o.lastFailure >= timing.Lately {
			o.firstFailure = now
		}
		o.lastFailure = now
	}
	return o
}

// Recent counts the requests of the last one or two spans of timing.Lately. Its hits are failures, unless those are
// over: requests have since succeeded for as long as the failures had lasted, so a brief fault is soon forgotten.
func (o Outcomes) Recent() evidence.Share {
	recent := o.present.Plus(o.previous)
	if o.Succeeded-o.lastFailure >= min(max(o.lastFailure-o.firstFailure, timing.Recovery), timing.Lately) {
		recent.Hits = 0
	}
	return recent
}
