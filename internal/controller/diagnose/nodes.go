package diagnose

import (
	"slices"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Nodes is a list of nodes.
type Nodes []*Node

// Find returns the first node that fits, or nil.
func (all Nodes) Find(fits func(*Node) bool) *Node {
	if i := slices.IndexFunc(all, fits); i >= 0 {
		return all[i]
	}
	return nil
}

// Any reports whether some node fits.
func (all Nodes) Any(fits func(*Node) bool) bool { return slices.ContainsFunc(all, fits) }

// Filter returns a new list of the nodes that fit.
func (all Nodes) Filter(fits func(*Node) bool) Nodes {
	return slices.DeleteFunc(slices.Clone(all), func(n *Node) bool { return !fits(n) })
}

// Count counts the nodes that fit.
func (all Nodes) Count(fits func(*Node) bool) (count int) {
	for _, n := range all {
		if fits(n) {
			count++
		}
	}
	return count
}

// Share returns the part of the key space that is held by the nodes that fit.
func (all Nodes) Share(fits func(*Node) bool) (share float64) {
	for _, n := range all {
		if fits(n) {
			share += n.Share
		}
	}
	return share
}

// IsWell reports whether the node answers and saves, and so can be given ranges.
func (n *Node) IsWell() bool { return n.State == Well }

// HasProcess reports whether the node has a process to be reckoned with. On a silent host
// nobody can tell, so there only a node that is not yet lost counts.
func (n *Node) HasProcess() bool {
	return n.Exited == 0 && (n.On.State != Silent || n.State != Lost)
}

// Unkillable reports whether a node that holds nothing outlasts every wait for its end, as when its disk hangs. Nothing waits for it any more.
func (d *Fleet) Unkillable(n *Node) bool {
	return n.Condemned != 0 && n.Exited == 0 && !n.Holds() && d.Since(n.Condemned) >= timing.Fenced+timing.Exit
}

// HasRange reports whether the node holds exactly that range.
func (n *Node) HasRange(r keyspace.Range) bool {
	_, found := slices.BinarySearch(n.Ranges, r)
	return found
}

// Held returns those of some ranges that the node holds, or all that it holds if none are named.
func (n *Node) Held(ranges []keyspace.Range) []keyspace.Range {
	if len(ranges) == 0 {
		return n.Ranges
	}
	return slices.DeleteFunc(slices.Clone(ranges), func(r keyspace.Range) bool { return !n.HasRange(r) })
}

// Running returns the named node, or nil if it is unknown or gone.
func (d *Fleet) Running(name string) *Node {
	if n := d.Node(name); n != nil && !n.Gone() {
		return n
	}
	return nil
}

// IsNew reports whether a node runs the newest release.
func (d *Fleet) IsNew(n *Node) bool { return n.Release == d.Newest.Number }

// Moved returns the share of the key space that the newest release serves.
func (d *Fleet) Moved() float64 {
	return d.Holders.Share(func(n *Node) bool { return d.IsNew(n) && !n.Gone() })
}

// Isolated reports whether a node can reach no other, so that its cells must move through the store.
func (d *Fleet) Isolated(n *Node) bool {
	return d.Confined || d.Charges.Rebuffs[n.Name] >= timing.SuccessorTries
}

// Leaving reports whether the claimed step is emptying a node.
func (d *Fleet) Leaving(n *Node) bool {
	heir, claimed := d.heirs[n.Name]
	return claimed && d.Running(heir) != nil
}

// Expiring reports whether a node is well and must yet be replaced: its credentials for the store are about to lapse, or it has asked for that.
// A preview could ask at once each time, so a young node is not heard.
func (d *Fleet) Expiring(n *Node) bool {
	said := n.Said()
	return d.Lifetime > 0 && said.Uptime > d.Lifetime || said.Spent && said.Uptime > timing.LeastLife
}

// BeingFenced reports whether an order to recover the node's cells is under way.
func (n *Node) BeingFenced() bool { return n.Orders[action.Recover].UnderWay }

// GoingToSleep reports whether the claimed step is the one that puts the fleet to sleep.
func (d *Fleet) GoingToSleep() bool {
	claim := d.Record.Progress.Claim
	return claim != nil && claim.Purpose == fleet.ForSleep
}

// Saves reports whether a node's log is being watched, and grows.
func (n *Node) Saves() bool { return n.Log.Moved && n.Log.Looked-n.Log.Seen < timing.CutOff }
