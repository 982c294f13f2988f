package observe

import (
	"slices"

	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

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
	newest, saved := o.Record.Newest(), &o.Record.Progress
	if o.Trial == nil || o.Trial.New != newest.Number {
		last := o.Trial
		if last != nil { // The trial that ends here may be the incumbent's.
			o.followIncumbent()
		}
		o.Trial, o.Checks, o.Rehearsed = o.newTrial(newest.Number, o.Predecessor()), Checks{}, map[string]*control.Rehearsal{}
		o.EarlierCrashes, o.trialJudged = 0, 0
		if saved.Rollout.Release == newest.Number {
			o.Trial.Pardons, o.EarlierCrashes = saved.Rollout.Pardons, saved.Rollout.Crashes
			// Safeguard: a baseline that outlasts its leader.
			o.Trial.Inherit(saved.Baseline)
			o.trialJudged = o.takeUp(o.Trial)
		} else if last != nil && last.Old != 0 && last.Old == o.Trial.Old && !o.keepsCells(last.Old) {
			// Safeguard: a baseline that outlasts a superseded release.
			o.Trial.Inherit(last.Baseline())
		}
	}
	o.followIncumbent()
	if pardons := o.Pardons(newest.Number); pardons != o.Trial.Pardons {
		o.Trial.Pardon(pardons)
		o.restartMinute()
		o.Checks, o.Rehearsed, o.EarlierCrashes = Checks{}, map[string]*control.Rehearsal{}, 0
	}
	// A rollback may fail on the cells that a restore has yet to reach, and a verdict would keep the rest from it.
	if o.Restoring && newest.SkipsStops() {
		o.Trial.Pardon(o.Trial.Pardons)
	}
	// So may any release that answers for the cells of an earlier one.
	if o.Restoring && o.Incumbent != nil && (newest.SkipsStops() || o.Incumbent.CountsChronic) {
		o.restartMinute()
	}
}

// keepsCells reports whether a release will still have a node with cells once the claimed step is over.
func (o *Fleet) keepsCells(release int) bool {
	return slices.ContainsFunc(o.Nodes, func(n *Node) bool {
		return n.Release == release && n.Serving() && !n.EmptiedBy(o.Record.Progress.Transfers())
	})
}

func (o *Fleet) newTrial(release, old int) *judge.Trial {
	t := judge.NewTrial(release, old)
	is, _ := o.Record.Release(release)
	if was, known := o.Record.Release(old); known {
		t.Squeezed, t.Lowered = is.Config.Limits.Squeezes(was.Config.Limits), is.Config.Limits.Lowered(was.Config.Limits)
	}
	return t
}

// restartMinute forgets what the incumbent has done so far, and gives it a whole minute.
func (o *Fleet) restartMinute() {
	if t := o.Incumbent; t != nil {
		t.Pardon(max(t.Pardons, o.Pardons(t.New)))
		o.minute, o.hearingsNoted = minute{began: o.Wall}, 0
	}
}

// followIncumbent keeps Incumbent up to date. A release that is compared with its predecessor goes on with the trial of its rollout.
func (o *Fleet) followIncumbent() {
	saved := &o.Record.Progress
	incumbent, baseline := saved.LastCompleted(), saved.Baseline
	fits := func(t *judge.Trial) bool { return t != nil && t.New == incumbent && t.Old == baseline.Release }
	switch {
	// A trial that is taken up again is not that of the release which the rollback leaves.
	case baseline == nil || baseline.Release >= incumbent || baseline.Resumed && saved.State(incumbent).Standing == fleet.Settled:
		o.Incumbent = nil
	case fits(o.Incumbent):
	case fits(o.Trial):
		o.Incumbent, o.minute = o.Trial, minute{o.trialJudged, o.Wall}
	default:
		t := o.newTrial(incumbent, baseline.Release)
		t.Pardons, t.CountsChronic = o.Pardons(incumbent), baseline.Release != saved.CompletedBefore(incumbent) && !baseline.Resumed
		t.Inherit(baseline)
		o.Incumbent, o.minute = t, minute{o.takeUp(t), o.Wall}
	}
}

// Reached reports whether the record says that the newest release has reached every cell.
func (o *Fleet) Reached() bool {
	return o.Done() || o.Record.Progress.Reached(o.Record.Newest().Number)
}

// Done reports whether the record says that the old nodes are gone too.
func (o *Fleet) Done() bool { return o.Record.RolloutEnded() }

// JudgedAfterwards reports whether the newest release is still judged once it has reached every cell.
// That takes a release to compare it with, and to go back to.
func (o *Fleet) JudgedAfterwards() bool { return o.Predecessor() != 0 && !o.Confined }

// Compared reports whether the newest release must prove itself against its predecessor. A rollback's program has served before.
func (o *Fleet) Compared() bool { return o.JudgedAfterwards() && !o.Record.Newest().SkipsStops() }

// OnTrial reports whether the newest release is being judged, or will be again if its verdict is lifted.
func (o *Fleet) OnTrial() bool { return !o.Reached() || o.Incumbent != nil }

// evidenceDue reports whether a node's next report is to have evidence. Only a node that has just got its cells is in a hurry.
func (o *Fleet) evidenceDue(n *Node) bool {
	t := o.Trial
	if !t.Concerns(n.Release) || !o.OnTrial() {
		return false
	}
	young := n.Release == t.New && o.Since(n.servingSince) < timing.Evidence
	return young || t.Known(n.Name) == 0 || o.Since(n.testified) >= timing.Testimony
}

// askEvidence adds to an order.
func (o *Fleet) askEvidence(n *Node, order *control.ReportOrder) {
	t := o.Trial
	if !t.Concerns(n.Release) || !o.OnTrial() {
		return
	}
	isNew, rolling := n.Release == t.New, !o.Reached() && !o.Record.Newest().SkipsStops()
	order.Inspect = isNew && rolling && t.Old != 0
	if o.evidenceDue(n) {
		n.faults.asked = n.faults.heard
		order.WithEvidence, order.KnownEvidence, order.Lowered = true, t.Known(n.Name), t.Lowered
		if o.Incumbent != nil && n.Release == o.Incumbent.New { // It must not answer for a limit that a later release has lowered.
			order.Lowered = o.Incumbent.Lowered
		}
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
		if o.Incumbent != nil && o.Incumbent != t && n.Release == o.Incumbent.New {
			o.Incumbent.Add(n.Name, n.Release, report, o.Now, o.Record.Spec.Rollout.Thresholds)
		}
		n.testified, n.faults.covered = o.Now, n.faults.asked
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
