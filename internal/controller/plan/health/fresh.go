package health

import (
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/rolling"
	"sluice.dev/sluice/internal/controller/timing"
)

// fresh reports whether a node's report was asked for after the last step ended, and still holds.
func fresh(f *diagnose.Fleet, n *diagnose.Node) bool {
	// Safeguard: evidence that is newer than the last move.
	return n.Answers && n.Report.Nonce > f.Barrier && f.Since(n.Asked) < timing.Evidence
}

// sinceLastStep is the usual rule. It says why a node's report is not fresh, if it is not.
func sinceLastStep(f *diagnose.Fleet, n *diagnose.Node) wait.Reason {
	switch {
	case fresh(f, n):
		return nil
	case n.Garbled:
		return garbled{n.Name}
	case n.Report == nil:
		return neverReported{n.Name}
	case n.Answers && n.Report.Nonce <= f.Barrier:
		return beforeLastStep{n.Name}
	}
	return oldReport{n.Name, f.Since(n.Asked)}
}

// Heard reports whether the report of a step's target says enough. A node that holds nothing, and is not about to, was no part of the last step.
func Heard(f *diagnose.Fleet, target *diagnose.Node) bool {
	recent := target.Answers && f.Since(target.Asked) < timing.Evidence
	return fresh(f, target) || target.Idle() && recent
}

// askIfResting asks for a node's report, unless a question is on its way to it or its answer would be outdated at once.
func (r *Report) askIfResting(f *diagnose.Fleet, n *diagnose.Node) {
	if f.Moving == 0 && n.SilentSince == 0 {
		r.Ask = append(r.Ask, n.Name)
	}
}

// ForStep returns the Report by which a step is judged, given that of Check and the Memo that went into it. It differs only if
// package rolling allows the step, and no node's report is bad. Then a report is also fresh if it has no flaw by that package's rule.
func (r Report) ForStep(f *diagnose.Fleet, step rolling.Step, last Memo) Report {
	// Safeguard: rolling evidence only past the canary and between stops.
	if r.Good() || !step.Allowed() || f.Moving > 0 {
		return r
	}
	for _, n := range f.Nodes {
		if n.Gone() && !n.Holds() {
			continue
		}
		// The function check does not look at a node that holds nothing, or at one of a broken release. This rule has no such exceptions.
		flaw, unchecked := f.RollingFlaw(n.Node), !n.Holds() || f.Broken(n.Release)
		if n.Gone() || flaw == rolling.Bad || flaw != rolling.None && unchecked {
			return r
		}
	}
	return check(f, last, whileRolling)
}

// whileRolling says why a node's report is not enough as rolling evidence, if it is not.
func whileRolling(f *diagnose.Fleet, n *diagnose.Node) wait.Reason {
	switch f.RollingFlaw(n.Node) {
	case rolling.None:
		return nil
	case rolling.BeforeExit:
		return beforeExit{n.Name}
	case rolling.TooOld:
		return oldReport{n.Name, f.Since(n.Asked)}
	}
	return beforeLastStep{n.Name}
}
