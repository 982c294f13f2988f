package rollout

import (
	"cmp"
	"slices"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// weight is what a range would bring to a canary.
type weight struct {
	keyspace.Range
	cells     int
	perSecond float64
}

// weights returns a node's ranges, busiest first. One that has been split since its requests were counted has its part of them.
func weights(n *node) []weight {
	rates, cells := n.Loads.RangeRates(), map[keyspace.Range]int{}
	for _, l := range cmp.Or(n.Census, &control.Report{}).Storage.Loads {
		cells[l.Range] = l.Cells
	}
	all := make([]weight, len(n.Ranges))
	for i, r := range n.Ranges {
		all[i] = weight{Range: r, cells: cells[r]}
		if whole, rate, ok := keyspace.Lookup(rates, r.First(), r.Depth()); ok {
			all[i].perSecond = rate * r.Share() / whole.Share()
		}
	}
	slices.SortStableFunc(all, func(a, b weight) int {
		return cmp.Or(cmp.Compare(b.perSecond, a.perSecond), cmp.Compare(b.cells, a.cells))
	})
	return all
}

// canary picks the busiest ranges that fit the limit, both as a share of the key space and of the cells.
// It begins with no more than will bring the requests that prove it within timing.Growth.
func canary(f *diagnose.Fleet, candidates []weight, room float64) (ranges []keyspace.Range) {
	policy, begins := f.Record.Spec.Rollout, !f.Holders.Any(f.IsNew)
	var cells, share, perSecond float64
	for _, n := range f.Holders {
		held := float64(n.Said().Storage.Cells)
		cells += float64(policy.Canary) * held
		if f.IsNew(n) {
			cells -= held
		}
	}
	candidates = slices.DeleteFunc(candidates, func(w weight) bool { return w.Share() > room })
	if begins && len(candidates) > 0 {
		// In a fleet of few cells even one is too many, but a canary without any would show nothing.
		fewest := candidates[0].cells
		for _, w := range candidates {
			if w.cells > 0 && (w.perSecond > 0 || candidates[0].perSecond == 0) {
				fewest = min(fewest, w.cells)
			}
		}
		cells = max(cells, float64(fewest))
	}
	for _, w := range candidates {
		enough := begins && share >= timing.FirstPart*room && perSecond*timing.Growth.Seconds() >= float64(policy.Thresholds.MinRequests)
		if !enough && share+w.Share() <= room && float64(w.cells) <= cells {
			ranges, share, cells, perSecond = append(ranges, w.Range), share+w.Share(), cells-float64(w.cells), perSecond+w.perSecond
		}
	}
	return ranges
}
