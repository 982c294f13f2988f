package observe

import (
	"cmp"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Gateways is what is known of the way from users to the nodes.
type Gateways struct {
	// Unreached names, in order, the nodes that some gateway cannot reach.
	Unreached []string
	// By, CutOff and Failing are as in routes.Reach.
	By              map[string]string
	CutOff, Failing []string
	// Slow and Overloaded are as in slowhost.GatewayJudge.
	Slow, Overloaded map[string]string
	// Missing has since when each gateway that the store lists has not followed the leader.
	Missing map[string]time.Duration
	// Silent is for how long no gateway has been heard, and Away when that was last long enough to keep requests back.
	Silent, Away time.Duration
	// Awaited names, in order, the Newcomers that not every gateway has been seen to reach.
	Awaited []string
	// Missed has when each host last had a node that had long been out of reach.
	Missed map[string]time.Duration
}

// HeardGateways takes in what the gateways have lately said. Silent is zero if the cluster has none.
func (o *Fleet) HeardGateways(unreached []string, silent time.Duration) {
	o.Gateways.Unreached, o.Gateways.Silent = unreached, silent
	if silent >= timing.Suspect {
		o.Gateways.Away = o.Now
	}
	for _, n := range o.Nodes {
		if n.UnreachedSince = cmp.Or(n.UnreachedSince, o.Now); o.Gateways.Reach(n) {
			n.UnreachedSince = 0
		} else if o.Since(n.UnreachedSince) >= timing.OutOfReach && !n.Gone() && o.Since(n.SilentSince) < timing.NoAnswer {
			o.Gateways.miss(n.Host, o.Now)
		}
	}
}

func (g *Gateways) miss(host string, now time.Duration) {
	if g.Missed == nil {
		g.Missed = map[string]time.Duration{}
	}
	g.Missed[host] = now
}

// Newcomers returns the nodes that are ready, and have yet to get cells. Later has those that succeed the nodes which go later.
// A rollback that skips the stops does not wait for the gateways.
func (o *Fleet) Newcomers(goLater map[string]bool) (next, later []lease.Node) {
	newest := o.Record.Newest()
	if newest.SkipsStops() && !o.Reached() {
		return nil, nil
	}
	for _, n := range o.Nodes {
		switch {
		case n.OnDryRun(), n.Report == nil, n.Gone(), n.Holds(), n.Retiring != 0:
		case goLater[n.For]:
			later = append(later, n.Node)
		default:
			next = append(next, n.Node)
		}
	}
	return next, later
}

// Introduced takes in the names of those Newcomers that not every gateway has been seen to reach.
func (o *Fleet) Introduced(awaited []string) { o.Gateways.Awaited = awaited }

// Await reports whether a node is a newcomer that not every gateway has been seen to reach.
func (g *Gateways) Await(n *Node) bool {
	_, found := slices.BinarySearch(g.Awaited, n.Name)
	return found
}

// Reach reports whether no gateway has said that it cannot reach a node.
func (g *Gateways) Reach(n *Node) bool {
	_, found := slices.BinarySearch(g.Unreached, n.Name)
	return !found
}

// Lost reports whether every gateway has been silent for so long that nothing is known of what users get.
func (g *Gateways) Lost() bool { return g.Silent >= timing.GatewaysLost }

// Complainer returns the words for a gateway that cannot reach a node.
func (g *Gateways) Complainer(n *Node) string {
	if name := g.By[n.Name]; name != "" {
		return "gateway " + name
	}
	return "a gateway"
}
