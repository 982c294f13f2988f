package tasks

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/tracing"
)

// Stay counts a detached request among the tasks that a retired node waits for, until leave is called.
func (rn *Runner) Stay(cell string) (leave func()) {
	entry := &started{timer: rand.Text(), began: time.Now(), news: clock.NewBell()} // No cell has that timer.
	rn.roster.add(cell, entry)
	return func() { rn.roster.remove(cell, entry) }
}

// Detached is the task of a detached request. It belongs to its cell's present life, as one from sluice.Go does, but has a grace after a move.
type Detached struct {
	cell string
	own  running
	// joined is a reading of the kernel's clock.
	joined time.Duration
}

// NewDetached returns one that has yet to join its cell.
func (rn *Runner) NewDetached(cell string) *Detached {
	return &Detached{cell: cell, own: running{runner: rn}}
}

// Join is called in the cell's turn. It returns a context that ends when the cell moves, or is deleted, replaced or restored.
func (d *Detached) Join(c *kernel.Call) (life context.Context) {
	d.own.life, d.joined = d.own.runner.lives.of(c.View.Tenure(), d.cell), d.own.runner.kernel.Clock.Now()
	return d.own.life
}

// MayHaveSaved reports whether the request has asked for a transaction, which no later failure undoes.
func (d *Detached) MayHaveSaved() bool { return d.own.transacts.Load() }

// Name implements app.Closure.
func (*Detached) Name() string { return "Serve" }

// Run is kernel.Live.RunTask. It calls end, which must end ctx, once the request may not go on.
func (d *Detached) Run(ctx context.Context, end context.CancelCauseFunc, cause tracing.Cause, run func(context.Context, *kernel.Call) error) error {
	k, life := d.own.runner.kernel, d.own.life
	defer context.AfterFunc(life, func() {
		grace := time.Duration(k.Limits.GraceMillis) * time.Millisecond
		if !errors.Is(context.Cause(life), errLifeOver) {
			end(d.awaitEndAfterMove(ctx, grace))
			return
		}
		if d.own.deletes.Load() { // One that deletes its own cell has yet to answer.
			_ = clock.Sleep(ctx, k.Clock, grace) // Either end is that of the grace.
		}
		end(errLifeOver)
	})()
	return k.RunTask(ctx, kernel.Proved{}, kernel.Task{Cell: d.cell, Cause: cause, Closure: d, State: &d.own, Run: run})
}

// awaitEndAfterMove returns why a request whose cell has moved may go on no longer.
func (d *Detached) awaitEndAfterMove(ctx context.Context, grace time.Duration) error {
	rn := d.own.runner
	ctx, end := context.WithCancel(ctx)
	defer end()
	go func() {
		defer end()
		_ = clock.Sleep(ctx, rn.kernel.Clock, grace) // Either end is that of the grace.
	}()
	if rn.awaitOverwrite(ctx, d.cell, d.joined) {
		return errLifeOver
	}
	return errGraceOver
}

func (r *running) hasMoved() bool {
	return r.life != nil && r.life.Err() != nil && !errors.Is(context.Cause(r.life), errLifeOver)
}

// explain says so if a transaction has had no effect because its cell has moved.
func (r *running) explain(err error) error {
	if fenced, _ := errors.AsType[kernel.FencedError](err); r.hasMoved() || kernel.IsMoved(err) || fenced.HasMoved() {
		return fmt.Errorf("%w (%w)", app.ErrMoved, err)
	}
	return err
}
