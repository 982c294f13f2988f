package nodelog

import (
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// recordWithin is how long after a commit is saved in the node's own slot the node begins to say so in its record.
// With the swap itself, the loss of a commit that is two seconds old is noticed. It costs at most one PUT in this time.
const recordWithin = 1500 * time.Millisecond

// laneVouchesWithin leaves a relay a second to amend its lane's record, and still keeps to those two seconds.
const laneVouchesWithin = 750 * time.Millisecond

// unrecorded is the commits that were saved in a node's own slots, and that State.Saved does not cover yet.
// Nothing else would show that the store has lost them, if they are at the log's end. For a lane, its relay does the same.
type unrecorded struct {
	// waiting says that there are any. The oldest was saved at since, and all are in slots below next.
	waiting bool
	since   time.Duration
	next    uint64
	// began rings when waiting turns true.
	began clock.Bell
}

// saved takes in each batch as it comes to count as saved.
func (u *unrecorded) saved(b *batch, now time.Duration) {
	switch {
	case !b.filled:
	case b.leaveOwn != nil:
		u.next = b.number + 1
		if !u.waiting {
			u.waiting, u.since = true, now
			u.began.Ring()
		}
	case b.below >= u.next && now-u.since <= laneVouchesWithin:
		// This batch says that they were saved, and its lane's record will cover it. So a relay that is late once costs no swaps.
		u.waiting = false
	}
}

// takeSaved returns State.Saved for the record's next revision. If that swap fails, the node stops.
func (w *Writer) takeSaved() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unrecorded.waiting = false
	return w.next
}

// untilRecordDue returns how long it is until the record must be swapped for the sake of State.Saved.
func (w *Writer) untilRecordDue() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.unrecorded.waiting {
		return time.Hour
	}
	return w.unrecorded.since + recordWithin - w.store.Clock.Now()
}

// keepSavedRecorded swaps the record when no swap for another reason has come in time.
func (w *Writer) keepSavedRecorded() {
	for clock.Wait(w.ctx, w.store.Clock, w.untilRecordDue(), w.unrecorded.began) == nil && w.takeTurn(w.ctx) {
		if w.untilRecordDue() <= 0 {
			if err := w.swap(w.ctx, w.state.Value); err != nil {
				w.fail(err)
			}
		}
		w.endTurn()
	}
}
