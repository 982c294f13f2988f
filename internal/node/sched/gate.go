package sched

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/threads"
)

// yieldEvery makes a backlog show at the gate. Go runs a short transaction to its end
// before the next request gets there, so each would find the gate empty. One that
// yields keeps its place for as long as the scheduler's queue is, and a long queue fills the gate.
const yieldEvery = 8

// Gate bounds the transactions that run at once. Two for each core keep the processor
// busy. More would only move the queue into Go's scheduler, where nothing can be refused,
// and where the log's appends would wait until the node is taken for dead.
// Handlers that sleep or wait for the store use no processor, so while that has
// room the gate admits more, up to a limit of memory.
//
// Its queue is in order of arrival at the node, and has two parts. The line has jobs that have
// their cell's turn. Requests feed it from the lobby, where all of a backlog but its front waits.
type Gate struct {
	few, most int
	// waited adds up all waits, in nanoseconds.
	waited atomic.Int64
	// held is when the last request came that a gateway had held.
	held atomic.Pointer[time.Time]

	mu     sync.Mutex
	inside int
	passed uint // without waiting
	line   line
	// lobby has the arrival of each request that waits to be called.
	lobby  []time.Time
	called chan struct{}
	flood  flood
	// shedThrough is the arrival of the last request that was called only to be refused.
	shedThrough  time.Time
	watching     bool
	lastAdmitted time.Time
	runnable     [1]metrics.Sample
	// crowded, if set, is as in app.Outside.
	crowded func() bool
	// simulated says that computing takes no time on the gate's clock.
	simulated bool
	shares
}

// NewGate returns a gate that never has more than so many jobs inside, apart from its Overdraft.
func NewGate(most int) *Gate {
	return &Gate{
		few: min(2*threads.Cores(), most), most: most, called: make(chan struct{}, math.MaxInt32),
		shares: shares{occupants: map[Occupant]bool{}, answered: map[string]time.Time{}, aside: map[context.Context]line{}},
	}
}

// Heed has the gate admit nobody while an app in other processes is crowded. This process's cores are idle then, so all of a backlog
// would come inside, where each job has a connection of SQLite's. Opening one takes several times as long as a request.
func (g *Gate) Heed(crowded func() bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.crowded = crowded
}

// batch is how many jobs are admitted in a tick while there is room. An app in other processes looks crowded only once they have reached it.
func (g *Gate) batch() int {
	const cautious = 8
	if g.crowded != nil {
		return cautious
	}
	return g.front()
}

// Most is how many jobs may be inside at once.
func (g *Gate) Most() int { return g.most }

// Inside is how many are now.
func (g *Gate) Inside() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.inside
}

// Waited adds up all waits at the gate.
func (g *Gate) Waited() time.Duration { return time.Duration(g.waited.Load()) }

// CatchUp lets the node fall further behind for a while. It is for a backlog that will soon end: a failover's, or that of a starved host which is in a rollout or about to be emptied.
func (g *Gate) CatchUp() { g.held.Store(new(time.Now())) }

func (g *Gate) catchingUp() bool {
	held := g.held.Load()
	return held != nil && time.Since(*held) < catchUpTime
}

func (g *Gate) patience() time.Duration {
	if g.catchingUp() {
		return catchUpWait
	}
	return maxGateWait
}

// front is how many jobs the lobby keeps in the line: enough to keep the cores busy for a tick.
func (g *Gate) front() int { return 4 * g.few }

// arrive takes a new request through the lobby, or refuses it. Its goroutine must not have allocated yet.
// While Go collects garbage, each goroutine pays for its first allocation with 64 KiB of marking, which takes longer
// than a request does. A growing line would so do all the marking at once, and on one core nothing else meanwhile.
func (g *Gate) arrive(now time.Time) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.lobby) == 0 {
		g.flood.noteCaughtUp()
	}
	g.shed(now)
	switch {
	case len(g.lobby) == 0 && len(g.line) < g.front():
		return nil
	case len(g.lobby) > 0 && now.Sub(g.lobby[0]) > g.patience():
		g.flood.noteRefusal(now)
		g.noteRefusal(now)
		return ErrNoCapacity
	}
	g.lobby = append(g.lobby, now)
	g.mu.Unlock()
	<-g.called
	g.mu.Lock()
	waited := time.Since(now)
	g.waited.Add(int64(waited))
	if !now.After(g.shedThrough) {
		return ErrNoCapacity
	}
	g.call() // This one may only go on to wait for its cell.
	if waited > 2*g.patience() {
		return ErrNoCapacity
	}
	return nil
}

// shed refuses the requests that have waited too long for a flood.
func (g *Gate) shed(now time.Time) {
	stale := g.flood.stale(g.lobby, g.few, now)
	// Safeguard: the backlog of a failover is no flood.
	if stale == 0 || g.catchingUp() {
		return
	}
	g.flood.noteRefusal(now)
	g.shedThrough, g.lobby = g.lobby[stale-1], g.lobby[stale:]
	for range stale {
		g.called <- struct{}{}
	}
}

// call lets the next request leave the lobby, if it is near the front.
func (g *Gate) call() {
	if len(g.lobby) > 0 && g.line.place(g.lobby[0]) < g.front() && !g.lineIsStale() {
		g.lobby = g.lobby[1:]
		g.called <- struct{}{}
	}
}

