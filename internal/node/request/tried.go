package request

import (
	"sync"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/protocol/link"
)

// leastTried is how many of the last keys Tried has at least. It has at most twice as many.
const leastTried = 1 << 16

// Tried has the random keys of the requests that were admitted last. A browser repeats a request unasked if its connection breaks, and
// a rejection may not look at the cell. So only this can tell the client that the request may have taken effect all the same.
type Tried struct {
	mu           sync.Mutex
	newer, older map[uint64]bool
}

// Note takes what Admit has made of a request, and marks the rejection of one that was admitted before.
func (t *Tried) Note(r *link.Request, rejection *link.Response) {
	text := r.Header.Get(keyHeader)
	if !isRandom(text) {
		return
	}
	sum := xxhash.Sum64String(text + r.Cell)
	t.mu.Lock()
	defer t.mu.Unlock()
	if rejection == nil {
		if t.newer == nil || len(t.newer) >= leastTried {
			t.newer, t.older = map[uint64]bool{}, t.newer
		}
		t.newer[sum] = true
	} else if rejection.Outcome == link.Answered && (t.newer[sum] || t.older[sum]) {
		rejection.Header.Set("Sluice-Tried", "true")
	}
}
