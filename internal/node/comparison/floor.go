package comparison

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
)

// A fault that depends on the data, and not on the shape, shows in only some samples. A small fleet has few sets, and a busy host runs few trials in
// their time. So a round that has done all that it must goes on with the routes that have had fewer than the order's Floor.

// trials, with a route's name after it, is the ledger's account that counts the trials of its served events, at a nanosecond each.
const trials = "(trials) "

// floorTime is how long after its time a round still begins such samples.
func (r *round) floorTime() time.Duration {
	if r.order.Floor == 0 {
		return 0
	}
	return max(r.order.For, r.shapeTime())
}

// isToppingUp reports whether a round that is so late has only such samples to begin. One that has left a shape untried makes way for the next try.
func (r *round) isToppingUp(late time.Duration) bool {
	all, hurried := &r.service.samples, false
	r.with(func(found *control.Comparison) { hurried = len(found.Hurried) > 0 })
	return late >= 0 && late < r.floorTime() && !hurried && len(r.unsettled) == 0 && !all.has(r.spent, true) && all.hasBelow(r.spent, r.order.Floor)
}

// shortest returns the least tried sort of the route that is furthest below a floor, or nil. The caller has mu.
func (all *samples) shortest(spent ledger, floor int) (best *sort) {
	least := time.Duration(floor)
	for name, r := range all.routes {
		for _, so := range r.sorts {
			had := spent[trials+name]
			if (had < least || had == least && best != nil && so.taken < best.taken) && so.isWaiting() &&
				!slices.ContainsFunc(so.slots, func(s slot) bool { return !s.wasServed() || !s.hasSmallCell() }) {
				least, best = had, so
			}
		}
	}
	return best
}

// hasBelow reports whether takeBelow would return a sample.
func (all *samples) hasBelow(spent ledger, floor int) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.shortest(spent, floor) != nil
}

// takeBelow is take for the routes that are below a floor.
func (all *samples) takeBelow(spent ledger, floor int) *sample {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.shortest(spent, floor).take()
}
