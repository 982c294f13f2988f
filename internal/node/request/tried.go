package request

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	triedHeader = "Sluice-Tried"
	// leastTried is how many of the last requests Tried has at least, each as two sums.
	leastTried = 1 << 16
	// A node looks into at most looksPerSecond cells for rejections, and waits for each for lookTime.
	looksPerSecond, lookTime = 50, 2 * time.Second
)

// Tried has the keys of the requests that were admitted last. A browser repeats a request unasked if its connection breaks, and
// strangers must not make a node read any cell. So as a rule only this can tell the client that the request may have taken effect all the same.
type Tried struct {
	mu           sync.Mutex
	newer, older map[uint64]bool
	// turned is when older got its last key, and forgotten when the keys before those did. Each is zero if there were none.
	turned, forgotten time.Time
	// namesCallers says that Admit has named one. A repeat may then have other headers than its first try.
	namesCallers atomic.Bool
	// looks is made at its first use.
	looks *rate.Limiter
}

// Note takes what Admit has made of a request. It tells a rejected one that it was admitted before, or else for how long it surely was not.
func (t *Tried) Note(ctx context.Context, k *kernel.Live, q *Attempt, rejection *link.Response) {
	r := q.Request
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
		if q.caller != "" {
			t.namesCallers.Store(true)
		}
		t.add(sum, repeat)
	case rejection.Outcome == link.Answered:
		known := t.knownFor(k.Engine.HeldFor(r.Cell))
		tried, mayRepeat := t.has(sum), t.has(repeat)
		if !tried && known < reply.KeyLifetime && !isFetch(r.Method) && rejection.Header["Location"] != nil {
			var err error
			tried, err = t.lookInCell(ctx, k, r)
			mayRepeat = tried || err != nil
		}
		if !isRandom(text) && t.namesCallers.Load() { // A try with other headers is not looked for, so nothing can be ruled out.
			known = 0
		}
		rejection.Header.Set(triedHeader, "true")
		if !tried {
			rejection.Header.Set(triedHeader, fmt.Sprint("false; within=", known.Milliseconds()))
		}
		if mayRepeat { // A client that followed a redirect would never see that header.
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

// knownFor says how far back it has every key of a cell that the node has held for some time.
func (t *Tried) knownFor(held time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return min(held, time.Since(t.forgotten))
}

var errTooManyLooks = errors.New("too many rejections have looked into cells")

func (t *Tried) mayLook() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.looks == nil {
		t.looks = rate.NewLimiter(looksPerSecond, looksPerSecond)
	}
	return t.looks.Allow()
}

// lookInCell reports whether the cell has answered an earlier try of a write, as under another node. Whoever guesses a key learns nothing.
func (t *Tried) lookInCell(ctx context.Context, k *kernel.Live, r *link.Request) (bool, error) {
	if !t.mayLook() {
		return false, errTooManyLooks
	}
	ctx, cancel := context.WithTimeout(ctx, lookTime)
	defer cancel()
	q := &Attempt{Request: r, program: k.Program, key: keyOf(r, false, "")}
	tried, proof, err := kernel.Read(ctx, k, sched.Request, r.Cell, kernel.ReadJob[bool]{Job: kernel.Job[bool]{Run: q.hasBeenAnswered}})
	if err == nil {
		err = kernel.Prove(ctx, proof)
	}
	return tried && err == nil, err
}

func (q *Attempt) hasBeenAnswered(c *kernel.Call) (bool, error) {
	records, err := q.recordsOf(c, func(name []byte) bool { return !reply.IsDetourName(name) })
	for _, record := range records {
		a, undecoded := reply.DecodeKeyed(record.Record)
		if err = cmp.Or(err, undecoded); a.Status != 0 && (q.key.random || q.repeats(a, false)) {
			return true, nil
		}
	}
	return false, err
}
