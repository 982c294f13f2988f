package timers

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/hold"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
)

const (
	// Tick is how often the loop looks for timers that are due.
	Tick = 50 * time.Millisecond
	// socketsEvery is how often it also looks for cells that have sockets which nothing watches.
	socketsEvery = 100 * Tick
	// maxFiring bounds the cells whose timers run at once, not counting those that have taken over a Tick.
	maxFiring = 64
	// maxQueued bounds the cells that are being seen to while the node has a backlog, so that a burst does not have a goroutine for each.
	maxQueued = 2 * maxFiring
	// refusalLasts is for how long a refusal is reported. A timer that is refused is tried again well within it.
	refusalLasts = mostAfterRefusal + 10*time.Second
)

// Loop fires the timers of a node's cells.
type Loop struct {
	kernel  *kernel.Live
	table   *Table
	holds   *hold.Holds
	sampler kernel.Sampler
	// retriedFor is the last release that RetryFailed was given.
	retriedFor atomic.Int64
	// gains is the engine's count at the last NoteRanges.
	gains atomic.Uint64
	// overQuota is when the storage quota last refused a timer's transaction.
	overQuota atomic.Pointer[time.Time]
	// begun and ended count firings and greetings.
	begun, ended atomic.Uint64
}

// NewLoop returns one that does nothing until Run is called.
func NewLoop(k *kernel.Live, table *Table, holds *hold.Holds, sampler kernel.Sampler) *Loop {
	return &Loop{kernel: k, table: table, holds: holds, sampler: sampler}
}

// Run runs the timers of the node's cells as they fall due, until the node stops.
func (l *Loop) Run() {
	var busy sync.Map // the cells that are being seen to
	var underWay atomic.Int64
	room := make(chan struct{}, maxFiring)
	for sockets, rest := time.Now(), Tick; l.tick(rest) == nil; rest = l.doze() {
		due := l.kernel.Engine.Due(l.kernel.Calendar.ForTimers().UnixMilli())
		if l.kernel.App.Has(app.OnClose) && time.Since(sockets) >= socketsEvery {
			sockets = time.Now()
			due = append(due, slices.DeleteFunc(l.kernel.Engine.OwingClose(), l.table.Watched)...)
		}
		for _, cell := range due {
			if l.holds.IsHeld(cell) {
				continue
			}
			_, taken := busy.LoadOrStore(cell, nil)
			if taken {
				continue
			}
			l.awaitShortBacklog(&underWay)
			makeRoom := sched.TakePlace(room, Tick)
			underWay.Add(1)
			go func() {
				err := l.fireDue(cell)
				underWay.Add(-1)
				makeRoom()
				if err != nil && !kernel.IsMoved(err) {
					l.kernel.Complain("a timer has to wait", cell, err)
					_ = clock.Sleep(l.kernel.Context(), l.kernel.Clock, Retry.First)
				}
				busy.Delete(cell)
			}()
		}
	}
}

// OverQuota reports whether the storage quota holds back a timer.
func (l *Loop) OverQuota() bool {
	last := l.overQuota.Load()
	return last != nil && time.Since(*last) < refusalLasts
}

// Activity returns how many firings and greetings have ended, and whether any is under way.
func (l *Loop) Activity() (ended uint64, underWay bool) {
	ended = l.ended.Load()
	return ended, l.begun.Load() != ended
}

// awaitShortBacklog returns once another cell's timers would not only lengthen the node's backlog, or the node has stopped.
func (l *Loop) awaitShortBacklog(underWay *atomic.Int64) {
	for underWay.Load() >= maxQueued && l.kernel.Scheduler.Backlog() >= maxQueued {
		if l.tick(Tick) != nil {
			return
		}
	}
}

// tick waits for rest. It is the node's only one, so it also has the memory watched.
func (l *Loop) tick(rest time.Duration) error {
	if err := clock.Sleep(l.kernel.Context(), l.kernel.Clock, rest); err != nil {
		return err
	}
	l.kernel.WatchMemory()
	return nil
}

// fireDue runs a cell's due timers, each in a transaction. Nobody waits for an
// answer, so it waits for a proof only now and then, lest it run far ahead of the store.
func (l *Loop) fireDue(cell string) error {
	const unproved = 64
	for count := 1; ; count++ {
		l.kernel.Stats.Touch()
		fired, proof, err := l.fireNext(cell)
		if err == nil && count%unproved == 0 {
			err = kernel.Prove(l.kernel.Context(), proof)
		}
		if !fired || err != nil {
			return err
		}
	}
}

// FireOne runs a cell's first timer now, if that is due. If it fails, the loop tries again.
func (l *Loop) FireOne(cell string) { _, _, _ = l.fireNext(cell) }

// fireNext runs a cell's first timer, and reports whether that was due. One whose refusal may last is postponed in the same turn.
func (l *Loop) fireNext(cell string) (bool, engine.Proof, error) {
	l.begun.Add(1)
	defer l.ended.Add(1)
	ctx, arrived := l.kernel.Context(), time.Now()
	turn, err := l.kernel.Scheduler.Enter(ctx, sched.Timer, cell, 0)
	if err != nil {
		return false, nil, err
	}
	defer turn.Leave()
	fire := kernel.Job[bool]{Run: l.unlessHeld(l.table.Fire), Undone: postponeFailed, Observer: l.sampler.ObserverOf(nil), Arrived: arrived}
	fired, proof, refusal := kernel.CommitInTurn(ctx, l.kernel, turn, fire)
	if errors.Is(refusal, engine.ErrFull) {
		l.overQuota.Store(new(time.Now()))
	}
	// Safeguard: a timer that is refused holds up no other.
	if !kernel.IsLasting(refusal) {
		return fired, proof, refusal
	}
	stepAside := l.unlessHeld(func(c *kernel.Call) (bool, error) { return postponeRefused(c, refusal) })
	postponed, proof, err := kernel.CommitInTurn(ctx, l.kernel, turn, kernel.Job[bool]{Run: stepAside, Arrived: arrived})
	if !postponed || err != nil {
		return false, nil, refusal
	}
	return true, proof, nil
}

func (l *Loop) unlessHeld(run func(*kernel.Call) (bool, error)) func(*kernel.Call) (bool, error) {
	return func(c *kernel.Call) (bool, error) {
		// Safeguard: a held cell fires no timer.
		if l.holds.IsHeld(c.Cell) || c.IsFrozen() {
			return false, nil
		}
		return run(c)
	}
}
