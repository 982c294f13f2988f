package steps

import (
	"cmp"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/autoscale"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/health"
	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/controller/plan/rehearse"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Step is a claim that could be made once it waits for nothing.
type Step struct {
	fleet.Claim
	// Unready says what keeps the targets from being ready, and Unrehearsed what keeps the cells.
	Unready, Unrehearsed wait.Reason
	// Source is the node that a succession empties. In a rollout it can rehearse on Successor, unless that is nil.
	Source, Successor *node
}

// Rolls reports whether the step is a rollout's.
func (s *Step) Rolls() bool { return s.Purpose == fleet.ForRollout }

// OnlyAwaitsGateways reports whether the step is ready, or will be once the gateways have reached its target.
func (s *Step) OnlyAwaitsGateways() bool {
	_, greeting := s.Unready.(ungreeted)
	return (s.Unready == nil || greeting) && s.Unrehearsed == nil
}

// Maker makes steps, and asks a plan's pool for their targets.
type Maker struct {
	Fleet     *diagnose.Fleet
	Pool      *place.Pool
	Rehearser *rehearse.Planner
	Heat      autoscale.Heat
}

// Succession is the step that gives all the cells of an offer's source to its node.
func (m Maker) Succession(purpose fleet.Purpose, o place.Offer) Step {
	if unready := o.Unready(); unready != nil {
		return Step{Claim: fleet.Claim{Purpose: purpose}, Unready: unready, Source: o.Source}
	}
	s := m.step(purpose, o.Why, fleet.Transfer{From: o.Source.Name, To: o.Node.Name})
	s.Source = o.Source
	if s.Rolls() {
		s.Successor = o.Node
	}
	return s
}

// dispersal empties a node into its peers.
func (m Maker) dispersal(purpose fleet.Purpose, n *node, why string) Step {
	transfers := place.Disperse(n, place.Peers(m.Fleet, n.Release, n), m.Heat.Of)
	if len(transfers) == 0 {
		return Step{Unready: noPeer{n.Name}}
	}
	return m.step(purpose, why, transfers...)
}

// step waits for its nodes' reports, for its targets' copies, and for the rehearsal of its cells.
func (m Maker) step(purpose fleet.Purpose, why string, transfers ...fleet.Transfer) Step {
	f, s := m.Fleet, Step{Claim: fleet.Claim{Purpose: purpose, Transfers: transfers, Why: why}}
	for _, t := range transfers {
		from, to := f.Node(t.From), f.Node(t.To)
		if copied := to.Copies[t.From].At; s.copiesFrom(f, from) && (copied == 0 || f.Since(copied) >= timing.CopyStale) {
			s.Unready = copying{from.Name, to.Name}
		} else if !from.Answers || !health.Heard(f, to) {
			s.Unready = unheard{from.Name, to.Name}
		} else if awaitsGateways(f, from, to) {
			s.Unready = ungreeted{to.Name}
		}
		s.Unrehearsed = cmp.Or(s.Unrehearsed, m.Rehearser.Unrehearsed(from, to, from.Held(t.Ranges)))
	}
	return s
}

// awaitsGateways reports whether cells must stay until the gateways have reached their target. A change of release needs the word of all.
func awaitsGateways(f *diagnose.Fleet, from, to *node) bool {
	if to.Release != from.Release {
		return f.Gateways.Await(to.Node)
	}
	// Safeguard: no step takes cells out of reach.
	return f.MayLoseUsers(from, to)
}

// copiesFrom reports whether a node's cells are copied before they move. A copy from a slow host or an overloaded node could take longer than its users should wait.
func (s *Step) copiesFrom(f *diagnose.Fleet, n *node) bool {
	// Safeguard: relief waits for no copy.
	return !f.Isolated(n) && !n.Evicted && !s.Relieves()
}

// Copies has the steps' targets copy what they are to take, and keep their copies fresh.
func Copies(f *diagnose.Fleet, steps []Step) (actions []action.Action) {
	for _, s := range steps {
		for _, t := range s.Transfers {
			from, to := f.Node(t.From), f.Node(t.To)
			if to == nil || !s.copiesFrom(f, from) || !to.IsWell() {
				continue
			}
			// What the source has yet to restore, the target would read from the store a second time.
			whole := from.Current() && from.Report != nil && from.Report.Storage.Restoring == 0
			copied := to.Copies[t.From].At
			if wanted := copied == 0 || f.Since(copied) >= timing.CopyOld; wanted && (whole || f.WrittenOff(from)) {
				actions = append(actions, action.Action{Kind: action.Prepare, Node: t.To, Other: t.From, Ranges: from.Held(t.Ranges)})
			}
		}
	}
	return actions
}

// Pairs returns the sources that can rehearse, each with the node on which.
func Pairs(steps []Step) (pairs []rehearse.Pair) {
	for _, s := range steps {
		if s.Successor != nil {
			pairs = append(pairs, rehearse.Pair{Holder: s.Source, Successor: s.Successor})
		}
	}
	return pairs
}

// The reasons for which a step is Unready, besides those of its offer.
type (
	copying      struct{ from, to string }
	unheard      struct{ from, to string }
	ungreeted    struct{ node string }
	noPeer       struct{ node string }
	heirLeaving  struct{ node string }
	noSpareRange struct{}
)

func (r copying) String() string     { return r.to + " is copying from " + r.from }
func (r unheard) String() string     { return r.from + " or " + r.to + " has not reported" }
func (r ungreeted) String() string   { return "a gateway has yet to reach " + r.node }
func (r noPeer) String() string      { return "no node can take the cells of " + r.node }
func (r heirLeaving) String() string { return r.node + " is to leave its host first" }
func (noSpareRange) String() string  { return "no node has a range to spare until some are split" }
