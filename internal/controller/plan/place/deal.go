package place

import (
	"cmp"
	"slices"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// ByShare orders nodes by the part of the key space that they hold.
func ByShare(a, b *node) int { return cmp.Compare(a.Share, b.Share) }

// Deal divides ranges among takers so that those with the least end up level.
func Deal(ranges []keyspace.Range, takers []*node) []control.Move {
	takers = slices.SortedStableFunc(slices.Values(takers), ByShare)
	total, count := observe.ShareOf(ranges), 0
	for count < len(takers) && (count == 0 || takers[count].Share < total/float64(count)) {
		total += takers[count].Share
		count++
	}
	level := total / float64(count)

	var moves []control.Move
	var room float64
	for i, taker := range takers[:count] {
		room += level - taker.Share
		n := 0
		for n < len(ranges) && (i == count-1 || ranges[n].Share()/2 <= room) {
			room -= ranges[n].Share()
			n++
		}
		if n > 0 {
			moves = append(moves, control.Move{To: taker.Node.Node, Ranges: ranges[:n:n]})
			ranges = ranges[n:]
		}
	}
	return moves
}

// Skim gives each of some new nodes up to a share of the hot ranges' cost, and then of the key space. No donor is left
// with nothing. Each donor's transfers are listed together.
func Skim(holders []*node, heatOf HeatOf, share float64, takers ...*node) []fleet.Transfer {
	var d dealing
	donors := handsOf(heatOf, holders...)
	for _, to := range handsOf(heatOf, takers...) {
		d.skimHot(to, donors, share)
		d.skimPlain(to, donors, share-to.share)
	}
	first := map[string]int{}
	for _, t := range d {
		first[t.From] = cmp.Or(first[t.From], len(first)+1)
	}
	slices.SortStableFunc(d, func(a, b fleet.Transfer) int { return cmp.Compare(first[a.From], first[b.From]) })
	return d
}

// skimPlain gives a new node up to a share of the key space, off the top of the donors that have the most. No donor is left with less than the new node gets.
func (d *dealing) skimPlain(to *hand, donors []*hand, share float64) {
	// Of equal donors the last come first, because a rollout reaches them last.
	donors = slices.SortedStableFunc(slices.Values(donors), func(a, b *hand) int { return cmp.Compare(a.share, b.share) })
	slices.Reverse(donors)
	donors = donors[:min(len(donors), timing.Peers)]
	var total, level float64
	for i, donor := range donors {
		if i > 0 && donor.share <= level {
			donors = donors[:i]
			break
		}
		total += donor.share
		level = max((total-share)/float64(i+1), total/float64(i+2))
	}

	var owed float64
	for _, donor := range donors {
		owed += donor.share - level
		keep := len(donor.plain)
		for keep > 1 && donor.plain[keep-1].Share()/2 <= owed {
			keep--
			owed -= donor.plain[keep].Share()
		}
		if keep < len(donor.plain) {
			d.give(donor, to, donor.plain[keep:]...)
			donor.plain = donor.plain[:keep]
		}
	}
}

// Peers returns the least loaded holders of a release that are well, and staying. It leaves out one node, if that is not nil.
func Peers(f *diagnose.Fleet, release int, except *node) diagnose.Nodes {
	peers := f.Holders.Filter(func(n *node) bool {
		return n != except && n.Release == release && n.IsWell() && !f.Leaving(n) && !n.On.Drained
	})
	if ordinary := peers.Filter(func(n *node) bool { return !n.Apart }); len(ordinary) > 0 {
		peers = ordinary
	}
	if sound := peers.Filter(func(n *node) bool { return n.On.Sound() }); len(sound) > 0 {
		peers = sound
	}
	peers = PreferUnburdened(peers)
	slices.SortStableFunc(peers, ByShare)
	return peers[:min(len(peers), timing.Peers)]
}

// PreferUnburdened leaves out the nodes that are overloaded by a single range, unless there are no others. Their small shares say nothing of their room.
func PreferUnburdened(nodes diagnose.Nodes) diagnose.Nodes {
	// Safeguard: a viral cell keeps its node.
	if others := nodes.Filter(func(n *node) bool { return !n.Overloaded() || len(n.Ranges) > 1 }); len(others) > 0 {
		return others
	}
	return nodes
}
