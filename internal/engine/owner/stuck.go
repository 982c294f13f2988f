package owner

import (
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
)

// This file keeps a range that the store fails from holding up the node's others.
//
//   - A range is stuck while its turn stays taken, for whatever reason, since no checkpoint can then free its tail. Stuck ranges get only a part of the memory for writes.
//   - It is failing while the store has long not taken something of it. Only that is reported, since a merge may rightly keep the turn for minutes.

const (
	// stuckAfter, and the time for its tail's bytes, is how long a range's turn may stay taken before it is stuck.
	stuckAfter = 5 * time.Second
	// failingAfter is how long a write may be late before its range is failing.
	failingAfter = 30 * time.Second
)

func stuckPatience(bytes int64) time.Duration {
	return stuckAfter + time.Duration(bytes)*bucket.SlowestByte
}

// stuck needs h.mu.
func (h *holding) stuck() bool {
	taken := time.Duration(h.queue.takenAt.Load())
	return taken != 0 && h.clock.Now()-taken >= stuckPatience(h.tailBytes)
}

// weighStuck adds up the tails of the stuck ranges, and wakes the stalled commits if they have gained room by that.
func (b *books) weighStuck() {
	var bytes int64
	for _, h := range b.table.all() {
		h.mu.Lock()
		if h.stuck() {
			bytes += h.tailBytes
		}
		h.mu.Unlock()
	}
	if b.stuckBytes.Swap(bytes) < bytes {
		b.freeTail(0)
	}
}

// storeWaits has the writes of one range that the store has yet to take.
type storeWaits struct {
	clock clock.Clock

	mu sync.Mutex
	// due has the time by which each should have ended.
	due map[*time.Duration]struct{}
}

// begin notes a write of so many bytes, until end is called.
func (w *storeWaits) begin(bytes int64) (end func()) {
	due := w.clock.Now() + time.Duration(bytes)*bucket.SlowestByte
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.due == nil {
		w.due = map[*time.Duration]struct{}{}
	}
	w.due[&due] = struct{}{}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.due, &due)
	}
}

func (w *storeWaits) failing() bool { return w.lateBy(failingAfter) }

func (w *storeWaits) lateBy(d time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for due := range w.due {
		if w.clock.Now()-*due >= d {
			return true
		}
	}
	return false
}