// lineIsStale reports whether, in a flood, enough jobs to fill the cores have waited long. With slow handlers, a full front would be most of a request's time.
func (g *Gate) lineIsStale() bool {
	now := time.Now()
	return g.flood.isOn(now) && g.line.place(now.Add(-floodWait)) >= g.few
}

// Enter waits for room. A cell sends one job at a time, so if each went to the back of the
// line, a busy cell would get one turn for each wait there. A zero arrived means now.
func (g *Gate) Enter(ctx context.Context, arrived time.Time) error {
	return g.EnterFrom(ctx, nil, arrived)
}

// EnterFrom is Enter for a job that may wait for data of the range with that tenure.
func (g *Gate) EnterFrom(ctx, tenure context.Context, arrived time.Time) error {
	g.mu.Lock()
	stepsAside := len(g.aside[tenure]) > 0 || g.exceedsShare(tenure)
	if !stepsAside && len(g.line) == 0 && g.hasRoom() {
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
	if ctx.Value(awaitedKey{}) != nil {
		arrived = awaitedArrival
	}
	w, longest := &waiter{cmp.Or(arrived, now), make(chan struct{})}, 2*g.patience()
	if stepsAside { // That is a wait for the store, and says nothing of the node's load.
		g.aside[tenure], longest = append(g.aside[tenure], w), MaxHeldUp
	} else {
		g.line.insert(w)
		defer func() { g.waited.Add(int64(time.Since(now))) }()
	}
	if !g.watching {
		g.watching = true
		go g.watch()
	}
	g.mu.Unlock()

	patience := time.NewTimer(longest)
	defer patience.Stop()
	select {
	case <-w.admitted:
		// Go runs a goroutine that was just woken first, so a chain of them would pass all others.
		runtime.Gosched()
		return nil
	case <-ctx.Done():
	case <-patience.C:
	}
	return g.giveUp(w, tenure)
}

// giveUp ends a wait. It returns nil if the job has been admitted meanwhile.
func (g *Gate) giveUp(w *waiter, tenure context.Context) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if aside := g.aside[tenure]; aside.remove(w) {
		g.setAside(tenure, aside)
		return ErrHeldUp
	}
	stillWaited := g.line.remove(w)
	if stillWaited {
		if time.Since(w.arrived) >= maxGateWait { // Otherwise its caller has left.
			g.noteRefusal(time.Now())
		}
		return ErrNoCapacity
	}
	return nil
}

// Leave gives up a place that Enter gave.
func (g *Gate) Leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.leave()
}

func (g *Gate) leave() {
	g.inside--
	if len(g.line) > 0 && g.hasRoom() {
		g.admit(1)
	}
	g.call()
}

// hasRoom reports whether few jobs are inside, or some core has no goroutine waiting for it.
func (g *Gate) hasRoom() bool {
	if g.crowded != nil && g.crowded() {
		return false
	}
	if g.inside < g.few {
		return true
	}
	return g.inside < g.limit() && g.readRunnable() < runtime.GOMAXPROCS(0)
}

// readRunnable counts the goroutines that wait for a core. The caller has mu.
func (g *Gate) readRunnable() int {
	if g.simulated {
		return 0
	}
	g.runnable[0].Name = "/sched/goroutines/runnable:goroutines"
	metrics.Read(g.runnable[:])
	return int(g.runnable[0].Value.Uint64())
}

// UseSimulatedTime is for a gate on a fake clock, which moves only while all of its goroutines are blocked. No core is then busy for
// any length of time, whatever other tests in the process do.
func (g *Gate) UseSimulatedTime() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.simulated = true
}

func (g *Gate) runnableGoroutines() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.readRunnable()
}

// cores is how many jobs that compute keep the processor busy.
func (g *Gate) cores() int { return max(g.few/2, 1) }

func (g *Gate) hasWaiters() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.line) > 0 || len(g.lobby) > 0
}

func (g *Gate) admit(n int) {
	for ; n > 0 && len(g.line) > 0 && g.inside < g.limit(); n-- {
		g.inside++
		g.lastAdmitted = time.Now()
		g.line.admitFirst()
	}
}

// watch moves the queue on when no job leaves, for as long as anybody waits.
func (g *Gate) watch() {
	for watching := true; watching; {
		time.Sleep(gateTick)
		g.mu.Lock()
		g.recallAside()
		if g.hasRoom() {
			g.admit(g.batch())
		} else if time.Since(g.lastAdmitted) > gateStall {
			g.admit(1)
		}
		g.evictAskers()
		g.call()
		watching = len(g.line) > 0 || len(g.lobby) > 0 || len(g.aside) > 0
		g.watching = watching
		g.mu.Unlock()
	}
}

// TakePlace paces the node's own work. It waits for a place in room, which is given back
// when the result is called, or after patience: work that slow is waiting, not computing.
func TakePlace(room chan struct{}, patience time.Duration) (giveBack func()) {
	room <- struct{}{}
	leave := sync.OnceFunc(func() { <-room })
	timer := time.AfterFunc(patience, leave)
	return func() {
		timer.Stop()
		leave()
	}
}
