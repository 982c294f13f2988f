package observe

import (
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/rollcall"
)

// An answer to a roll call says only that a node's last report still holds. Any node for which that is in doubt is asked for a new one.

// faultCounts follows a node's rollcall.Answer.Faults. The leader has heard of some, and has asked for evidence that covers some.
type faultCounts struct {
	heard, asked, covered [evidence.Faults]uint64
}

// HeardSinceBarrier reports whether a node has reported, or answered a roll call, at a question from after ranges last moved.
func (o *Fleet) HeardSinceBarrier(n *Node) bool { return max(n.Said().Nonce, n.present) > o.Barrier }

// isCalm reports whether an answer gives no reason for a step to wait.
func isCalm(a rollcall.Answer) bool {
	return !a.Troubled && a.LogLag < timing.Lag && a.LeaseLag < timing.LeaseLag
}

// pastCanary reports whether a rollout is under way that has passed its canary. Only then is the roll called:
// the canary's gate and the balancer also read nodes' traffic, which only reports have.
func (o *Fleet) pastCanary() bool {
	rollout := &o.Record.Progress.Rollout
	// Safeguard: full reports until the canary has passed.
	if rollout.Passed == 0 {
		return false
	}
	return rollout.Release == o.Record.Newest().Number && !o.Done()
}

// onRoll reports whether a roll call is likely to say enough of a node.
func (o *Fleet) onRoll(n *Node) bool {
	if o.Confined || n.Host == "" || !n.Serving() || !n.Current() {
		return false
	}
	// The leader's own way to the node must work too, since orders take it.
	reached := o.Since(n.SilentSince) < timing.SlowAnswer && !n.Garbled
	return reached && isCalm(rollcall.AnswerOf(n.Report)) && n.Report.Rehearsal == nil && !o.owesFailures(n)
}

// owesEvidence reports whether a node has had a fault that the trial lacks, and would be asked for evidence.
func (o *Fleet) owesEvidence(n *Node) bool {
	return n.faults.heard != n.faults.covered && o.evidenceDue(n)
}

// owesFailures is owesEvidence for the new release's failures. The next step waits for those.
func (o *Fleet) owesFailures(n *Node) bool {
	return n.faults.heard[evidence.Failed] != n.faults.covered[evidence.Failed] && o.evidenceDue(n) && n.Release == o.Trial.New
}

// Calling returns the nonce of a roll call that is about to be sent.
func (o *Fleet) Calling() uint64 {
	o.nonce++
	return o.nonce
}

// Called takes in a node's answer to a roll call, or the zero Answer. It reports whether that was the last for which a plan waits.
func (o *Fleet) Called(n *Node, nonce uint64, a rollcall.Answer) (awaited bool) {
	// Safeguard: a roll call counts only for the step before it.
	if nonce <= o.Barrier {
		return false
	}
	if a.Nonce == nonce {
		n.faults.heard = a.Faults
	}
	if o.HeardSinceBarrier(n) {
		return false
	}
	present := o.confirms(n, nonce, a)
	if !present || o.owesEvidence(n) {
		o.news.Ask = append(o.news.Ask, n)
	}
	if !present {
		return false
	}
	n.present = nonce
	return o.heard(n)
}

// confirms reports whether an answer shows that a node's last report still holds.
func (o *Fleet) confirms(n *Node, nonce uint64, a rollcall.Answer) bool {
	// Safeguard: a missing node closes the gate.
	if a.Nonce != nonce {
		return false
	}
	// Safeguard: trouble in an answer closes the gate.
	if !isCalm(a) {
		return false
	}
	// Safeguard: an answer that differs from the last report closes the gate.
	if last := rollcall.AnswerOf(n.Report); a.RangesVersion != last.RangesVersion || a.Release != last.Release {
		return false
	}
	// Safeguard: new failures in an answer close the gate.
	return !o.owesFailures(n)
}

// heard notes that a node has been heard since the barrier, and reports whether it was the last.
func (o *Fleet) heard(n *Node) bool {
	awaited := o.unheard[n]
	delete(o.unheard, n)
	last := awaited && len(o.unheard) == 0
	o.allHeard = o.allHeard || last
	return last
}
