package tasks

import (
	"context"
	"errors"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/overwrite"
)

// Runner runs the tasks of a node's cells, and takes in the news of those that run elsewhere.
type Runner struct {
	kernel  *kernel.Live
	roster  *Roster
	sender  *delivery.Sender
	sampler kernel.Sampler
	// life is the context of started tasks. It outlasts the kernel and the engine.
	life context.Context
	// fireTimer runs a cell's first timer, if that is due.
	fireTimer func(cell string)
	// lives is for tasks from sluice.Go, and afterlives for those that a deletion starts, which only their cell's departure ends.
	lives, afterlives *lives
	// overwrites is for detached requests on other nodes.
	overwrites overwrites
	// News from other nodes has lines of its own. Those nodes give up when a cell takes nothing of theirs, and this one's tasks may never pause.
	ownNews, relayedNews lines
}

// NewRunner runs started tasks until life ends.
func NewRunner(life context.Context, k *kernel.Live, roster *Roster, sender *delivery.Sender, sampler kernel.Sampler, fireTimer func(cell string)) *Runner {
	return &Runner{kernel: k, roster: roster, sender: sender, sampler: sampler, life: life, fireTimer: fireTimer, lives: newLives(k), afterlives: newLives(k)}
}

// wanted is the state of a call in which the app has asked for tasks.
type wanted struct {
	mu sync.Mutex
	// local are from sluice.Go, and started from sluice.Start.
	local   []app.Closure
	started []*started
	// first saves local an allocation.
	first [1]app.Closure
}

// running is the state of a task's own call.
type running struct {
	runner *Runner
	// started is set in a task from sluice.Start, and life in one from sluice.Go or in a detached request.
	started *started
	life    context.Context
	// deletes says that one of the task's transactions has asked to delete the cell.
	deletes atomic.Bool
	// transacts says that the task has asked for a transaction.
	transacts atomic.Bool
}

// Go implements sluice.Go.
func Go(c *kernel.Call, task app.Closure) {
	c.NoteEffect()
	w := kernel.State[wanted](c)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.local == nil {
		w.local = w.first[:0]
	}
	w.local = append(w.local, task)
}

// Committed runs the tasks of a transaction, and ends those of a life that it has ended.
func (rn *Runner) Committed(c *kernel.Call, proof engine.Proof) {
	cell, tenure := c.Cell, c.View.Tenure()
	if c.Overwrites {
		rn.overwrites.note(cell, rn.kernel.Clock.Now())
		rn.lives.end(cell)
		rn.roster.recheck(cell)
	}
	w := kernel.StateIfAny[wanted](c)
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	cause := c.View.Onward()
	for _, task := range w.local {
		own := &running{runner: rn}
		var until context.Context
		if c.Overwrites { // It may tidy up outside, but has no cell.
			own.life, until = over(), rn.afterlives.of(tenure, cell)
		} else {
			own.life = rn.lives.of(tenure, cell)
			until = own.life
		}
		run := func(ctx context.Context, c *kernel.Call) error {
			return c.Notify(ctx, app.Event{Kind: app.OnTask, Closure: task})
		}
		go func() {
			_ = rn.kernel.RunTask(until, proof, kernel.Task{Cell: cell, Route: "Go", Cause: cause, Closure: task, State: own, Run: run}) // Nobody waits for it.
		}()
	}
	for _, t := range w.started {
		rn.roster.add(cell, t)
		go rn.runStarted(cell, tenure, proof, t)
	}
}

// commitInOwnTurn is kernel.Commit that waits for its turn however long that takes.
func commitInOwnTurn[T any](ctx context.Context, k *kernel.Live, cell string, j kernel.Job[T]) (none T, _ engine.Proof, _ error) {
	j.Arrived = time.Now()
	turn, err := k.Scheduler.EnterForTask(ctx, cell)
	if err != nil {
		return none, nil, err
	}
	defer turn.Leave()
	return kernel.CommitInTurn(ctx, k, turn, j)
}

// commitBetweenStalls is commitInOwnTurn, but holds no turn while the app's process is stalled.
func commitBetweenStalls[T any](ctx context.Context, k *kernel.Live, cell string, j kernel.Job[T]) (none T, _ engine.Proof, _ error) {
	for {
		result, proof, err := commitInOwnTurn(ctx, k, cell, j)
		stall, stalled := errors.AsType[app.StalledError](err)
		if !stalled {
			return result, proof, err
		}
		select {
		case <-stall.Over:
		case <-ctx.Done():
			return none, nil, context.Cause(ctx)
		}
	}
}

// Transact implements sluice.Transact.
func Transact(ctx context.Context, c *kernel.Call, f app.Closure) error {
	task := kernel.StateIfAny[running](c)
	switch {
	case c.DB != nil:
		return errors.New("sluice.Transact is for tasks: a handler is already in its cell's transaction")
	case task == nil:
		return errors.New("sluice.Transact is for tasks: App.Admit and App.OnSignal cannot touch the cell")
	}
	k := task.runner.kernel
	task.transacts.Store(true)
	// The goroutines that a transaction starts go on to serve other cells, so they must not inherit the task's label.
	pprof.SetGoroutineLabels(context.Background())
	defer pprof.SetGoroutineLabels(ctx)
	k.Stats.Touch()
	failure, proof, err := commitBetweenStalls(ctx, k, c.Cell, kernel.Job[error]{
		Run: func(in *kernel.Call) (error, error) {
			if err := task.outlived(in); err != nil {
				return nil, err
			}
			in.View.CausedBy(c.View.Onward())
			in.Caller = c.Caller
			defer func() { task.deletes.CompareAndSwap(false, overwrite.IsDeleting(in)) }()
			return nil, in.RunApp(kernel.Event{Kind: "Transact"}, func(ctx context.Context) error {
				return in.Notify(ctx, app.Event{Kind: app.OnTransact, Closure: f})
			})
		},
		Undone: func(_ *kernel.Call, _, failure error) (error, error) { return failure, nil },
	})
	if err != nil {
		return task.explain(err)
	}
	// The app's error may tell what it read, so it too waits for the proof.
	err = kernel.Prove(engine.WithoutLease(ctx), proof)
	if cause := context.Cause(ctx); err != nil && (errors.Is(cause, errLifeOver) || errors.Is(cause, errUnwanted)) { // Perhaps by this very transaction.
		err = kernel.Prove(engine.WithoutLease(k.Context()), proof)
	}
	if err != nil {
		return err
	}
	return failure
}
