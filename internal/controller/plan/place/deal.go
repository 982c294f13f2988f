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

// Skim takes up to a share of the key space off the top of the donors that have the
// most, for a new node. No donor is left with less than that node gets, or with nothing.
func Skim(donors []*node, share float64, to *node) []fleet.Transfer {
	// Of equal donors the last come first, because a rollout reaches them last.
	donors = slices.SortedStableFunc(slices.Values(donors), ByShare)
	slices.Reverse(donors)
	donors = donors[:min(len(donors), timing.Peers)]
	var total, level float64
	for i, donor := range donors {
		if i > 0 && donor.Share <= level {
			donors = donors[:i]
			break
		}
		total += donor.Share
		level = max((total-share)/float64(i+1), total/float64(i+2))
	}

	var transfers []fleet.Transfer
	var owed float64
	for _, donor := range donors {
		owed += donor.Share - level
		keep := len(donor.Ranges)
		for keep > 1 && donor.Ranges[keep-1].Share()/2 <= owed {
			keep--
			owed -= donor.Ranges[keep].Share()
		}
		if keep < len(donor.Ranges) {
			transfers = append(transfers, fleet.Transfer{From: donor.Name, To: to.Name, Ranges: donor.Ranges[keep:]})
		}
	}
	return transfers
}

// Peers returns the least loaded holders of a release that are well, and staying. It leaves out one node, if that is not nil.
func Peers(f *diagnose.Fleet, release int, except *node) diagnose.Nodes {
	peers := f.Holders.Filter(func(n *node) bool {
		return n != except && n.Release == release && n.IsWell() && !f.Leaving(n) && !n.On.Drained
	})
	if sound := peers.Filter(func(n *node) bool { return n.On.Sound() }); len(sound) > 0 {
		peers = sound
	}
	slices.SortStableFunc(peers, ByShare)
	return peers[:min(len(peers), timing.Peers)]
}
