package autoscale

import (
	"maps"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

// A range is hot if it costs leastHeat of a node's cores, and hotRatio times what its part of the key space costs on average.
const leastHeat, hotRatio = 0.05, 4

// Heat has the share of a node's cores that each hot range cost when it was last measured, on whichever node. A range's
// part of the key space says nothing of that. A node's own reports cannot show it for many seconds after a move.
type Heat map[keyspace.Range]float64

// Of returns a range's heat, or zero. Until the halves of a hot range have been measured, each may have all of it.
func (h Heat) Of(r keyspace.Range) float64 { return h[h.covering(r)] }

// covering returns the hot range that r is a part of, or zero.
func (h Heat) covering(r keyspace.Range) keyspace.Range {
	for ; len(h) > 0 && r.Valid(); r = r.Parent() {
		if h[r] > 0 {
			return r
		}
	}
	return 0
}

// with returns the heat once the ranges of some samples have been measured anew. The whole fleet asks for the cores of so many nodes.
func (h Heat) with(samples []Sample, fleetDemand float64) Heat {
	next := Heat{}
	// Safeguard: heat that outlasts a move.
	maps.Copy(next, h)
	for _, s := range usable(samples, 0) {
		average := max(fleetDemand, s.demand())
		for _, p := range s.parts() {
			delete(next, next.covering(p.Range))
			if p.cpu >= max(leastHeat, hotRatio*p.Range.Share()*average) {
				next[p.Range] = p.cpu
			}
		}
	}
	return next
}
