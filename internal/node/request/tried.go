package request

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	triedHeader = "Sluice-Tried"
	// leastTried is how many of the last requests Tried has at least, each as two sums.
	leastTried = 1 << 16
)

// Tried has the keys of the requests that were admitted last. A browser repeats a request unasked if its connection breaks, and
// a rejection may not look at the cell. So only this can tell the client that the request may have taken effect all the same.
type Tried struct {
	mu           sync.Mutex
	newer, older map[uint64]bool
	// turned is when older got its last key, and forgotten when the keys before those did. Each is zero if there were none.
	turned, forgotten time.Time
}

// Note takes what Admit has made of a request. It tells a rejected one that it was admitted before, or else for how long it surely was not.
func (t *Tried) Note(k *kernel.Live, r *link.Request, rejection *link.Response) {
	text := r.Header.Get(keyHeader)
	if text == "" || !isRandom(text) && !k.App.Has(app.OnAdmit) {
		return
	}
	if !isRandom(text) { // Whoever guesses a key must not learn that it is in use.
		text += strings.Join(stableHeaders(r.Header), "\n")
	}
	// A client keeps its key as it follows a redirect, so only the second sum tells a repeat.
	switch sum, repeat := xxhash.Sum64String(text+r.Cell), xxhash.Sum64String(text+r.Cell+"\n"+r.Method+" "+r.URI); {
	case rejection == nil:
		t.add(sum, repeat)
	case rejection.Outcome == link.Answered:
		rejection.Header.Set(triedHeader, t.describe(sum, k.Engine.HeldFor(r.Cell)))
		if t.has(repeat) { // A client that followed a redirect would never see that header.
			rejection.Header.Del("Location")
			rejection.Header.Del(link.LocationHeader)
		}
	}
}

func (t *Tried) add(sum, repeat uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.newer) >= 2*leastTried {
		t.newer, t.older, t.turned, t.forgotten = nil, t.newer, time.Now(), t.turned
	}
	if t.newer == nil {
		t.newer = map[uint64]bool{}
	}
	t.newer[sum], t.newer[repeat] = true, true
}

func (t *Tried) has(sum uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.newer[sum] || t.older[sum]
}

// describe is told for how long the node has had the key's cell.
func (t *Tried) describe(sum uint64, known time.Duration) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.newer[sum] || t.older[sum] {
		return "true"
	}
	return fmt.Sprint("false; within=", min(known, time.Since(t.forgotten)).Milliseconds())
}
