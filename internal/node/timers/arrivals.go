package timers

import (
	"math"
	"slices"
	"sync"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/kernel"
)

// Arrivals looks after the runs of the cells that come to a node.
type Arrivals struct {
	Loop *Loop

	mu sync.Mutex
	// greeted is the engine's count of arrivals at the last look.
	greeted uint64
}

// Greet calls Table.Arrived in the background, in those of the cells that have come since its last call whose runs may need it.
// A run that only waits is not among them, unless its wait ends soon.
func (a *Arrivals) Greet() {
	l, k := a.Loop, a.Loop.kernel
	a.mu.Lock()
	defer a.mu.Unlock()
	earlier, arrivals := a.greeted, k.Engine.Arrivals()
	if arrivals == earlier || !k.App.Has(app.OnRun) {
		return
	}
	a.greeted = arrivals
	l.begun.Add(1)
	go func() {
		defer l.ended.Add(1)
		now := k.Calendar.ForTimers()
		urgent, soon := k.Engine.Due(now.Add(mostAfterRefusal).UnixMilli()), k.Engine.Due(now.Add(Retry.Most).UnixMilli())
		// A node of 0.5.0 takes the time of timerdb.Runs as it is stored.
		parked := without(k.Engine.Due(math.MaxInt64), k.Engine.Due(timerdb.Parked-1))
		cells := slices.DeleteFunc(slices.Concat(urgent, without(soon, urgent), parked), func(cell string) bool {
			return k.Engine.ArrivalOf(cell) <= earlier
		})
		l.inCells(cells, func(c *kernel.Call) error {
			c.RenewsWake = c.View.Info().Wake >= timerdb.Parked
			return l.table.Arrived(c)
		})
	}()
}

// Revisit calls Table.Arrived in the background, in every cell in which a run may have a leg.
func (a *Arrivals) Revisit() {
	l := a.Loop
	go l.inCellsDueBy(l.kernel.Calendar.ForTimers().Add(mostAfterRefusal), l.table.Arrived)
}

// without changes all. The others are sorted.
func without(all, others []string) []string {
	return slices.DeleteFunc(all, func(cell string) bool {
		_, found := slices.BinarySearch(others, cell)
		return found
	})
}
