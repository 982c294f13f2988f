package observe

import (
	"cmp"
	"time"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/timing"
)

// Strain is what is known of a node's overload, and of the moves that have changed its load.
type Strain struct {
	// Began is when the node became overloaded, or zero if it is not.
	Began time.Duration
	// Costs has two reports with the ranges' loads. Both are from this overload, and from after one change of the node's ranges.
	Costs Pair
	// Moved is when ranges last moved to or from the node, and TookOver when they last came from a lost node.
	Moved, TookOver time.Duration
}

// Overloaded reports whether the node is asked for nearly all of its processor time.
func (n *Node) Overloaded() bool { return n.Strain.Began != 0 }

// CPU returns the share of its cores that the node used between the two reports, or zero if that is unknown.
func (p Pair) CPU() float64 {
	if p.Before == nil || p.After.Uptime <= p.Before.Uptime || p.After.Usage.Cores <= 0 {
		return 0
	}
	return float64(p.After.Usage.CPU-p.Before.Usage.CPU) / float64(p.After.Uptime-p.Before.Uptime) / p.After.Usage.Cores
}

// Demand is the share of its cores that the node would have used if it had refused nothing. On a busy host a node may never get all of them.
func (p Pair) Demand() float64 {
	cpu := p.CPU()
	if cpu == 0 {
		return 0
	}
	shed, served := p.After.Usage.Shed-p.Before.Usage.Shed, p.After.Traffic.Requests-p.Before.Traffic.Requests
	return cpu * min(1+float64(shed)/float64(max(served, 1)), timing.MostDemand)
}

// Spans reports whether both of a pair of the node's reports are newer than the last change of its ranges.
func (n *Node) Spans(p Pair) bool { return p.Before != nil && p.Before.Nonce > n.Changed }

// wantsLoads reports whether the autoscaler needs the loads of a node's ranges sooner than every timing.Load.
// It does each second while the node is overloaded, and once after each change of its ranges. In a rollout it needs none.
func (o *Fleet) wantsLoads(n *Node) bool {
	if o.Record.Progress.Rollout.Ended.IsZero() || o.Sleeps {
		return false
	}
	costs := n.Strain.Costs
	uncounted := n.Census == nil || n.Census.Nonce <= n.Changed
	return uncounted || n.Overloaded() && (costs.After == nil || o.Since(costs.Asked) >= timing.Sample)
}

// followStrain takes in the node's newest report.
func (o *Fleet) followStrain(n *Node, withLoads bool) {
	s := &n.Strain
	switch demand := n.Usage.Demand(); {
	case demand < timing.Relieved || !n.Holds():
		s.Began, s.Costs = 0, Pair{}
	case demand >= timing.Overloaded:
		s.Began = cmp.Or(s.Began, o.Now)
	}
	switch costs := s.Costs; {
	case !withLoads || !n.Overloaded():
	case costs.After == nil || costs.After.Nonce <= n.Changed:
		s.Costs = Pair{nil, n.Report, n.Asked}
	case costs.Before == nil || n.Report.Uptime-costs.Before.Uptime > timing.Load:
		s.Costs = Pair{costs.After, n.Report, n.Asked}
	default:
		s.Costs = Pair{costs.Before, n.Report, n.Asked}
	}
}

// moved notes the end of an order that may have changed the node's ranges.
func (s *Strain) moved(kind action.Kind, now time.Duration) {
	if kind != action.Split {
		s.Moved = now
	}
	if kind == action.Recover {
		s.TookOver = now
	}
}
