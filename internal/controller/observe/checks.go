package observe

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/monitor"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Checks is what each of rollout.checks has said in the present trial.
type Checks map[fleet.Check]*Check

// Check is what one has said.
type Check struct {
	// The Last answer was asked for at Asked, and came at Answered.
	Last            monitor.Answer
	Asked, Answered time.Duration
	Awaited         bool
	// Doubt is zero unless it has failed lately.
	Doubt fleet.CheckDoubt
}

// Check returns what is known of a check. Until this leader has asked it, that is what the last one saved.
func (o *Fleet) Check(c fleet.Check) Check {
	if known := o.Checks[c]; known != nil {
		return *known
	}
	if saved := &o.Record.Progress.Rollout; len(saved.Doubts) > 0 && saved.Release == o.Record.Newest().Number {
		key := c.Key()
		if i := slices.IndexFunc(saved.Doubts, func(d fleet.CheckDoubt) bool { return d.Key == key && d.Pardons == saved.Pardons }); i >= 0 {
			return Check{Doubt: saved.Doubts[i]}
		}
	}
	return Check{}
}

// Checking notes that a check is about to be asked, and returns what takes in its answer. One that comes in a later trial counts for nothing.
func (o *Fleet) Checking(c fleet.Check) (answered func(monitor.Answer)) {
	known, asked, pardons := new(o.Check(c)), o.Now, o.Pardons(o.Record.Newest().Number)
	known.Awaited, o.Checks[c] = true, known
	return func(a monitor.Answer) {
		known.Last, known.Asked, known.Answered, known.Awaited = a, asked, o.Now, false
		switch d := &known.Doubt; {
		case d.Failed >= c.Rounds(): // The verdict may not have been saved yet.
		case a.Outcome == monitor.Failed:
			*d = fleet.CheckDoubt{Key: c.Key(), Pardons: pardons, Failure: a.Text, Failed: d.Failed + 1, Counted: o.Wall}
		case a.Outcome == monitor.Unknown:
			d.Passed = 0
		case d.Failed > 0 && d.Passed+1 < c.Rounds():
			d.Passed, d.Counted = d.Passed+1, o.Wall
		default:
			*d = fleet.CheckDoubt{}
		}
	}
}

// FailedCheck describes a check that has failed often enough for a verdict, if one has.
func (o *Fleet) FailedCheck() string {
	for _, c := range o.Record.Spec.Rollout.Checks {
		if doubt := o.Check(c).Doubt; doubt.Failed >= c.Rounds() {
			return doubt.Failure
		}
	}
	return ""
}

// CheckStatuses describes the checks of a rollout that has not reached every cell.
func (o *Fleet) CheckStatuses() (all []fleet.CheckStatus) {
	if o.Reached() {
		return nil
	}
	for _, c := range o.Record.Spec.Rollout.Checks {
		known := o.Check(c)
		s := fleet.CheckStatus{
			Name: o.Mask(c.For(o.Record.Newest().Number, o.Predecessor()).Label()), State: fleet.CheckPassing,
			Detail: known.Last.Text, Failed: known.Doubt.Failed, Failures: c.Rounds(),
		}
		switch {
		case known.Last.Outcome == monitor.Unknown:
			s.State = fleet.CheckUnknown
		case s.Failed > 0:
			s.State, s.Detail = fleet.CheckFailing, known.Doubt.Failure
		case known.Last.Outcome == monitor.Unasked:
			s.State = fleet.CheckUnasked
		}
		all = append(all, s)
	}
	return all
}
