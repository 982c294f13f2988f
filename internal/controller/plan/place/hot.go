package place

import (
	"cmp"
	"slices"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// This file places hot ranges by what they cost. They have been split until they are tiny, so by their shares any number would fit on one node.

// HeatOf returns the share of a node's cores that a range costs, or zero unless the range is hot.
type HeatOf func(keyspace.Range) float64

type hotRange struct {
	span keyspace.Range
	heat float64
}

// hand is what a node holds while a step is worked out.
type hand struct {
	name string
	// plain has the ranges that are dealt by their shares, in order. The hottest of the others comes first.
	plain []keyspace.Range
	hot   []hotRange
	// share and heat are those of all its ranges.
	share, heat float64
}

func handsOf(heatOf HeatOf, nodes ...*node) (hands []*hand) {
	for _, n := range nodes {
		h := &hand{name: n.Name, share: n.Share}
		for _, span := range n.Ranges {
			if heat := heatOf(span); heat > 0 {
				h.hot, h.heat = append(h.hot, hotRange{span, heat}), h.heat+heat
			} else {
				h.plain = append(h.plain, span)
			}
		}
		slices.SortStableFunc(h.hot, func(a, b hotRange) int { return cmp.Compare(b.heat, a.heat) })
		hands = append(hands, h)
	}
	return hands
}

func byHeat(a, b *hand) int { return cmp.Compare(a.heat, b.heat) }

// dealing has a step's transfers, with one for each pair of nodes.
type dealing []fleet.Transfer

func (d *dealing) give(from, to *hand, ranges ...keyspace.Range) {
	i := slices.IndexFunc(*d, func(t fleet.Transfer) bool { return t.From == from.name && t.To == to.name })
	if i < 0 {
		i, *d = len(*d), append(*d, fleet.Transfer{From: from.name, To: to.name})
	}
	t, share := &(*d)[i], observe.ShareOf(ranges)
	t.Ranges = append(t.Ranges, ranges...)
	slices.Sort(t.Ranges)
	from.share, to.share = from.share-share, to.share+share
}

func (d *dealing) giveHot(from, to *hand, r hotRange) {
	d.give(from, to, r.span)
	from.hot = slices.DeleteFunc(slices.Clone(from.hot), func(other hotRange) bool { return other == r })
	from.heat, to.heat = from.heat-r.heat, to.heat+r.heat
}

// skimHot gives a new node hot ranges from the hottest donors, up to a share of all their heat, or else just one.
// Each donor keeps its hottest, and the new node stays cooler than the donor was.
func (d *dealing) skimHot(to *hand, donors []*hand, share float64) {
	var all float64
	for _, donor := range donors {
		all += donor.heat
	}
	donors = slices.SortedStableFunc(slices.Values(donors), func(a, b *hand) int { return byHeat(b, a) })
	for _, donor := range donors[:min(len(donors), timing.Peers)] {
		for i, r := range donor.hot {
			if i > 0 && (to.heat == 0 || to.heat+r.heat < min(share*all, donor.heat)) {
				d.giveHot(donor, to, r)
			}
		}
	}
}

// Disperse divides a node's ranges among takers. Each hot one goes to the coolest taker, and the rest go as in Deal.
func Disperse(n *node, takers []*node, heatOf HeatOf) []fleet.Transfer {
	if len(takers) == 0 {
		return nil
	}
	var d dealing
	from, hands := handsOf(heatOf, n)[0], handsOf(heatOf, takers...)
	for _, move := range Deal(from.plain, takers) {
		d = append(d, fleet.Transfer{From: n.Name, To: move.To.Name, Ranges: move.Ranges})
	}
	for _, r := range from.hot {
		d.giveHot(from, slices.MinFunc(hands, byHeat), r)
	}
	return d
}
