package sim

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/sim/world"
)

// queueing is what a store with a queue has been sent.
type queueing struct {
	longest time.Duration
	// calls counts by verb and by the first part of the key, such as "PUT leases".
	calls map[string]int
}

// queueCalls has the store serve so many of some calls in a second, whether or not their callers still wait.
func (b *testbed) queueCalls(perSecond int, queued func(verb string) bool) *queueing {
	q, usual := &queueing{calls: map[string]int{}}, b.Fate
	var busyUntil time.Duration
	b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		f, now := usual(m, random), b.Now()
		b.set(func() {
			if m.To != b.store {
				return
			}
			kind, _, _ := strings.Cut(strings.TrimPrefix(m.Subject, b.prefix), "/")
			if q.calls[m.Verb+" "+kind]++; queued(m.Verb) {
				busyUntil = max(busyUntil, now) + time.Second/time.Duration(perSecond)
				f.There, q.longest = f.There+busyUntil-now, max(q.longest, busyUntil-now)
			}
		})
		return f
	}
	return q
}

// The limits are on simulated time.
func TestLostNodesCellsComeBackOnAStoreWithAQueue(t *testing.T) {
	for name, c := range map[string]struct {
		perSecond int
		queued    func(verb string) bool
		limit     time.Duration
	}{
		"15 writes a second":   {15, func(verb string) bool { return verb == "PUT" || verb == "DELETE" }, time.Minute},
		"25 requests a second": {25, func(string) bool { return true }, 80 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				b.depth = 8
				b.serve(3, "")
				writers := newCrowd(b, 0)
				for _, cell := range cellNames(400) {
					writers.dispatch([]crowdRequest{writers.ask(cell, 1)})
				}
				b.Run(time.Second)
				queue, lost := b.queueCalls(c.perSecond, c.queued), b.holders()[:2]
				b.Run(10 * time.Second)
				for _, n := range lost {
					n.kill()
				}
				b.awaitRecovery(c.limit, lost...)
				b.set(func() {
					if t.Logf("the queue reached %s, with the calls %v", queue.longest, queue.calls); queue.longest > 6*time.Second {
						t.Error("the node that is left waits too long behind the recovery")
					}
				})
			})
		})
	}
}
