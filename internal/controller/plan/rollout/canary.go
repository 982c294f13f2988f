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

// rateOf returns the requests a second of all a node's ranges. Each plan before a canary asks that of every holder, so it weighs ranges only if they have changed.
func rateOf(n *node) (perSecond float64) {
	if rate, ok := n.Loads.RateOfRanges(n.Ranges); ok {
		return rate
	}
	for _, w := range weights(n) {
		perSecond += w.perSecond
	}
	return perSecond
}

// canary picks the ranges that a canary gets next, if it has room for some share of the key space.
func canary(f *diagnose.Fleet, candidates []weight, room float64) []keyspace.Range {
	policy := f.Record.Spec.Rollout
	left := canaryRoom{share: room, begins: !f.Holders.Any(f.IsExposed), proving: float64(policy.Thresholds.MinRequests) / timing.Growth.Seconds()}
	var gets float64
	for _, n := range f.Holders {
		held, perSecond := float64(n.Said().Storage.Cells), rateOf(n)
		left.cells += float64(policy.Canary) * held
		left.perSecond += float64(policy.Canary) * perSecond
		if f.IsExposed(n) {
			left.cells -= held
			gets += perSecond
		}
	}
	left.perSecond = max(max(left.perSecond, quietFleetFactor*left.proving)-gets, 0)
	return left.pick(candidates)
}

// However quiet its fleet is, a canary may have so many times the requests that prove it.
const quietFleetFactor = 2

// canaryRoom is what a canary may still get of the key space, of the cells and of the requests.
type canaryRoom struct {
	share, cells, perSecond float64
	// proving is the requests a second that prove a release within timing.Growth. A canary that begins takes no more ranges than bring those.
	proving float64
	begins  bool
}

// pick takes the busiest ranges that fit.
func (room canaryRoom) pick(candidates []weight) (ranges []keyspace.Range) {
	candidates = slices.DeleteFunc(candidates, func(w weight) bool { return w.Share() > room.share })
	if room.begins && len(candidates) > 0 {
		room = room.forOneOf(candidates)
	}
	var share, cells, perSecond float64
	for _, w := range candidates {
		enough := room.begins && share >= timing.FirstPart*room.share && perSecond >= room.proving
		if !enough && share+w.Share() <= room.share && cells+float64(w.cells) <= room.cells && perSecond+w.perSecond <= room.perSecond {
			ranges, share, cells, perSecond = append(ranges, w.Range), share+w.Share(), cells+float64(w.cells), perSecond+w.perSecond
		}
	}
	return ranges
}

// forOneOf makes room for the least range that has cells and requests. In a small fleet even that is too much, but a canary without any would show nothing.
func (room canaryRoom) forOneOf(candidates []weight) canaryRoom {
	fewest := candidates[0].cells
	for _, w := range candidates {
		if w.cells > 0 && (w.perSecond > 0 || candidates[0].perSecond == 0) {
			fewest = min(fewest, w.cells)
		}
	}
	room.cells = max(room.cells, float64(fewest))
	for _, w := range slices.Backward(candidates) {
		if w.perSecond > 0 && float64(w.cells) <= room.cells {
			room.perSecond = max(room.perSecond, w.perSecond)
			break
		}
	}
	return room
}
