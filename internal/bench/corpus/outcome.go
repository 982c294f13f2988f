package corpus

import (
	"time"

	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/corpus/catalog"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Ending is what became of a deploy.
type Ending string

// The endings.
const (
	// Refused means that no release was made.
	Refused Ending = "refused"
	// Stopped means that the release was judged bad before it had reached every cell, and Late that it was afterwards.
	Stopped Ending = "stopped"
	Late    Ending = "late"
	Passed  Ending = "passed"
	// Held means that the release differs from the old one, and waits for a person.
	Held Ending = "held"
	// Untested means that it waits only because some route could not be compared, as a sound release would.
	Untested Ending = "untested"
	// Undecided means that the rollout had neither ended nor been judged in time.
	Undecided Ending = "undecided"
)

// canaryShare is the most cells that a release of kind Work should reach.
const canaryShare = 0.02

// Outcome is what one trial measured. Lengths of time are nanoseconds in JSON.
type Outcome struct {
	Release catalog.Release `json:"release"`
	Seed    uint64          `json:"seed"`
	Ending  Ending          `json:"ending"`
	// State is set for a deploy of the harmless step.
	State State `json:"state,omitempty"`
	// Verdict is what Sluice said, if the release did not pass.
	Verdict  string `json:"verdict,omitempty"`
	Unproven bool   `json:"unproven,omitempty"`
	// Comparison is set if the release was compared with the old one.
	Comparison *fleet.Comparison `json:"comparison,omitempty"`
	// Took is the time from the deploy to its ending.
	Took time.Duration `json:"took"`
	// Moved is the share of cells on the release by the status, and Seen the share that answered with its number.
	Moved float64 `json:"moved"`
	Seen  float64 `json:"seen"`
	// Tally covers the time from the deploy to the end of the rollback.
	Tally
	// LockedOut counts the cells that could not be read before the rollback, a new one included.
	LockedOut int `json:"lockedOut"`
	// Rollback is zero if there was none.
	Rollback time.Duration `json:"rollback"`
	// Damaged counts the cells that in the end could not be read, did not have their tasks as they were written, or still failed some route.
	Damaged int `json:"damaged"`
	// Misses has the reasons why the figures do not count.
	Misses []string `json:"misses,omitempty"`
	// Promises has those that Sluice broke.
	Promises check.Verdict `json:"promises,omitzero"`
}

// Caught reports whether the gate kept the release from some cells.
func (o Outcome) Caught() bool { return o.Ending == Refused || o.Ending == Stopped || o.Ending == Held }

// Met reports whether the gate did what it should against a release of this kind.
func (o Outcome) Met() bool {
	switch o.Release.Kind {
	case catalog.Healthy:
		return o.Ending == Passed
	case catalog.Intended:
		return o.Ending == Passed || o.Ending == Held
	case catalog.Reads:
		return o.Caught() && o.Failed == Failures{}
	case catalog.Migration:
		return o.Caught() && o.Failed == Failures{} && o.LockedOut+o.Damaged == 0
	case catalog.Work:
		// The status leaves out a node that has crashed, and the cells in 2% of the key space may be somewhat more.
		return o.Caught() && o.Moved <= canaryShare && o.Seen <= 2*canaryShare
	default:
		return o.Caught()
	}
}

// addJobs counts the jobs, due since some time, that were not done at their first attempt. A timer that
// fails runs again after a second. A task is allowed a second attempt, since a move cuts one off.
func (f *Failures) addJobs(jobs []catalog.Job, since time.Time) {
	for _, job := range jobs {
		late := time.Duration(job.Done-job.Due) * time.Millisecond
		switch {
		case job.Due < since.UnixMilli():
		case job.Kind == catalog.Reminder && (job.Done == 0 || late >= time.Second):
			f.Timers++
		case job.Kind == catalog.Mail && (job.Done == 0 || late >= jobsSettle):
			f.Tasks++
		}
	}
}
