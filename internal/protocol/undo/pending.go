package undo

import (
	"crypto/sha256"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// timersLead is how many seconds the clock by which a timer runs can be ahead of its commit's stamp.
const timersLead = int64(clock.Tolerance/time.Second) + 2

// Pending has the timers and tasks of one state of a cell, by name. Running one is no write of a release's, and neither is its failure.
type Pending map[string]Work

// Work is a timer or a task.
type Work struct {
	// Due is in Unix milliseconds.
	Due int64
	// Begun says that it is a task, or a timer that has been tried. Sluice then chooses when it is due.
	Begun bool
	// Payload stands for the rest of what the app has asked for: a timer's payload, or that a task is cancelled.
	Payload [sha256.Size]byte
}

// mayRunIn reports whether a step can have run the work.
func (w Work) mayRunIn(s cellops.Step) bool { return w.Begun || w.Due/1000-timersLead <= s.At }

// staysAs reports whether Sluice alone can have turned the work into what it is after a step.
func (w Work) staysAs(is Work, after cellops.Step) bool {
	return w == is || w.Payload == is.Payload && is.Begun && w.mayRunIn(after)
}

// ComparePending says whether a run has set a timer, started a task or cancelled either. It calls at for the work that a state within the run has.
func (run Suspect) ComparePending(steps cellops.Steps, found, left Pending, at func(cellops.Position) (Pending, error)) (cellops.Difference, error) {
	for name, is := range left {
		if was, had := found[name]; !had || !was.staysAs(is, steps[run.last]) {
			return cellops.Different, nil
		}
	}
	gone := Pending{}
	for name, was := range found {
		if _, stays := left[name]; !stays {
			gone[name] = was
		}
	}
	return endings(steps[run.first:run.last+1], gone, at)
}

// endings judges work that some steps found, and did not leave. It halves the steps until it has the one that ended each.
func endings(steps cellops.Steps, gone Pending, at func(cellops.Position) (Pending, error)) (cellops.Difference, error) {
	if len(gone) == 0 || !slices.ContainsFunc(steps, isReleases) {
		return cellops.Same, nil
	}
	if len(steps) == 1 {
		return ending(steps[0], gone), nil
	}
	half := len(steps) / 2
	between, err := at(steps[half].Before())
	if err != nil {
		return cellops.Different, err
	}
	early, late := Pending{}, Pending{}
	for name, was := range gone {
		switch is, stays := between[name]; {
		case !stays:
			early[name] = was
		case was.staysAs(is, steps[half-1]):
			late[name] = is
		default:
			return cellops.Different, nil
		}
	}
	first, err := endings(steps[:half], early, at)
	if first == cellops.Different {
		return first, err
	}
	second, err := endings(steps[half:], late, at)
	return max(first, second), err
}

// ending judges the work that one of the releases' steps has ended. Work that has run and work that was cancelled leave the same states,
// and a program of 0.6.0 does not say when it Cancels.
func ending(s cellops.Step, gone Pending) cellops.Difference {
	for _, was := range gone {
		if s.Cancels || !was.mayRunIn(s) {
			return cellops.Different
		}
	}
	if s.Maker == cellops.ByMigration { // Only upkeep that joined its step can have ended any.
		return cellops.Same
	}
	return cellops.Unsure
}
