package comparison

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	stored "sluice.dev/sluice/internal/protocol/samples"
)

// Most faults show in only one shape of request, such as a second page or an empty cart. So a set is to try each shape that its holders had
// as their rounds began. Later ones do not count, or a busy fleet's round would never end.

// migratedCells is how many shapes the samples of migrations have, however large the fleet. Large cells have one more for each size.
const migratedCells = 64

// Up to fineSizes bits of length, a body that doubles may well have another form. Beyond, it only has more of the same, and a shape spans coarseSizes doublings.
const fineSizes, coarseSizes = 10, 4

func roughly(size uint8) uint8 {
	if size <= fineSizes {
		return size
	}
	return fineSizes + 1 + (size-fineSizes-1)/coarseSizes
}

// shapeOf is equal for the sorts of all holders that differ only in the size of their cells, or a little in that of long bodies.
func shapeOf(route string, key sortKey) uint32 {
	key.body, key.answer = roughly(key.body), roughly(key.answer)
	if key.cell = 0; key.migratesLarge() {
		key.parameters = 0
	} else if route == migrationsRoute {
		key.parameters %= migratedCells
	}
	return uint32(xxhash.Sum64String(fmt.Sprint(route, key)))
}

// shapeAccount is a shape's in the ledger.
func shapeAccount(shape uint32) string { return "(shape) " + strconv.FormatUint(uint64(shape), 36) }

// covered returns what counts as a shape that has been tried, once some other has been compared on a node's own sample,
// in the very state that its event found. A stored sample of that would show no more.
func covered(shape uint32) uint32 { return ^shape }

// isCovered reports that of a stored sample, which may be nil. One that has differed stands for more than its shape.
func isCovered(s *stored.Stored, spent ledger) bool {
	// Safeguard: no other sample stands for one that has differed.
	return s != nil && s.DifferedFrom == 0 && spent[shapeAccount(covered(s.Shape))] > 0
}

// noteCovered reports such stored samples as if they had counted.
func (r *round) noteCovered() {
	r.with(func(found *control.Comparison) {
		for _, s := range r.order.Stored {
			if isCovered(&s, r.spent) {
				found.Stored[s.Object] = true
			}
		}
	})
}

// require makes the shapes of the wanted samples due. Large cells have a budget of their own, so only the migration of one of each size is due.
func (all *samples) require(wanted func(*sample) bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, r := range all.routes {
		for key, so := range r.sorts {
			if slices.ContainsFunc(so.slots, func(s slot) bool {
				return wanted(s.sample) && (s.image.Info.Bytes <= smallCellBytes || key.migratesLarge())
			}) {
				so.due = shapeAccount(so.shape)
			}
		}
	}
}

// isDue reports whether the sort's shape has yet to have a trial that it must have.
func (so *sort) isDue(spent ledger) bool {
	return so.due != "" && spent[so.due] == 0 && !isCovered(so.stored, spent)
}

// isDue reports that of a sample's sort.
func (all *samples) isDue(s *sample, spent ledger) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	r := all.routes[s.route]
	return r != nil && r.sorts[s.sort] != nil && r.sorts[s.sort].isDue(spent)
}

// waive makes no shape due any more. It returns the shown routes that had a sample waiting of one that was.
func (all *samples) waive(spent ledger) (routes []string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for name, r := range all.routes {
		for _, so := range r.sorts {
			if so.isDue(spent) && so.isWaiting() {
				routes = append(routes, evidence.WithoutTag(name))
			}
			so.due = ""
		}
	}
	slices.Sort(routes)
	return slices.Compact(routes)
}

// shapeTime is how long after its time a round still begins shapes. The rest of its extra time is kept for routes that have had no trial.
func (r *round) shapeTime() time.Duration { return overtime + r.order.Extra/5*3 }

// giveUpShapes notes the routes of those that are left.
func (r *round) giveUpShapes() {
	left := r.service.samples.waive(r.spent)
	r.with(func(found *control.Comparison) { found.Hurried = append(found.Hurried, left...) })
}

// share takes those that any holder has tried, as the latest order has them.
func (r *round) share(shapes []uint32) { r.shared.Store(&shapes) }

// takeShared enters those in the ledger.
func (r *round) takeShared() {
	if shapes := r.shared.Swap(nil); shapes != nil {
		for _, shape := range *shapes {
			account := shapeAccount(shape)
			r.spent[account] = max(r.spent[account], time.Nanosecond)
		}
	}
}

// noteShape reports that one has been tried, unless the set knew, and returns its account.
func (r *round) noteShape(shape uint32) string {
	if r.spent[shapeAccount(shape)] == 0 {
		r.with(func(found *control.Comparison) { found.Shapes = append(found.Shapes, shape) })
	}
	return shapeAccount(shape)
}

// noteCutOff notes the route of a sample whose trial ran out of time, if its shape has yet to have one.
func (r *round) noteCutOff(s *sample) {
	if r.service.samples.isDue(s, r.spent) {
		r.with(func(found *control.Comparison) { found.Hurried = append(found.Hurried, s.shownRoute()) })
	}
}

// noteMissed notes the shape of a sample whose trial has shown nothing, if that has yet to have one.
func (r *round) noteMissed(s *sample) {
	if r.service.samples.isDue(s, r.spent) {
		r.with(func(found *control.Comparison) { found.Missed[shapeOf(s.route, s.sort)] = s.shownRoute() })
	}
}
