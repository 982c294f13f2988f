package kernel

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/sched"
)

const (
	// ErrUnanswered ends a call whose question to another cell has had no answer.
	ErrUnanswered = Refusal("a question to another cell had no answer")
	// errMigratesApart keeps the app from running until its cell's migrations are committed.
	errMigratesApart = Refusal("the cell must first be migrated by a commit of its own")
)

// askAgain paces the repeats of a question that is refused.
var askAgain = backoff.Policy{First: 100 * time.Millisecond, Most: time.Second}

// AwaitOtherCell runs wait, which the app has asked for with ctx. The time that this takes is not the app's. Unless the app
// has stopped waiting, a failure ends the call as that of a read from the store does. So does the end of patience, or of most of the call's time.
//
// An app whose ctx has an earlier deadline, or is app.Raced, is ready to go on without an answer. So wait is repeated for as long as the app waits, within that patience.
func (c *Call) AwaitOtherCell(ctx context.Context, patience time.Duration, wait func(context.Context) error) error {
	if err := c.WhileAppRuns(func() error { return nil }); err != nil {
		return err
	}
	v := c.View
	isTask := v.ctx == nil
	if !isTask {
		patience = min(patience, (c.HandlerTime()-time.Since(v.began))*9/10)
	}
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	// On a copy, a failure says that the trial lacks the answer, and must end the run.
	deadline, limited := ctx.Deadline()
	insists := (limited && time.Until(deadline) < patience || app.IsRaced(ctx)) && !isTask && !c.Rehearsing()
	v.asking.begin()
	err := wait(waiting)
	// Safeguard: a handler that asks with a deadline goes on.
	for tries := 1; insists && err != nil && clock.Sleep(waiting, clock.System(), askAgain.After(tries)) == nil; tries++ {
		err = wait(waiting)
	}
	v.asking.end()
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	}
	err = fmt.Errorf("%w: %w", ErrUnanswered, err)
	// Safeguard: a call without its answer is refused.
	if !isTask {
		return c.WhileAppRuns(func() error { return v.abort(err) })
	}
	return err
}

// abort ends the view's transaction, which is refused with err. It returns err.
func (v *View) abort(err error) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.closed && v.err == nil {
		v.err = err
		v.cancel(err)
	}
	return err
}

// waits adds up the time for which at least one wait has been under way.
type waits struct {
	mu    sync.Mutex
	count int
	since time.Time
	past  time.Duration
}

func (w *waits) begin() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.count++; w.count == 1 {
		w.since = time.Now()
	}
}

func (w *waits) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.count--; w.count == 0 {
		w.past += time.Since(w.since)
	}
}

func (w *waits) total() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.count == 0 {
		return w.past
	}
	return w.past + time.Since(w.since)
}

// lookForMigration paces a read that waits for its cell's.
var lookForMigration = backoff.Policy{First: time.Millisecond, Most: 50 * time.Millisecond}

// ReadMigrated is [Read] for a question. If the cell lacks a migration, it has that applied, and reads as soon as anybody has committed it.
//
// In an app that answers questions, a cell's migrations are committed before its handler runs. So whoever has the turn of
// a cell that lacks one is running no handler, and cannot be waiting for the cell that asks.
//
// It likewise waits for a restored cell's OnRestore. That may ask, but its own questions wait for no other OnRestore.
func ReadMigrated[T any](ctx context.Context, k *Live, cell string, j Job[T]) (result T, proof engine.Proof, err error) {
	if result, proof, err = Read(ctx, k, sched.Question, cell, ReadJob[T]{Job: j}); !errors.Is(err, ErrNeedsTurn) {
		return result, proof, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	migrated := make(chan error, 1)
	for tries, migrating := 1, false; errors.Is(err, ErrNeedsTurn); tries++ {
		if !migrating {
			migrating = true
			go func() { migrated <- k.Migrate(sched.Awaited(ctx), cell) }()
		}
		var failure error
		select {
		case failure = <-migrated:
			migrating = false
		case <-time.After(lookForMigration.After(min(tries, 16))):
		}
		result, proof, err = Read(ctx, k, sched.Question, cell, ReadJob[T]{Job: j})
		if failure != nil && errors.Is(err, ErrNeedsTurn) {
			return result, nil, failure
		}
	}
	return result, proof, err
}

// Migrate commits the migrations that a cell lacks, in its turn. One that fails is evidence on the release.
func (k *Live) Migrate(ctx context.Context, cell string) error {
	var view atomic.Pointer[View]
	migrate := migrationJob(&view).Run
	_, _, err := CommitRequest(ctx, k, cell, Job[struct{}]{Run: func(c *Call) (struct{}, error) {
		if err := c.checkRestored(); err != nil {
			return struct{}{}, err
		}
		return migrate(c)
	}})
	if v := view.Load(); v != nil {
		k.NoteMigration(v)
	}
	return err
}

// migrationJob migrates a cell, if it exists, and leaves its view for Live.NoteMigration.
func migrationJob(view *atomic.Pointer[View]) Job[struct{}] {
	return Job[struct{}]{Run: func(c *Call) (struct{}, error) {
		if view.Store(c.View); IsEmpty(c.View.Info()) {
			return struct{}{}, nil
		}
		return struct{}{}, c.MigrateOnly()
	}}
}

// migrateApart follows errMigratesApart, in the same turn. If a migration fails, the job is left to meet that failure itself.
func migrateApart(ctx context.Context, k *Live, turn sched.Turn, arrived time.Time) error {
	var view atomic.Pointer[View]
	j := migrationJob(&view)
	j.Arrived = arrived
	_, _, err := Attempt(ctx, k, turn, j)
	if errors.As(err, new(unmigrated)) {
		return nil
	}
	if v := view.Load(); v != nil {
		k.NoteMigration(v)
	}
	return err
}
