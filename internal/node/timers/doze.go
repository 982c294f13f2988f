package timers

import (
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// longestDoze is how late a dozing loop notices a step of the clock, or a timer in a range that no report has shown yet.
// Any request, and any commit that changes a cell's next timer, wakes it at once.
const longestDoze = 500 * time.Millisecond

// doze waits while the node has nothing to do and no timer is near. A look at each Tick would be most of what an idle node costs.
// It returns how long the loop is to rest besides.
func (l *Loop) doze() time.Duration {
	k := l.kernel
	stirred, calm := k.Stats.Settle()
	if !calm || k.Stats.Tasks() > 0 || k.Engine.Vacant() { // A vacant node is about to get ranges.
		return Tick
	}
	if handlers, _ := k.Running.Count(); handlers > 0 {
		return Tick
	}
	// Safeguard: no doze over a timer.
	if len(k.Engine.Due(k.Calendar.ForTimers().Add(longestDoze).UnixMilli())) == 0 {
		_ = clock.Wait(k.Context(), k.Clock, clock.Beat(k.Clock, longestDoze), stirred) // The tick that follows sees the node's end.
		return 0
	}
	return Tick
}

// NoteRanges ends a doze if the node has gained a range since the last call.
func (l *Loop) NoteRanges() {
	if gains := l.kernel.Engine.Arrivals(); l.gains.Swap(gains) != gains {
		l.kernel.Stats.Stir()
	}
}
