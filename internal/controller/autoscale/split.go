package autoscale

import (
	"cmp"
	"slices"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

const (
	mostRangeCells = 1024
	mostRangeBytes = 512 << 20
	// hotWeight is the share of a node's CPU aim at which a range is hard to place.
	hotWeight = 0.25
	// With fewer ranges than this for each node, they cannot be dealt out evenly.
	leastRangesPerNode = 16
	// A range that is so many times over a limit is split at once. Others wait, since each split has packs rewritten and warm copies fetched again.
	pressing = 1.5
	// splitsAtOnce, or one for each node if that is more, bounds the writes to the store in one round of splits. A split takes four.
	splitsAtOnce = 64
)

// SplitsForSize returns the ranges that most need halving for their cells or bytes, or because there are too few for a fleet of so many nodes.
// Unless the fleet is at leisure, it returns only the pressing ones.
func SplitsForSize(nodes int, loads []control.RangeLoad, atLeisure bool) []keyspace.Range {
	var found excesses
	for _, l := range loads {
		var by float64
		if nodes > 1 {
			by = l.Range.Share() * float64(leastRangesPerNode*nodes)
		}
		if l.Cells > 1 {
			by = max(by, float64(l.Cells)/mostRangeCells, float64(l.Bytes)/mostRangeBytes)
		}
		if by >= pressing || atLeisure {
			found.add(l.Range, by)
		}
	}
	return found.worst(nodes)
}

// SplitsForHeat returns the ranges that most need halving for the processor time that they cost.
func SplitsForHeat(spec fleet.Spec, samples []Sample) []keyspace.Range {
	var found excesses
	for _, s := range usable(samples, 0) {
		for _, p := range s.parts() {
			if p.Cells > 1 && spec.Nodes.Max > 1 {
				found.add(p.Range, p.cpu/float64(spec.Autoscale.CPU)/hotWeight)
			}
		}
	}
	return found.worst(len(samples))
}

// excess says by what factor a range is over a limit.
type excess struct {
	span keyspace.Range
	by   float64
}

type excesses []excess

func (e *excesses) add(span keyspace.Range, by float64) {
	if by > 1 && span.Depth() < keyspace.MaxDepth {
		*e = append(*e, excess{span, by})
	}
}

func (e excesses) worst(nodes int) (ranges []keyspace.Range) {
	slices.SortFunc(e, func(a, b excess) int { return cmp.Or(cmp.Compare(b.by, a.by), cmp.Compare(a.span, b.span)) })
	for _, found := range e[:min(len(e), max(splitsAtOnce, nodes))] {
		ranges = append(ranges, found.span)
	}
	return ranges
}
