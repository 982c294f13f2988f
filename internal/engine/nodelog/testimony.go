package nodelog

import (
	"sync"
	"sync/atomic"
)

// testimony tells something that outlives the process how far the log is saved, before anyone is answered on the strength of that.
type testimony struct {
	// told is the highest end that note has returned from.
	told atomic.Uint64
	mu   sync.Mutex
	note func(end uint64)
}

// TestifyTo has Testify call note, one call at a time and with rising ends.
func (w *Writer) TestifyTo(note func(end uint64)) {
	w.testimony.mu.Lock()
	defer w.testimony.mu.Unlock()
	w.testimony.note = note
}

// Testify follows Saved, for a caller that is about to show what those slots have.
func (w *Writer) Testify(end uint64) {
	t := &w.testimony
	if end <= t.told.Load() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.note != nil && end > t.told.Load() {
		t.note(end)
		t.told.Store(end)
	}
}
