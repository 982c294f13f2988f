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
	case f.Incumbent == nil && p.State(p.LastCompleted()).Standing == fleet.OnTrial: // Its baseline is lost.
		return p.EndTrial()
	case until.IsZero():
		return p
	}
	finding := judge.Judge(incumbentCase(f), f.Record.Spec.Rollout.Thresholds)
	// Without the old release alongside, a verdict takes up to 24 s. So a fault that begins late in the minute gets the time for one.
	if finding.Outcome >= judge.Doubtful {
		until = f.JudgedFor(2 * timing.Aftercare)
	}
	// A rollback takes the incumbent's nodes from it, so nothing is learnt until it has every cell.
	rollingBack := f.Newest.SkipsStops() && !f.Reached()
	verdict := finding.Verdict()
	if verdict == "" && !f.Wall.Before(until) && !rollingBack {
		return p.EndTrial()
	} else if verdict == "" {
		return p
	}
	if t := f.Incumbent; t.Old != p.CompletedBefore(t.New) {
		verdict += fmt.Sprintf("; that is against release %d, since release %d was still being judged", t.Old, p.CompletedBefore(t.New))
	}
	return f.Record.FailIncumbent(p, verdict)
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
