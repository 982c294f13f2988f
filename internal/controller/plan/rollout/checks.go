package rollout

import (
	"cmp"
	"slices"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/monitor"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Checks is the state of rollout.checks at a stop.
type Checks struct {
	// Waiting closes checks_pass.
	Waiting wait.Reason
	// Actions has those asked that are due.
	Actions []action.Action
}

// Silent reports whether a check's monitor fails, or has no data.
func (c Checks) Silent() bool {
	_, silent := c.Waiting.(checkSilent)
	return silent
}

// checksOf has each check asked at its interval. Only answers from after the last step count. Leaving says that the
// release has nothing else to wait for at its stop. It then needs fresh answers, however long the intervals are.
func checksOf(f *diagnose.Fleet, leaving bool) Checks {
	checks := f.Record.Spec.Rollout.Checks
	if f.Confined {
		return Checks{}
	}
	var silent, failed, awaited wait.Reason
	for _, c := range checks {
		if known := f.Check(c); known.Last.Outcome == monitor.Unknown {
			silent = cmp.Or[wait.Reason](silent, checkSilent{known.Last.Text})
		} else if known.Doubt.Failed > 0 {
			failed = cmp.Or[wait.Reason](failed, checkFailed{known.Doubt.Failure})
		}
	}
	leaving = leaving && silent == nil && failed == nil
	var due []fleet.Check
	for _, c := range checks {
		known := f.Check(c)
		outdated := known.Asked < f.Settled || known.Asked == 0
		if outdated || leaving && f.Since(known.Answered) >= timing.Evidence {
			awaited = checksAwaited{}
		}
		if isDue(f, c, known, outdated, leaving) && !known.Awaited && f.Moving == 0 && !slices.Contains(due, c) {
			due = append(due, c)
		}
	}
	result := Checks{Waiting: cmp.Or(silent, failed, awaited)}
	if len(due) > 0 {
		result.Actions = []action.Action{{Kind: action.Check, Checks: due}}
	}
	return result
}

func isDue(f *diagnose.Fleet, c fleet.Check, known observe.Check, outdated, leaving bool) bool {
	every := c.Every()
	switch {
	// Neither a step nor a new leader brings a verdict sooner.
	case known.Doubt.Failed > 0 && f.Wall.Sub(known.Doubt.Counted) < every:
		return false
	case known.Last.Outcome == monitor.Unknown:
		every = min(every, timing.CheckPatience)
	case leaving:
		every = min(every, timing.Recheck)
	}
	return outdated || f.Since(known.Answered) >= every
}

// checkDoubts is what the record is to keep of the checks.
func checkDoubts(f *diagnose.Fleet) (doubts []fleet.CheckDoubt) {
	for _, c := range f.Record.Spec.Rollout.Checks {
		if doubt := f.Check(c).Doubt; doubt.Failed > 0 {
			doubts = append(doubts, doubt)
		}
	}
	return doubts
}

// unmonitored reports whether a check's last answer said nothing of the release.
func unmonitored(f *diagnose.Fleet) bool {
	return slices.ContainsFunc(f.Record.Spec.Rollout.Checks, func(c fleet.Check) bool { return f.Check(c).Last.Outcome == monitor.Unknown })
}
