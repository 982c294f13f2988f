package node

import (
	"container/list"
	"context"
	"fmt"
	"math"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxGateWait is how far behind the node may fall before it refuses new requests at once.
	maxGateWait = time.Second
	// The requests that gateways held during a failover come all at once, and that backlog
	// ends by itself. So for catchUpTime after one, the node may fall behind by catchUpWait.
	catchUpTime = 15 * time.Second
	catchUpWait = 5 * time.Second
	// maxLobbyWait is how long a new request may be held back before it joins the line.
	maxLobbyWait = 250 * time.Millisecond
)

// yieldEvery makes a backlog show at the gate. Go runs a short transaction to its end
// before the next request gets there, so each would find the gate empty. One that
// yields keeps its place for as long as the scheduler's queue is, and a long queue fills the gate.
const yieldEvery = 8

var errNoCapacity = fmt.Errorf("%w: requests are waiting for the processor", errOverloaded)

// gate bounds the transactions that run at once. Two for each core keep the processor
// busy. More would only move the queue into Go's scheduler, where nothing can be refused,
// and where the log's appends would wait until the node is taken for dead.
// Handlers that sleep or wait for the store use no processor, so while that has
// room the gate admits more, up to a limit of memory.
//
// It admits in order of arrival at the node. A cell sends one job at a time, so
// if each went to the back, a busy cell would get one turn for each wait at the gate.
type gate struct {
	few, most int
	// waited adds up all waits, in nanoseconds.
	waited atomic.Int64
	// held is when the last request came that a gateway had held.
	held atomic.Pointer[time.Time]

	mu     sync.Mutex
	inside int
	passed uint // without waiting
	// Both are lists of *waiter, in the order in which they came. The delayed have waited for their cell first.
	fresh, delayed list.List
	watching       bool
	lastAdmitted   time.Time
	runnable       [1]metrics.Sample
	congested      bool // as last measured
	// lobby has the arrival of each request that waits to be called.
	lobby  []time.Time
	called chan struct{}
}

type waiter struct {
	arrived  time.Time
	admitted chan struct{}
}

func newGate(most int) *gate {
	return &gate{few: min(2*runtime.GOMAXPROCS(0), most), most: most, called: make(chan struct{}, math.MaxInt32)}
}

func (g *gate) catchUp() { g.held.Store(new(time.Now())) }

func (g *gate) catchingUp() bool {
	held := g.held.Load()
	return held != nil && time.Since(*held) < catchUpTime
}

func (g *gate) patience() time.Duration {
	if g.catchingUp() {
		return catchUpWait
	}
	return maxGateWait
}

// behind reports whether the node should refuse new jobs.
func (g *gate) behind() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.lags(g.patience())
}

// lags reports whether the line is older than age. A few jobs that are old because their own cells are busy do not make it so.
func (g *gate) lags(age time.Duration) bool {
	old := func(place *list.Element) bool { return place != nil && time.Since(place.Value.(*waiter).arrived) > age }
	return old(g.fresh.Front()) || g.delayed.Len() > 4*g.few && old(g.delayed.Front()) && old(g.delayed.Back())
}

// pause holds back a new request that would only join the gate's line. Its goroutine must not have allocated yet.
// While Go collects garbage, each goroutine pays for its first allocation with 64 KiB of marking, which takes longer
// than a request does. A growing line would so do all the marking at once, and on one core nothing else meanwhile.
func (g *gate) pause() {
	g.mu.Lock()
	if len(g.lobby) == 0 && g.waiting() < g.few || g.lags(maxLobbyWait) { // A refusal must not wait.
		g.mu.Unlock()
		return
	}
	g.lobby = append(g.lobby, time.Now())
	g.mu.Unlock()
	<-g.called
}

// call lets n requests leave the lobby, and any others whose time there is up.
func (g *gate) call(n int) {
	for ; len(g.lobby) > 0 && (n > 0 || time.Since(g.lobby[0]) > maxLobbyWait); n-- {
		g.waited.Add(int64(time.Since(g.lobby[0])))
		g.lobby = g.lobby[1:]
		g.called <- struct{}{}
	}
}

// enter waits for room. queued is when the job began to wait for its cell, or zero if it did not have to.
func (g *gate) enter(ctx context.Context, queued time.Time) error {
	g.mu.Lock()
	if g.waiting() == 0 && (g.inside < g.few || g.inside < g.most && !g.measure()) {
		g.inside++
		g.passed++
		yield := g.passed%yieldEvery == 0
		g.mu.Unlock()
		if yield {
			runtime.Gosched()
		}
		return nil
	}
	now := time.Now()
	line, w := &g.delayed, &waiter{queued, make(chan struct{})}
	if queued.IsZero() {
		line, w.arrived = &g.fresh, now
	}
	place := line.PushBack(w)
	if !g.watching {
		g.watching = true
		go g.watch()
	}
	g.mu.Unlock()

	defer func() { g.waited.Add(int64(time.Since(now))) }()
	patience := time.NewTimer(2 * g.patience())
	defer patience.Stop()
	select {
	case <-w.admitted:
		// Go runs a goroutine that was just woken first, so a chain of them would pass all others.
		runtime.Gosched()
		return nil
	case <-ctx.Done():
	case <-patience.C:
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-w.admitted:
		return nil
	default:
		line.Remove(place)
		return errNoCapacity
	}
}

func (g *gate) leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.inside--
	if g.inside < g.few || !g.congested {
		g.admit(1)
	}
	g.call(g.few - g.waiting())
}

// measure reports whether goroutines are waiting for every core.
func (g *gate) measure() bool {
	g.runnable[0].Name = "/sched/goroutines/runnable:goroutines"
	metrics.Read(g.runnable[:])
	g.congested = g.runnable[0].Value.Uint64() >= uint64(runtime.GOMAXPROCS(0))
	return g.congested
}

func (g *gate) waiting() int { return g.fresh.Len() + g.delayed.Len() }

func head(line *list.List) *waiter {
	if front := line.Front(); front != nil {
		return front.Value.(*waiter)
	}
	return nil
}

func (g *gate) admit(n int) {
	for ; n > 0 && g.waiting() > 0 && g.inside < g.most; n-- {
		line := &g.fresh
		if fresh, delayed := head(&g.fresh), head(&g.delayed); fresh == nil || delayed != nil && delayed.arrived.Before(fresh.arrived) {
			line = &g.delayed
		}
		g.inside++
		g.lastAdmitted = time.Now()
		close(line.Remove(line.Front()).(*waiter).admitted)
	}
}

// watch admits waiters while the processor has room, and slowly even if handlers that never end keep it full.
func (g *gate) watch() {
	const stalled = 50 * time.Millisecond
	for watching := true; watching; {
		time.Sleep(time.Millisecond)
		g.mu.Lock()
		if !g.measure() {
			g.admit(4 * g.few)
			g.call(4*g.few - g.waiting())
		} else if time.Since(g.lastAdmitted) > stalled {
			g.admit(1)
		}
		g.call(0)
		watching = g.waiting() > 0 || len(g.lobby) > 0
		g.watching = watching
		g.mu.Unlock()
	}
}

// takeRoom paces the node's own work. It waits for a place in room, which is given back
// when the result is called, or after patience: work that slow is waiting, not computing.
func takeRoom(room chan struct{}, patience time.Duration) (giveBack func()) {
	room <- struct{}{}
	leave := sync.OnceFunc(func() { <-room })
	timer := time.AfterFunc(patience, leave)
	return func() {
		timer.Stop()
		leave()
	}
}
