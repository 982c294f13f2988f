package rollout

import (
	"fmt"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// judgeIncumbent returns a fleet's progress with any verdict on the release that is on trial, or with the end of its minute.
// That is the last release to have reached every cell, whether or not a newer one is on its way.
func judgeIncumbent(f *diagnose.Fleet) fleet.Progress {
	p, until := f.Record.Progress, f.JudgedUntil()
	switch {
	case !f.Surveyed:
		return p
	case f.Incumbent == nil && p.State(p.LastCompleted()).Standing == fleet.OnTrial:
		p.Baseline = &fleet.Baseline{Release: p.CompletedBefore(p.LastCompleted()), Lost: true}
		return p
	case until.IsZero():
		return p
	}
	c, limits := incumbentCase(f), f.Record.Spec.Rollout.Thresholds
	finding := judge.Judge(c, limits)
	verdict, undecided := finding.Verdict(), c.Undecided()
	// The old release may have had the same fault. So that is no verdict, but the release does not pass while it lasts.
	// Safeguard: no verdict on errors without a baseline.
	if c.Trial.BaselineLost() {
		c.Trial = nil
		// Safeguard: a trial without a baseline outlasts its faults.
		verdict, undecided = judge.Judge(c, limits).Verdict(), finding.Outcome == judge.Bad
	}
	// Without the old release alongside, a verdict takes up to 24 s. So a fault that begins late in the minute gets the time for one.
	if finding.Outcome >= judge.Doubtful {
		until = f.JudgedFor(2 * timing.Aftercare)
	}
	// A rollback takes the incumbent's nodes from it, so nothing is learnt until it has every cell.
	rollingBack := f.Newest.SkipsStops() && !f.Reached()
	if verdict == "" && !undecided && !f.Wall.Before(until) && !rollingBack {
		return p.EndTrial()
	} else if verdict == "" {
		return p
	}
	if t := f.Incumbent; t.Old != p.CompletedBefore(t.New) {
		verdict += fmt.Sprintf("; that is against release %d, since release %d was still being judged", t.Old, p.CompletedBefore(t.New))
	}
	cure := 0
	if f.Trial.Old == f.Incumbent.New && f.Trial.Cures(limits) {
		cure = f.Trial.New
	}
	return f.Record.FailIncumbent(p, verdict, cure)
}

// incumbentCase gathers the evidence on the release that is on trial.
func incumbentCase(f *diagnose.Fleet) judge.Case {
	t, p := f.Incumbent, &f.Record.Progress
	c := judge.Case{Ready: true, Charges: f.Charges.Releases[t.New], OldCharges: f.Charges.Releases[p.CompletedBefore(t.New)], StoreAway: storeAway(f)}
	if t.New == f.Newest.Number {
		c = caseOf(f)
	}
	// A rollback to a release that was still on trial takes up that trial in full.
	c.Trial, c.Rollback = t, c.Rollback && !p.Baseline.Precedes(f.Newest)
	return c
}
