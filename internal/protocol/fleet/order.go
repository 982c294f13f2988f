package fleet

import (
	"cmp"
	"slices"
	"strings"
)

// Seen is where a fleet stood when somebody looked at it.
type Seen struct {
	ID      string `json:"id,omitempty"`
	Release int    `json:"release,omitempty"`
	// Stage is the percent of the stage at which the rollout stood, or to which it was going.
	Stage int `json:"stage,omitempty"`
	// Group is in place of Stage, for a group's stage.
	Group string `json:"group,omitempty"`
	// Verdicts counts the times that the release had been judged bad.
	Verdicts int `json:"verdicts,omitempty"`
	// Differences counts those that the release's comparison had shown.
	Differences int `json:"differences,omitempty"`
}

// Seen is where the fleet stands now.
func (f Fleet) Seen() Seen {
	seen := Seen{ID: f.ID, Release: f.Newest().Number}
	rollout, stages := f.Progress.Rollout, f.Stages()
	if rollout.Release != seen.Release {
		return seen
	}
	if rollout.Ended.IsZero() && 0 < rollout.Passed && rollout.Passed <= len(stages) {
		seen.Stage = stages[rollout.Passed-1].Percent
	}
	if stage, pending := f.NextGroupStage(rollout); pending {
		seen.Group = stage.Group
	}
	if seen.Verdicts = rollout.Pardons; f.Progress.Verdict(seen.Release) != "" {
		seen.Verdicts++
	}
	if rollout.Comparison != nil {
		seen.Differences = len(rollout.Comparison.Differences)
	}
	return seen
}

// Order is what an operator saw before asking for a change. Its methods make the
// change only if that still holds, so that nobody acts on what they have not seen.
type Order struct {
	Seen Seen `json:"seen"`
	// Force overrules a verdict, lets a new release's migrations disagree with those applied, and spares a rollback its trial.
	Force bool `json:"force,omitempty"`
	// Secrets has a rollback take the secrets back too.
	Secrets bool `json:"secrets,omitempty"`
	// Join makes no release if one just like it is being rolled out.
	Join bool `json:"join,omitempty"`
	// Accept accepts beforehand some differences of the release that the order makes.
	Accept Routes `json:"accept,omitempty"`
	// AcceptPaths does so for single paths.
	AcceptPaths Paths `json:"acceptPaths,omitempty"`
	// Reported does so for the rows of a Report. The controller looks those up, and no client can send them.
	Reported []Acceptance `json:"-"`
	// ByAdmin is as in RollbackWish. No client can send it.
	ByAdmin bool `json:"-"`
	// On and Urgent are for a change of settings. The latter is as in Options.
	On     On   `json:"on,omitempty"`
	Urgent bool `json:"urgent,omitempty"`
}

// CheckFleet refuses an order that was meant for an earlier fleet of the same name.
func (o Order) CheckFleet(f Fleet) error {
	if o.Seen.ID != "" && o.Seen.ID != f.ID {
		return conflict("the order was for the fleet with id %q, which no longer has this name; nothing was changed", o.Seen.ID)
	}
	return nil
}

func (o Order) checkRelease(f Fleet) error {
	if o.Seen.ID == "" {
		return invalid(`the order must say what its sender saw: copy "seen" from the fleet's status`)
	}
	if err := o.CheckFleet(f); err != nil {
		return err
	}
	if newest := f.Newest(); o.Seen.Release != newest.Number {
		return conflict("the order was for release %d, and %s is at release %d (%s); nothing was changed", o.Seen.Release, f.Name, newest.Number, newest.Cause)
	}
	return nil
}

// Pause stops the rollout, and holds later ones, until Resume or ApplyRollback ends it.
func (o Order) Pause(f Fleet) (Fleet, error) {
	if err := o.checkRelease(f); err != nil {
		return f, err
	}
	f.Paused, f.PausedAt = true, f.Newest().Number
	return f, nil
}

// Resume ends a pause. Force overrules only the verdict that was seen.
func (o Order) Resume(f Fleet) (Fleet, error) {
	if err := o.checkRelease(f); err != nil {
		return f, err
	}
	return f.Resume(o.Force && o.Seen.Verdicts == f.Seen().Verdicts)
}

