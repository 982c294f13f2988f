package observe

import (
	"cmp"
	"time"

	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
)

// Checks is what rollout.checks have said in the present trial.
type Checks struct {
	// The last whole round was asked at Asked, and had ended at Answered. Silence describes a URL that gave no answer in it.
	Asked, Answered time.Duration
	Silence         string
	// Failure describes the first answer that was no success.
	Failure string
	// Awaited counts the URLs still to answer in the round that was begun at asking.
	Awaited int
	asking  time.Duration
	silence string
}

// Checking notes that some URLs are about to be asked.
func (o *Fleet) Checking(urls int) {
	o.Checks.Awaited, o.Checks.asking, o.Checks.silence = urls, o.Now, ""
}

// Checked takes in what became of one of them, unless it was asked in an earlier trial.
func (o *Fleet) Checked(asked time.Duration, failure, silence string) {
	c := &o.Checks
	if asked != c.asking {
		return
	}
	c.Failure, c.silence = cmp.Or(c.Failure, failure), max(c.silence, silence)
	if c.Awaited--; c.Awaited == 0 {
		c.Asked, c.Answered, c.Silence = asked, o.Now, c.silence
	}
}

// Predecessor is the last release before the newest that reached every cell, or zero.
func (o *Fleet) Predecessor() int { return o.Record.Progress.CompletedBefore(o.Record.Newest().Number) }

// Pardons counts the verdicts on a release that an operator has overruled.
func (o *Fleet) Pardons(release int) int {
	if rollout := &o.Record.Progress.Rollout; rollout.Release == release {
		return rollout.Pardons
	}
	return 0
}

// followTrial starts afresh for each release, and at each pardon. A new leader takes up what the last one saved.
func (o *Fleet) followTrial() {
	newest, saved := o.Record.Newest().Number, &o.Record.Progress
	o.followProbation()
	if o.Trial == nil || o.Trial.New != newest {
		o.Trial, o.Checks, o.Rehearsed = judge.NewTrial(newest, o.Predecessor()), Checks{}, map[string]*control.Rehearsal{}
		o.EarlierCrashes = 0
		if saved.Rollout.Release == newest {
			o.Trial.Pardons, o.EarlierCrashes = saved.Rollout.Pardons, saved.Rollout.Crashes
			// Safeguard: a baseline that outlasts its leader.
			o.Trial.Inherit(saved.Baseline)
		}
	}
	if pardons := o.Pardons(newest); pardons != o.Trial.Pardons {
		o.Trial.Pardon(pardons)
		o.restartProbation()
		o.Checks, o.Rehearsed, o.EarlierCrashes = Checks{}, map[string]*control.Rehearsal{}, 0
	}
	// A rollback may fail on the cells that a restore has yet to reach, and a verdict would keep the rest from it.
	if o.Restoring && o.Record.Newest().SkipsStops() {
		o.Trial.Pardon(o.Trial.Pardons)
		o.restartProbation()
	}
	// So may the cure of a program that looked bad.
	if o.Restoring && o.Probation != nil && o.Record.Probation().Follows != 0 {
		o.restartProbation()
	}
}

// restartProbation forgets what the incumbent has done so far, and gives it a whole minute.
func (o *Fleet) restartProbation() {
	if o.Probation != nil {
		o.Probation.Pardon(o.Probation.Pardons)
		o.restartedAt = o.Wall
	}
}

// followProbation keeps a trial of the incumbent. The first goes on with its own, unless an earlier leader had that.
func (o *Fleet) followProbation() {
	p, incumbent := o.Record.Probation(), o.Record.Progress.LastCompleted()
	fits := func(t *judge.Trial) bool { return t != nil && t.New == incumbent && t.Old == p.Against }
	switch {
	case !p.Open():
		o.Probation = nil
		return
	case fits(o.Probation):
	case fits(o.Trial):
		o.Probation = o.Trial
	default:
		o.Probation = judge.NewTrial(incumbent, p.Against)
		o.Probation.Inherit(p.Baseline)
	}
	o.Probation.CountsChronic = p.Follows != 0 || 0 < p.Doubted && p.Doubted < incumbent
}

// Done reports whether the record says that the newest release has reached every cell.
func (o *Fleet) Done() bool {
	rollout := &o.Record.Progress.Rollout
	return rollout.Release == o.Record.Newest().Number && !rollout.Ended.IsZero()
}

