package health

import (
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/timing"
)

// fresh reports whether a node's report was asked for, or confirmed at a roll call, after the last step ended, and still holds.
func fresh(f *diagnose.Fleet, n *diagnose.Node) bool {
	// Safeguard: evidence that is newer than the last move.
	return n.Answers && f.HeardSinceBarrier(n.Node) && f.Since(n.Asked) < timing.Evidence
}

// staleness says why a node's report is not fresh, if it is not.
func staleness(f *diagnose.Fleet, n *diagnose.Node) wait.Reason {
	switch {
	case fresh(f, n):
		return nil
	case n.Garbled:
		return garbled{n.Name}
	case n.Report == nil:
		return neverReported{n.Name}
	case n.Answers && !f.HeardSinceBarrier(n.Node):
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