// Promote lets the release leave the stage that was seen, and no other. If it has left already, nothing changes.
func (o Order) Promote(f Fleet) (Fleet, error) {
	if err := o.checkRelease(f); err != nil {
		return f, err
	}
	rollout := f.Progress.Rollout
	if verdict := f.Verdict(f.Newest()); verdict != "" {
		return f, conflict("release %d was judged bad (%s)", rollout.Release, verdict)
	}
	if o.Seen.Group != "" {
		return f.promoteGroup(o.Seen.Group)
	}
	for i, stage := range f.Stages() {
		switch stop := i + 1; {
		case stage.Percent != o.Seen.Stage || !stage.Manual:
		case rollout.Release != o.Seen.Release || rollout.Passed < stop:
			return f, conflict("release %d has not come to the stage at %d%%", o.Seen.Release, stage.Percent)
		default:
			f.Promoted = max(f.Promoted, stop+1)
			return f, nil
		}
	}
	return f, conflict("%s has no manual stage at %d%%", f.Name, o.Seen.Stage)
}

// PlanRollback is Fleet.PlanRollback. If somebody else has just done the same, that is no conflict.
func (o Order) PlanRollback(f Fleet, to int) (RollbackPlan, error) {
	plan, err := f.PlanRollback(RollbackWish{To: to, Secrets: o.Secrets, ByAdmin: o.ByAdmin})
	check := o.checkRelease
	if plan.Unchanged && f.Newest().RollbackTo != 0 {
		check = o.CheckFleet
	}
	if stale := check(f); stale != nil {
		return RollbackPlan{}, stale
	}
	return plan, err
}

// Release makes a change that may add a release: a deploy, or one of settings, secrets or the fleet file. The
// order need name neither a fleet nor a release. What stands judged bad is released again only by force.
func (o Order) Release(f Fleet, change func(Fleet) (Fleet, error)) (next Fleet, err error) {
	if err = o.CheckFleet(f); o.Seen.Release != 0 {
		err = o.checkRelease(f)
	}
	if err = cmp.Or(err, o.Accept.Check(), o.AcceptPaths.Check()); err == nil {
		next, err = change(f)
	}
	if err != nil {
		return f, err
	}
	made := next.Newest()
	bad, stands := f.condemnation(made.Digest, made.Config)
	switch {
	case !stands || o.Force || made.Number == f.Newest().Number:
		return o.Mark(f, next), nil
	case len(bad.suspects) > 0:
		return f, conflict("release %d was judged bad (%s) after a change to %s, which this keeps: mend that, roll back first, or add --force",
			bad.Number, f.Verdict(bad.Release), strings.Join(bad.suspects, ", "))
	}
	return f, conflict("this would release again the program of release %d, which was judged bad (%s): roll back or deploy a fix first, or add --force if this mends it",
		bad.Number, f.Verdict(bad.Release))
}

// Mark returns next, in which the release that the order has added to f, if any, has the order's force and acceptances. If the order
// joins the rollout that is under way, it takes that release back out, so that the rollout keeps its progress.
func (o Order) Mark(f, next Fleet) Fleet {
	switch {
	case next.Newest().Number == f.Newest().Number:
	case o.joins(f, next.Newest()):
		next.Releases, next.Promoted, next.Progress, next.Accepted, next.Interrupted = f.Releases, f.Promoted, f.Progress, f.Accepted, f.Interrupted
	default:
		next.Releases = slices.Clone(next.Releases)
		made := &next.Releases[len(next.Releases)-1]
		made.Forced = made.Forced || o.Force
		made.Accept, made.AcceptPaths = made.Accept.with(o.Accept), made.AcceptPaths.with(o.AcceptPaths)
		next.Accepted = withRows(next.Accepted, o.Reported)
	}
	return next
}

// joins reports whether the rollout that is under way will do all that the order's release would.
func (o Order) joins(f Fleet, made Release) bool {
	newest := f.Newest()
	underWay := !f.Progress.Reached(newest.Number) && f.Verdict(newest) == "" && newest.RollbackTo == 0
	alike := newest.runs(made.Digest, made.Config) && newest.Options == made.Options && (newest.Forced || !o.Force) && (newest.Resets || !made.Resets)
	acceptsMore := len(newest.Accept.with(o.Accept)) > len(newest.Accept) || len(newest.AcceptPaths.with(o.AcceptPaths)) > len(newest.AcceptPaths)
	reportsMore := slices.ContainsFunc(o.Reported, func(a Acceptance) bool { return !slices.Contains(f.Accepted, a) })
	return o.Join && underWay && alike && !acceptsMore && !reportsMore
}
