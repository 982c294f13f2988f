package observe

import (
	"slices"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/lease"
)

// This file follows nodes' numbers. A host names the one that a node started with, and a lease the
// one that it was granted under. Only the node and its record know whether it has taken a later one.

// lookup is how far the reading of a node's record has come, since the node's number could last have changed.
type lookup int

const (
	unread lookup = iota
	reading
	read
)

// numbered takes in a number that a node has reached. A preview's code can claim any.
func (o *Fleet) numbered(n *Node, release int) (risen bool) {
	if !o.Record.MayHaveTaken(n.Release, release) {
		return false
	}
	n.Release, n.renumbered = release, true
	for _, r := range n.Ranges {
		if n.serves[r] {
			o.news.Routes = append(o.news.Routes, lease.Route{Range: r, Epoch: o.ledger.leaves[r].epoch, Node: n.Node})
		}
	}
	return true
}

// NumberInDoubt reports whether a holder that does not report may have a later number than is known.
// No release can be chosen for its replacement until its record has been read.
func (o *Fleet) NumberInDoubt(n *Node) bool {
	silent := n.Holds() && (n.Gone() || o.Since(n.SilentSince) >= timing.SlowAnswer)
	return silent && o.mayBeLater(n)
}

// NumberUnheard reports whether a node that has yet to report to this leader may have a later number than is known.
func (o *Fleet) NumberUnheard(n *Node) bool { return n.Report == nil && o.mayBeLater(n) }

// mayBeLater reports whether the history has a number that a node could have taken, and its record has not settled that.
func (o *Fleet) mayBeLater(n *Node) bool {
	return n.lookup != read && slices.ContainsFunc(o.Record.Releases, func(r fleet.Release) bool {
		return o.Record.MayHaveTaken(n.Release, r.Number)
	})
}

// LookingUp reports whether a node's record should be read now. LookedUp must follow.
func (o *Fleet) LookingUp(n *Node) bool {
	if n.lookup != unread || !o.NumberInDoubt(n) {
		return false
	}
	n.lookup = reading
	return true
}

// LookedUp takes in the number in a node's record, or zero.
func (o *Fleet) LookedUp(n *Node, release int) {
	if o.numbered(n, release); n.lookup == reading {
		n.lookup = read
	}
}

// side returns the release that a node's evidence speaks of, but for its evidence.Returned. A rollback changes nothing
// for the cells of a node that only takes its number, so what goes wrong in those is no case against it.
func (o *Fleet) side(n *Node) int {
	if n.renumbered && n.Release == o.Trial.New {
		return o.Trial.Old
	}
	return n.Release
}
