package undo

import (
	"crypto/sha256"
	"math"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// timersLead is how many seconds the clock by which a timer runs is taken to be ahead of its commit's stamp, at most.
const timersLead = 2

// Pending has the timers and tasks of one state of a cell, by name. Running one is no write of a release's, and neither is its failure.
// So two states may differ in those whose time had come.
type Pending map[string]Work

// Work is a timer or a task.
type Work struct {
	// Due is in Unix milliseconds.
	Due int64
	// Begun says that it is a task, or a timer that has been tried. Sluice then chooses when it is due.
	Begun   bool
	Payload [sha256.Size]byte
}

// earliest is the first second at which a commit that has run it can be stamped.
func (w Work) earliest() int64 {
	if w.Begun {
		return math.MinInt64
	}
	return w.Due/1000 - timersLead
}

// Within ends a run before any more of the work that it found falls due. A timer that is gone after it has then either been due all along, or been cancelled.
func (run Suspect) Within(steps cellops.Steps, found Pending) Suspect {
	for _, w := range found {
		for w.earliest() > steps[run.first].At && steps[run.last].At >= w.earliest() {
			run.last--
		}
	}
	run.After = steps[run.last].After()
	return run
}

// LeavesPending reports whether a run has set no timer, started no task, and cancelled no timer before its time. It must be Within what it found.
func (run Suspect) LeavesPending(found, left Pending) bool {
	for name, w := range left {
		if _, had := found[name]; !had || found[name].Payload != w.Payload {
			return false
		}
	}
	for name, was := range found {
		is, stays := left[name]
		if hasRun := was.earliest() <= run.Before.At && (!stays || is.Begun); !hasRun && is != was {
			return false
		}
	}
	return true
}
