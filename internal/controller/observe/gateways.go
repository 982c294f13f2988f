package observe

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
)

// Gateways is what is known of the way from users to the nodes.
type Gateways struct {
	// Unreached names, in order, the nodes that some gateway cannot reach.
	Unreached []string
	// Silent is for how long no gateway has been heard, and Away when that was last long enough to keep requests back.
	Silent, Away time.Duration
}

// HeardGateways takes in what the gateways have lately said. Silent is zero if the cluster has none.
func (o *Fleet) HeardGateways(unreached []string, silent time.Duration) {
	if silent >= timing.NoGateways {
		silent = 0
	}
	o.Gateways.Unreached, o.Gateways.Silent = unreached, silent
	if silent >= timing.Suspect {
		o.Gateways.Away = o.Now
	}
}

// Reach reports whether no gateway has said that it cannot reach a node.
func (g *Gateways) Reach(n *Node) bool {
	_, found := slices.BinarySearch(g.Unreached, n.Name)
	return !found
}

// Lost reports whether every gateway has been silent for so long that nothing is known of what users get.
func (g *Gateways) Lost() bool { return g.Silent >= timing.GatewaysLost }
