package diagnose

import (
	"slices"

	"sluice.dev/sluice/internal/controller/timing"
)

// This file has what follows for a fleet from the gateways' reach.

// Unreached reports whether a node answers the controller, and some gateway cannot reach it.
func (d *Fleet) Unreached(n *Node) bool { return n.Answers && !n.Gone() && !d.Gateways.Reach(n.Node) }

func (d *Fleet) longUnreached(n *Node) bool {
	return d.Unreached(n) && d.Since(n.UnreachedSince) >= timing.OutOfReach
}

// shutOut reports whether a holder is to leave a host that gateways cannot reach. It stays if it has nowhere better to go.
func (d *Fleet) shutOut(n *Node) bool {
	// Safeguard: cells leave a host that gateways cannot reach.
	return n.Holds() && d.longUnreached(n) && d.hasBetterHost(n)
}

// hasBetterHost reports whether another host, against which nothing is known, has room for a node's cells.
func (d *Fleet) hasBetterHost(n *Node) bool {
	return slices.ContainsFunc(d.Hosts, func(h Host) bool {
		return h.Name != n.Host && h.State == Up && h.Sound() && h.Objection(d.Confined) == NoObjection && h.ObjectionToCellsOf(n) == NoObjection
	})
}

// MayLoseUsers reports whether a move could take cells out of a gateway's reach. While the gateways are silent, their
// word will not come, and only a complaint counts.
func (d *Fleet) MayLoseUsers(from, to *Node) bool {
	if d.Unreached(to) {
		return !from.On.Drained || !d.Unreached(from)
	}
	return d.Gateways.Await(to.Node) && d.Gateways.Silent < timing.Suspect
}
