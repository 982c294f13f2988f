package steps

import (
	"cmp"
	"slices"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// evictions empties slow hosts. All nodes whose successors are ready go in one step, since each step that involves such a host takes long.
// Cells stay on their release, so an eviction needs no rehearsal and no share of a rollout's allowance.
func (m Maker) evictions() []Step {
	var needs []place.Need
	for _, n := range m.Fleet.Holders {
		if n.Evicted && !m.Fleet.Leaving(n) {
			needs = append(needs, leavingSlowHost(n))
		}
	}
	if len(needs) == 0 {
		return nil
	}
	joint := Step{Claim: fleet.Claim{Purpose: fleet.ForDrain}}
	offers := m.Pool.Fill(needs)
	for _, o := range offers {
		s := m.Succession(fleet.ForDrain, o)
		if joint.Unready = cmp.Or(joint.Unready, s.Unready); s.Unready == nil {
			joint.Transfers, joint.Why = append(joint.Transfers, s.Transfers...), s.Why
		}
	}
	soonReady := func(o place.Offer) bool {
		return o.Node != nil && o.Node.Report == nil && m.Fleet.Since(o.Node.Born) < timing.Replacement
	}
	if len(joint.Transfers) > 0 && !slices.ContainsFunc(offers, soonReady) {
		joint.Unready = nil
	}
	return []Step{joint}
}

func leavingSlowHost(n *node) place.Need {
	return place.Need{Release: n.Release, Source: n, Avoid: n.Host, Awaited: true, Why: "to empty " + n.Host + ", which is slow"}
}

// Evicts reports whether a step, which may be nil, only takes cells off slow hosts and keeps them on their release.
func Evicts(f *diagnose.Fleet, step *fleet.Claim) bool {
	elsewhere := func(t fleet.Transfer) bool { return f.Running(t.From) != nil && !f.Running(t.From).On.Slow.Vacate }
	// Safeguard: only an eviction is excused from a slow host's evidence.
	return step != nil && step.Purpose == fleet.ForDrain && !slices.ContainsFunc(step.Transfers, elsewhere)
}
