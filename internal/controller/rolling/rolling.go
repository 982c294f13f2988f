// Package rolling has the rule by which a rollout's step may begin before every node has reported since the last.
//
// The usual rule asks for a report from every node that is newer than the last step. The slowest node then sets the pace
// of every step. So a step may also begin if it passes Step.Allowed, and every node's last report passes Report.Flaw.
// The price is that a few steps may follow a silent failure. journal/rolling-evidence.md has the numbers.
package rolling

import "time"

// MaxAge bounds how long a silent failure goes unnoticed.
const MaxAge = 250 * time.Millisecond

// MaxMoves is how many nodes may move on the strength of one report. A fleet of under 20 nodes gets none, and so keeps the usual rule.
func MaxMoves(nodes int) int { return nodes / 20 }

// Step describes the step that is to begin.
type Step struct {
	// OfRollout is false for a drain, a shrink, growth and rebalancing.
	OfRollout bool
	// InCanary says that the release has yet to pass its canary. LeavesStop says that this is its first step since it passed that or a stage.
	InCanary, LeavesStop bool
}

// Allowed reports whether the step may begin on rolling evidence.
func (s Step) Allowed() bool { return s.OfRollout && !s.InCanary && !s.LeavesStop }

// Report describes the last report of one node.
type Report struct {
	// Holds says that the node holds ranges. The reports of others may be of any age.
	Holds bool
	// BeforeOwnOrder says that the node has not reported since the end of an order that it was party to, whatever its outcome.
	BeforeOwnOrder bool
	// Bad says that the report shows something wrong, or is not the answer to its question.
	Bad bool
	// Age is the time since the report was asked for, by the controller's clock. Moves counts the nodes that have moved since then.
	Age   time.Duration
	Moves int
	// BeforeExit says that a node has exited without being told to, or has been given up, since it was asked for.
	BeforeExit bool
}

// Flaw is why a report is not enough for a step.
type Flaw int

// The flaws. Each but Bad ends with the node's next report.
const (
	None Flaw = iota
	Bad
	BeforeOwnOrder
	BeforeExit
	TooOld
	TooManyMoves
)

// Flaw weighs a report in a fleet of so many nodes.
func (r Report) Flaw(nodes int) Flaw {
	switch {
	// Safeguard: no bad report among rolling evidence.
	case r.Bad:
		return Bad
	// Safeguard: a report from each party to an order.
	case r.BeforeOwnOrder:
		return BeforeOwnOrder
	case !r.Holds:
		return None
	// Safeguard: no rolling evidence from before an exit.
	case r.BeforeExit:
		return BeforeExit
	// Safeguard: the age of rolling evidence.
	case r.Age > MaxAge:
		return TooOld
	// Safeguard: the moves that rolling evidence allows.
	case r.Moves > MaxMoves(nodes):
		return TooManyMoves
	}
	return None
}
