package timers

import (
	"errors"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/kernel"
)

// lookAtClock is how often WatchClock does.
const lookAtClock = time.Second

// WatchClock keeps Sluice's own timers from being late on a host whose clock is behind, until the node stops. Those that were set by a clock that
// was right would wait until this one has caught up. None does harm by firing early, so all are made due when cells come, or the clock goes further back.
func (l *Loop) WatchClock() {
	var gains uint64
	var behind time.Duration
	for clock.Sleep(l.kernel.Context(), l.kernel.Clock, clock.Beat(l.kernel.Clock, lookAtClock)) == nil {
		gainsNow, behindNow := l.kernel.Engine.Arrivals(), -l.kernel.Calendar.Offset()
		behind = min(behind, behindNow)
		// Safeguard: a clock that is behind delays none of Sluice's own timers.
		if behindNow > clock.Tolerance && (gainsNow != gains || behindNow > behind+clock.Tolerance) {
			gains, behind = gainsNow, behindNow
			l.inCellsDueBy(l.kernel.Calendar.Now().Add(Retry.Most), l.table.hastenOwn)
		}
	}
}

func (tb *Table) hastenOwn(c *kernel.Call) error {
	c.StaysEmpty = kernel.IsEmpty(c.View.Info())
	err := timerdb.Of(c.DB).HastenOwn(c.Calendar.ForTimers().UnixMilli())
	for _, own := range tb.Own {
		if own.Hasten != nil {
			err = errors.Join(err, own.Hasten(c))
		}
	}
	return err
}
