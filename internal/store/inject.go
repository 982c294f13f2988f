package store

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// injector stands between requests and their actions, as a network and a busy service would.
type injector struct {
	// serving ends when the store stops, which ends every delay.
	serving context.Context
	// processes is how many share the bucket.
	processes  int
	current    atomic.Pointer[weather]
	lateWrites sync.WaitGroup
	// nappers counts the threads that sleepExactlyUntil is using.
	nappers atomic.Int32
}

// weather is one setting of the faults.
type weather struct {
	Faults
	throttle *rate.Limiter
	limits   *limits
	replaced chan struct{}
	// resting has the keys that were written within KeyRest.
	resting sync.Map
}

// rested reports whether a key may be written now. If so, its next rest begins.
func (w *weather) rested(key string) bool {
	_, resting := w.resting.LoadOrStore(key, nil)
	if !resting {
		time.AfterFunc(w.KeyRest, func() { w.resting.Delete(key) })
	}
	return !resting
}

func (in *injector) set(f Faults) {
	next := &weather{Faults: f, limits: newLimits(f.S3Share, in.processes), replaced: make(chan struct{})}
	if f.RequestsPerSecond > 0 {
		next.throttle = rate.NewLimiter(rate.Limit(f.RequestsPerSecond), 1+int(min(f.RequestsPerSecond, 1e9)/10))
	}
	if old := in.current.Swap(next); old != nil {
		close(old.replaced)
	}
}

var (
	errSlowDown    = fail(http.StatusServiceUnavailable, "SlowDown", "injected: reduce the request rate")
	errHotKey      = fail(http.StatusTooManyRequests, "TooManyRequests", "injected: write this key less often")
	errUnavailable = fail(http.StatusServiceUnavailable, "ServiceUnavailable", "injected: try again")
	errConflict    = fail(http.StatusConflict, "ConditionalRequestConflict", "injected: try again")
)

// perform runs or abandons todo, and returns when its reply is due. It aborts the
// handler if there is to be none. A client that gives up does not stop its request.
func (in *injector) perform(r *request, todo action, arrived time.Time) (reply, error) {
	now := in.current.Load()
	draw := rand.Float64()
	latency, lateBy := now.LatencyOf(r.op, r.counts.BytesIn, draw), cmp.Or(now.LateBy, defaultLateBy)
	effect, due := arrived.Add(latency/2), arrived.Add(latency)
	harm, refusal := unharmed, error(nil)
	if now.S3Like && !now.limits.admit(time.Now(), r.op, len(todo.writes)) {
		refusal = errSlowDown
	}
	if strings.HasPrefix(r.key, now.Prefix) {
		harm = now.mishapAt(rand.Float64())
		switch {
		case now.Outage:
			todo.drop()
			select {
			case <-now.replaced:
			case <-r.Context().Done():
			}
			panic(http.ErrAbortHandler)
		case refusal != nil:
		case now.SlowDownReads && !r.op.writes(), now.SlowDownWrites && r.op.writes(), now.throttle != nil && !now.throttle.Allow():
			refusal = errSlowDown
		case now.KeyRest > 0 && r.op == Put && !now.rested(r.key):
			refusal = errHotKey
		case harm == failed:
			refusal = errUnavailable
		case harm == conflicted && todo.conditional:
			refusal = errConflict
		case harm == replyLate:
			due = due.Add(lateBy)
		case harm == writeLate && r.op.writes():
			in.lateWrites.Go(func() {
				in.sleepUntil(effect.Add(lateBy))
				_, _ = todo.run() // Nobody is left to tell.
			})
			panic(http.ErrAbortHandler)
		}
	}
	if refusal != nil {
		todo.drop()
		in.sleepUntil(due)
		return reply{}, refusal
	}
	in.sleepUntil(effect)
	answer, err := todo.run()
	if r.op == Get {
		due = due.Add(now.LatencyOf(Get, answer.length, draw) - latency) // Only now is the size known.
	}
	in.sleepExactlyUntil(due)
	if harm == replyLost {
		if answer.source != nil {
			answer.source.Close()
		}
		panic(http.ErrAbortHandler)
	}
	return answer, err
}

func (a action) drop() {
	if a.abandon != nil {
		a.abandon()
	}
}

func (in *injector) sleepUntil(moment time.Time) {
	if wait := time.Until(moment); wait > 0 {
		select {
		case <-time.After(wait):
		case <-in.serving.Done():
		}
	}
}

// sleepExactlyUntil leaves the last millisecond to the kernel, because the timers of
// an idle Go process fire up to that much late. Those of a busy one need no help.
func (in *injector) sleepExactlyUntil(moment time.Time) {
	const mostNappers = 4
	in.sleepUntil(moment.Add(-time.Millisecond))
	if wait := time.Until(moment); wait > 0 && wait <= time.Millisecond {
		if in.nappers.Add(1) <= mostNappers {
			timeout := unix.NsecToTimeval(wait.Nanoseconds())
			_, _ = unix.Select(0, nil, nil, nil, &timeout) // If it is interrupted, a timer does the rest.
		}
		in.nappers.Add(-1)
	}
	in.sleepUntil(moment)
}