// JudgedAfterwards reports whether the newest release is still judged once it has reached every cell.
// That takes a release to compare it with, and to go back to.
func (o *Fleet) JudgedAfterwards() bool { return o.Predecessor() != 0 && !o.Confined }

// Compared reports whether the newest release must prove itself against its predecessor. A rollback's program has served before.
func (o *Fleet) Compared() bool { return o.JudgedAfterwards() && !o.Record.Newest().SkipsStops() }

// JudgedUntil returns when a release that has reached every cell stops being judged. It is zero before then, and unless
// it is JudgedAfterwards. A leader that takes over before that time starts it again, since a verdict needs a fault that it has seen last.
func (o *Fleet) JudgedUntil() time.Time {
	if !o.Done() || !o.JudgedAfterwards() {
		return time.Time{}
	}
	// A controller of protocol 3 saves no baseline. Without one, the release would be blamed for all that its predecessor failed too.
	// Safeguard: no judging afterwards without a baseline.
	if o.Trial.BaselineLost() {
		return time.Time{}
	}
	return o.aftercareEnd(o.Record.Progress.Rollout.Ended, o.Record.Progress.Baseline != nil)
}

// OnProbation reports whether a fleet.Probation is still judged. An incumbent that is bad leaves that to the next.
func (o *Fleet) OnProbation() bool {
	if o.Probation == nil {
		return false
	}
	incumbent, _ := o.Record.Release(o.Probation.New)
	return o.Record.Verdict(incumbent) != "" || o.Wall.Before(o.aftercareEnd(o.Record.Probation().Ended, true))
}

// aftercareEnd is given when a rollout ended, and whether the record says that its judging has yet to.
func (o *Fleet) aftercareEnd(ended time.Time, unfinished bool) time.Time {
	if o.restartedAt.After(ended) {
		ended = o.restartedAt
	}
	// Safeguard: a whole minute of judging under the next leader.
	if unfinished && o.surveyedAt.After(ended) {
		return o.surveyedAt.Add(timing.Aftercare)
	}
	return ended.Add(timing.Aftercare)
}

// OnTrial reports whether the newest release is being judged.
func (o *Fleet) OnTrial() bool { return !o.Done() || o.Wall.Before(o.JudgedUntil()) }

// askEvidence adds to an order. Every node reports after every step, but only one that has just got its cells is in a hurry.
func (o *Fleet) askEvidence(n *Node, order *control.ReportOrder) {
	t := o.Trial
	if !t.Concerns(n.Release) || !o.OnTrial() {
		return
	}
	isNew, rolling := n.Release == t.New, o.Record.Progress.Rollout.Ended.IsZero() && !o.Record.Newest().SkipsStops()
	order.Inspect = isNew && rolling && t.Old != 0
	young := isNew && o.Since(n.servingSince) < timing.Evidence
	if known := t.Known(n.Name); young || known == 0 || o.Since(n.testified) >= timing.Testimony {
		order.WithEvidence, order.KnownEvidence = true, known
	}
}

// takeEvidence adds a report's evidence and findings to the trial, unless they were meant for an earlier one.
func (o *Fleet) takeEvidence(n *Node, order control.ReportOrder, report *control.Report) {
	if found := o.Findings(report, o.Record.Newest().Number); found != nil {
		o.Rehearsed[n.Name] = found
	}
	t, given := o.Trial, order.WithEvidence && report.Evidence != nil
	if given && t.Concerns(n.Release) && order.KnownEvidence == t.Known(n.Name) {
		report.Evidence.Clean(o.Mask)
		// Safeguard: not judging a rollback by the nodes that stay.
		t.Add(n.Name, o.side(n), report, o.Now, o.Record.Spec.Rollout.Thresholds)
		if o.Probation != nil && n.Release == o.Probation.New {
			o.Probation.Add(n.Name, n.Release, report, o.Now, o.Record.Spec.Rollout.Thresholds)
		}
		n.testified = o.Now
	}
}

// Findings returns what a report says of a release's rehearsal in its present round, or nil.
func (o *Fleet) Findings(report *control.Report, release int) *control.Rehearsal {
	var round int
	if rollout := &o.Record.Progress.Rollout; rollout.Release == release {
		round = rollout.Round()
	}
	if found := report.Rehearsal; found != nil && found.Release == release && found.Round == round {
		return found
	}
	return nil
}
