// Package standstill lets a gateway notice that its own machine's clocks may have stood still.
//
// A node answers reads on a lease that it measures by its machine's clocks. If a hypervisor pauses the machine and stops them all,
// the node wakes inside a lease that ran out long ago. A gateway elsewhere shows the node that it has lost time, but a gateway on
// the node's machine has lost the same time. So before such a gateway passes a request on, it reads another machine's clock,
// with a ping that leaves after the request came. One ping serves all the requests that wait.
//
// If that clock may have gained on this machine's, or no machine answers promptly, the request carries a doubt.
// The node then saves a batch in the store before it runs the request, which a node that has been fenced cannot do.
package standstill

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/base/clock"
)

const (
	// DoubtLasts must exceed the longest read lease. Any lease from before a doubt has then run out by this machine's own clocks.
	DoubtLasts = 14 * time.Second
	// listEvery is how late a Watch may learn of a cluster's second machine.
	listEvery = 30 * time.Second
	// idleEvery is how often a ping leaves although no request waits, to keep the baseline fresh.
	idleEvery = time.Second
	// patience is how long a ping, or the first list of machines, is waited for.
	patience = time.Second
	// A machine is passed over after one failed ping, or mostSlow slow ones in a row. The next is tried after failedRest.
	mostSlow   = 3
	failedRest = 100 * time.Millisecond
)

// Peers are the processes on other machines.
type Peers interface {
	// List returns their addresses.
	List(ctx context.Context) ([]string, error)
	// Ping fails if the process at addr is on this machine after all.
	Ping(ctx context.Context, addr string) (Reading, error)
}

type mode uint8

const (
	// pinging makes requests wait for a ping.
	pinging mode = iota
	// alone lets requests pass. The pause of a cluster's only machine stops whoever could replace a node too.
	alone
	// unanswered gives each request a doubt at once.
	unanswered
)

// Watch compares this machine's clock with another's.
type Watch struct {
	peers Peers
	clock clock.Clock
	log   *slog.Logger
	alarm rate.Sometimes
	// addrs is nil until the peers have been listed.
	addrs atomic.Pointer[[]string]
	// wanted rings when a request waits, or addrs has changed.
	wanted clock.Bell

	mu   sync.Mutex
	mode mode
	// doubted is when a ping last failed to rule out a pause, or zero.
	doubted time.Duration
	// next is closed for the requests that wait for a ping which has yet to leave, and current for those whose ping has left. Either may be nil.
	next, current chan struct{}
}

// Start returns a Watch that works until ctx ends.
func Start(ctx context.Context, peers Peers, c clock.Clock, log *slog.Logger) *Watch {
	w := &Watch{peers: peers, clock: c, log: log, alarm: rate.Sometimes{Interval: time.Minute}, wanted: clock.NewBell()}
	listed := clock.NewBell()
	go w.keepListed(ctx, listed)
	go func() {
		_ = clock.Wait(ctx, c, patience, listed) // keepPinging sees ctx end.
		w.keepPinging(ctx)
	}()
	return w
}

// Doubt is for a request that has come. It returns the latest moment before which this machine's clocks may have stood
// still, or zero if no read lease can be that old. It waits for up to two pings, and for each at most leastLoss.
func (w *Watch) Doubt() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch w.mode {
	case pinging:
		if w.next == nil {
			w.next = make(chan struct{})
			w.wanted.Ring()
		}
		done := w.next
		w.mu.Unlock()
		<-done
		w.mu.Lock()
	case unanswered:
		w.alarm.Do(func() {
			w.log.Warn("no other machine answers promptly, so requests to this machine's nodes wait for the store")
		})
		return w.now()
	case alone:
	}
	if w.now()-w.doubted > DoubtLasts {
		return 0
	}
	return w.doubted
}

// now is never zero.
func (w *Watch) now() time.Duration { return w.clock.Now() + 1 }

func (w *Watch) keepListed(ctx context.Context, listed clock.Bell) {
	for ctx.Err() == nil {
		rest := patience
		if addrs, err := w.peers.List(ctx); err == nil {
			rest = listEvery
			w.addrs.Store(&addrs)
			listed.Ring()
			w.wanted.Ring()
		}
		_ = clock.Sleep(ctx, w.clock, rest) // The loop's condition sees the same error.
	}
}

func (w *Watch) keepPinging(ctx context.Context) {
	defer w.settle(unanswered, true)
	var base baseline
	for turn, slow := rand.IntN(1<<16), 0; ctx.Err() == nil; {
		switch addrs := w.addrs.Load(); {
		case addrs == nil:
			w.settle(unanswered, true)
		case len(*addrs) == 0:
			w.settle(alone, false)
		default:
			prompt, err := w.ping(ctx, (*addrs)[turn%len(*addrs)], &base)
			if prompt {
				slow = 0
				break
			}
			if slow++; err != nil || slow == mostSlow {
				turn, slow = turn+1, 0
				_ = clock.Sleep(ctx, w.clock, failedRest) // The loop's condition sees the same error.
			}
			continue
		}
		_ = clock.Wait(ctx, w.clock, idleEvery, w.wanted) // Likewise.
	}
}

// ping lets its requests go on when the answer comes, or after leastLoss, when no answer could rule out a pause any more.
func (w *Watch) ping(ctx context.Context, addr string, base *baseline) (prompt bool, _ error) {
	w.mu.Lock()
	w.current, w.next = w.next, nil
	w.mu.Unlock()
	ctx, cancel := clock.WithTimeout(ctx, w.clock, patience)
	defer cancel()
	gaveUp := make(chan struct{})
	stop := w.clock.AfterFunc(leastLoss, func() {
		w.settle(unanswered, true)
		close(gaveUp)
	})
	sent := w.clock.Now()
	reading, err := w.peers.Ping(ctx, addr)
	steady := err == nil && base.compare(sent, w.clock.Now(), reading)
	switch {
	case !stop():
		<-gaveUp
		w.settle(unanswered, !steady)
		return false, err
	case err != nil:
		w.settle(unanswered, true)
		return false, err
	}
	w.settle(pinging, !steady)
	return true, nil
}

// settle lets the current requests go on. In any mode but pinging, so do the next.
func (w *Watch) settle(m mode, doubt bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mode = m; doubt {
		w.doubted = w.now()
	}
	release(&w.current)
	if m != pinging {
		release(&w.next)
	}
}

func release(waiters *chan struct{}) {
	if *waiters != nil {
		close(*waiters)
		*waiters = nil
	}
}
