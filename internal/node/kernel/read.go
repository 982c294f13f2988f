package kernel

import (
	"context"
	"errors"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/sched"
)

// ErrNeedsTurn refuses to run the app on a snapshot of a cell that has yet to be made or migrated. The job can go to [Commit] instead.
const ErrNeedsTurn = Refusal("the cell must be migrated before it can be read")

// ReadJob is a job that only reads. Nothing that its session writes is kept, and [Hooks] and [LiveHooks] have no part in its end.
type ReadJob[T any] struct {
	Job[T]
	// Scans is for a job that runs no code of the app's, and may read all of a large cell. It ends
	// when its caller's context does, not after a handler's time, and takes no slot for large values.
	Scans bool
}

// Read is [Commit] for a job that runs on a snapshot of its cell's latest commit. It takes no turn, so it neither waits
// for the cell's other jobs nor holds them up. Nothing that it has learnt may leave the node before [Prove] has succeeded.
func Read[T any](ctx context.Context, k *Live, class sched.Class, cell string, j ReadJob[T]) (result T, proof engine.Proof, err error) {
	if j.Arrived.IsZero() {
		j.Arrived = time.Now()
	}
	for again := true; again; again = errors.Is(err, errTenureOver) || errors.Is(err, engine.ErrOutdated) {
		result, proof, err = readOnce(ctx, k, class, cell, j)
	}
	if isCutShort(err) && j.Undone != nil {
		failure := k.cutShort(cell, err)
		settle := Job[T]{Arrived: j.Arrived, Run: func(c *Call) (none T, _ error) { return j.Undone(c, none, failure) }}
		return Read(ctx, k, class, cell, ReadJob[T]{Job: settle})
	}
	return result, proof, err
}

func readOnce[T any](caller context.Context, k *Live, class sched.Class, cell string, j ReadJob[T]) (none T, _ engine.Proof, _ error) {
	reader, err := k.Scheduler.EnterReader(caller, class, cell, j.Bytes)
	if err != nil {
		return none, nil, err
	}
	defer reader.Leave()
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(errReturned)
	limit := time.AfterFunc(k.HandlerTime(), func() { cancel(ErrTimeout) })
	defer limit.Stop()
	snapshot, err := k.Engine.Snapshot(ctx, cell)
	if err != nil {
		return none, nil, k.Refusal(err)
	}
	defer snapshot.Close()
	if err := reader.PassGate(caller, snapshot.Tenure(), j.Arrived); err != nil {
		return none, nil, err
	}
	v := &View{
		Reading: snapshot, Cell: cell, stamp: k.stampUnder(snapshot.Release()), BeganAge: snapshot.Age(), began: time.Now(),
		ctx: ctx, cancel: cancel, moved: new(sched.Meter), class: class,
	}
	if inTime := limit.Stop(); !inTime || caller.Err() != nil || j.Expires.Passed() {
		k.Scheduler.GateOf(class).Leave()
		return none, nil, sched.ErrExpired
	}
	if j.Scans {
		defer context.AfterFunc(caller, func() { cancel(context.Cause(caller)) })()
	} else {
		*v.moved = k.Scheduler.SlotsOf(class).Meter(cell)
		limit.Reset(k.HandlerTime())
	}
	defer v.moved.Release()
	o, readErr := supervise(k, v, snapshot.Context(), nil, func() outcome[T] { return work(k, v, j.Job) })
	if errors.Is(context.Cause(ctx), ErrTimeout) {
		reader.NoteOutOfTime()
	}
	span := k.traceRun(v, "handler", j.Arrived, o.err)
	switch {
	case errors.Is(o.err, errTenureOver):
		return none, nil, o.err
	case readErr != nil:
		return none, nil, k.Refusal(readErr)
	}
	if call, counts := k.record(v, j.Spent, o.err); counts {
		k.tellOutcome(cell, call, o.err)
	}
	if o.err != nil {
		return none, nil, o.err
	}
	proof, err := endRead(k, snapshot, o, j.Observer)
	if err == nil {
		k.traceSave(span, proof, false)
	}
	return o.result, proof, err
}

// endRead is commitOutcome for a read.
func endRead[T any](k *Live, snapshot engine.Snapshot, o outcome[T], observer Observer) (engine.Proof, error) {
	var after func(any, engine.Proof)
	if observer != nil {
		after = observer.BeforeCommit(o.call, snapshot, nil)
	}
	proof, err := snapshot.Commit(nil)
	if err != nil {
		return nil, k.Refusal(err)
	}
	if after != nil {
		after(o.result, proof)
	}
	return proof, nil
}

// isSnapshot reports whether the view is that of a [Read].
func (v *View) isSnapshot() bool {
	_, is := v.Reading.(engine.Snapshot)
	return is
}

// ForbidWrites has the app's run fail with app.ErrReadOnly if it writes from now on. [Call.RunApp] does that itself on a snapshot.
func (c *Call) ForbidWrites() {
	c.readOnly.Store(true)
	c.DB.ForbidWrites(app.ErrReadOnly)
}

// beginRead is what RunApp does first on a snapshot.
func (c *Call) beginRead() error {
	// Safeguard: a read migrates its cell in a turn.
	if IsEmpty(c.View.Info()) || c.DB.Migrations() < len(c.App.Migrations) {
		return ErrNeedsTurn
	}
	c.ForbidWrites()
	return nil
}

// checkEffect fails the call's session if the app may not have the effect now.
func (c *Call) checkEffect(e app.Effect) error {
	// Safeguard: a read-only request has no effect.
	if c.readOnly.Load() && e.Writes() {
		c.DB.Fail(app.ErrReadOnly)
		return app.ErrReadOnly
	}
	return c.checkMemos(e)
}
