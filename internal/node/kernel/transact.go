package kernel

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/link"
)

// Job is the work of one transaction. Its functions may run more than once, and
// may be abandoned while they run, so they give their results only by returning them.
type Job[T any] struct {
	// Run does the work. If it fails, all that it wrote is undone.
	Run func(*Call) (T, error)
	// Undone, if set, then settles the matter in a clean session. Its error is a refusal.
	Undone func(c *Call, partial T, failure error) (T, error)
	// Expires, unless zero, is the last moment at which the job may begin.
	Expires link.Deadline
	// Arrived gives a request its place at the gate. Zero means now.
	Arrived time.Time
	// Bytes is the memory that the job holds while it waits.
	Bytes int64
	// Spent is the time that the app has had for the job already.
	Spent time.Duration
	// roomMade says that the cell's recorded answers have given way to the job already.
	roomMade bool
	// migrated says that the cell's migrations have had a transaction of their own already.
	migrated bool
	// avoidsHeavy has it fail with errHeavy, before it waits for the processor, if its cell has such a migration ahead.
	avoidsHeavy bool
	// Blind jobs get a session on an empty cell, so they work on one that is damaged.
	Blind bool
	// Observer, if set, sees the job's transaction.
	Observer Observer
}

// Transact runs a job on a cell, and returns once the result is safe to show.
func Transact[T any](ctx context.Context, k *Live, class sched.Class, cell string, j Job[T]) (T, error) {
	result, proof, err := Commit(ctx, k, class, cell, j)
	if err == nil {
		err = Prove(ctx, proof)
	}
	return result, err
}

// Commit runs a job up to its commit point, after which the cell's next job may
// begin. After an error the job has had no effect. Once the job has begun, ctx
// no longer matters: a caller's impatience must not become the app's recorded answer.
func Commit[T any](ctx context.Context, k *Live, class sched.Class, cell string, j Job[T]) (result T, proof engine.Proof, err error) {
	if j.Arrived.IsZero() {
		j.Arrived = time.Now()
	}
	turn, err := k.Scheduler.Enter(ctx, class, cell, j.Bytes)
	if err != nil {
		return result, nil, err
	}
	defer turn.Leave()
	return CommitInTurn(ctx, k, turn, j)
}

// CommitInTurn is Commit for a caller that has the cell's turn.
func CommitInTurn[T any](ctx context.Context, k *Live, turn sched.Turn, j Job[T]) (result T, proof engine.Proof, err error) {
	result, proof, err = Attempt(ctx, k, turn, j)
	// After a tenure, the next Begin learns where the cell went, or that it stayed.
	for errors.Is(err, errTenureOver) || errors.Is(err, errCrowded) || errors.Is(err, errMigratesApart) || errors.Is(err, errOwesOnRestore) {
		if errors.Is(err, errOwesOnRestore) {
			if err = runOnRestore(ctx, k, turn, j.Arrived); err != nil {
				return result, nil, err
			}
		}
		if errors.Is(err, errMigratesApart) {
			if err = migrateApart(ctx, k, turn, j.Arrived); err != nil {
				continue
			}
			j.migrated = true
		}
		if crowded, ok := errors.AsType[crowdedError](err); ok {
			err = k.liveHooks.MakeRoom(ctx, turn, crowded.excess)
			if err != nil && !errors.Is(err, errTenureOver) {
				return result, nil, k.Refusal(err)
			}
			j.roomMade = err == nil
		}
		result, proof, err = Attempt(ctx, k, turn, j)
	}
	if isCutShort(err) && j.Undone != nil {
		failure := k.cutShort(turn.Cell(), err)
		settle := Job[T]{Arrived: j.Arrived, Run: func(c *Call) (none T, _ error) { return j.Undone(c, none, failure) }}
		return Attempt(ctx, k, turn, settle)
	}
	return result, proof, err
}

// isCutShort reports whether a job's worker never came to an end of its own, and so has not settled the job.
func isCutShort(err error) bool {
	_, overdue := errors.AsType[overdueError](err)
	return overdue || errors.Is(err, ErrTimeout) || errors.Is(err, ErrGoexit)
}

// cutShort logs that a handler was, and returns what its client is told.
func (k *Live) cutShort(cell string, failure error) error {
	if errors.Is(failure, ErrTimeout) {
		failure = fmt.Errorf("%w: the limit is %v", ErrTimeout, k.HandlerTime())
	}
	k.Complain("a handler was abandoned", cell, failure)
	return failure
}

// outcome is what a worker made of a job.
type outcome[T any] struct {
	result T
	call   *Call
	change *engine.Change
	err    error
}

// Attempt runs a job once. The caller has the cell's turn.
func Attempt[T any](caller context.Context, k *Live, turn sched.Turn, j Job[T]) (none T, _ engine.Proof, _ error) {
	ctx, cancel := context.WithCancelCause(engine.Detached(caller))
	defer cancel(errReturned)
	parts := &struct { // They share one allocation.
		moved sched.Meter
		view  View
	}{moved: k.Scheduler.Large.Meter(turn.Cell())}
	moved, v := &parts.moved, &parts.view
	limit := time.AfterFunc(k.HandlerTime(), func() { cancel(ErrTimeout) })
	defer limit.Stop()

	defer moved.Release() // The view is closed by then, and adds no more.
	if err := moved.Add(caller, j.Bytes); err != nil {
		return none, nil, err
	}
	leaveUploads, err := k.Scheduler.Uploads.Enter(caller, j.Bytes)
	if err != nil {
		return none, nil, err
	}
	defer leaveUploads()
	holdUps := turn.HoldUps()
	holdUps.Begin()
	txn, err := k.Engine.Begin(ctx, turn.Cell())
	holdUps.End()
	if err != nil {
		return none, nil, k.Refusal(err)
	}
	if j.avoidsHeavy && k.heavy.isAhead(txn.Info()) {
		return none, nil, errHeavy
	}
	if err := k.Scheduler.Gate.EnterFrom(caller, txn.Tenure(), turn.PlaceAtGate(j.Arrived)); err != nil {
		return none, nil, err
	}
	if j.avoidsHeavy && k.heavy.isAhead(txn.Info()) { // The node may have seen its first meanwhile.
		k.Scheduler.Gate.Leave()
		return none, nil, errHeavy
	}
	*v = View{Reading: txn, Cell: turn.Cell(), stamp: k.stampUnder(txn.Release()), BeganAge: txn.Age(), began: time.Now(), ctx: ctx, cancel: cancel, moved: moved, holdUps: holdUps}
	if !j.migrated {
		v.migrationsOfRows = &k.migrationsOfRows
	}
	inTime := limit.Stop()
	if !inTime || caller.Err() != nil || j.Expires.Passed() {
		k.Scheduler.Gate.Leave()
		return none, nil, sched.ErrExpired
	}
	limit.Reset(k.HandlerTime()) // The handler has all of its time.
	o, readErr := supervise(k, v, txn.Tenure(), txn, func() outcome[T] { return work(k, v, j) })
	span := k.traceRun(v, "handler", j.Arrived, o.err)
	k.heavy.note(v)
	leaveUploads() // A commit may wait for long, and needs only the patch.
	switch {
	case errors.Is(o.err, errTenureOver), errors.Is(o.err, errCrowded):
		return none, nil, o.err
	case errors.Is(readErr, sched.ErrOverloaded) && v.migrating.Load() != nil: // Large cells' migrations take turns for memory.
		return none, nil, sched.ErrHeldUp
	case readErr != nil:
		return none, nil, k.Refusal(readErr)
	}
	call, counts := k.record(v, j.Spent, o.err)
	var proof engine.Proof
	if err = o.err; err == nil {
		holdUps.Begin()
		proof, err = commitOutcome(k, txn, o, j.Observer)
		holdUps.End()
	}
	if counts {
		k.tellOutcome(v.Cell, call, err)
	}
	if err != nil {
		return none, nil, err
	}
	k.traceSave(span, proof, o.change != nil)
	return o.result, proof, nil
}

// commitOutcome is the commit point of a job that has succeeded.
func commitOutcome[T any](k *Live, txn engine.Txn, o outcome[T], observer Observer) (engine.Proof, error) {
	var after [2]func(any, engine.Proof)
	after[0] = k.liveHooks.BeforeCommit(o.call, txn, o.change)
	if observer != nil {
		after[1] = observer.BeforeCommit(o.call, txn, o.change)
	}
	proof, err := commitThroughSplits(txn, o.change)
	if errors.Is(err, ErrTimeout) { // A commit waits only while the node is behind with saving.
		err = engine.ErrOverloaded
	}
	if err != nil {
		return nil, k.Refusal(err)
	}
	if o.change != nil && o.change.Wake != txn.Info().Wake { // However long ago its work began, a preview must not sleep through this.
		k.Stats.Touch()
	}
	k.noteCommit(o.call, o.change)
	k.liveHooks.Committed(o.call, proof)
	for _, f := range after {
		if f != nil {
			f(o.result, proof)
		}
	}
	return proof, nil
}

// commitThroughSplits commits again whenever a split has ended the upload of a large change, so that the handler need not run again.
func commitThroughSplits(txn engine.Txn, change *engine.Change) (engine.Proof, error) {
	for tried := txn.Tenure(); ; {
		proof, err := txn.Commit(change)
		if _, moved := errors.AsType[*engine.MovedError](err); !moved {
			return proof, err
		}
		next, stays := txn.FollowSplit()
		if !stays || next == tried {
			return nil, err
		}
		tried = next
	}
}

// supervise runs f in another goroutine, and abandons it when v's context or tenure
// ends. Either way it closes v, and gives up the caller's place at the gate. Followed, unless nil, goes on after a split.
func supervise[T any](k *Live, v *View, tenure context.Context, followed engine.Txn, f func() outcome[T]) (o outcome[T], readErr error) {
	gate := k.Scheduler.GateOf(v.class)
	if v.occupant.view, v.occupant.gate = v, gate; v.Reading != nil {
		v.occupant.tenure = v.Tenure()
	}
	gate.Watch(&v.occupant)
	done := make(chan outcome[T], 1)
	k.workers.Go(func() {
		// This also runs if the app calls runtime.Goexit.
		o := outcome[T]{err: ErrGoexit}
		defer unlessDying(func() {
			k.Running.returned(v)
			done <- o
		})
		o = f()
	})
	for waiting := true; waiting; {
		waiting = false
		select {
		case o = <-done:
		case <-v.ctx.Done():
		case <-tenure.Done():
			if followed != nil {
				tenure, waiting = followed.FollowSplit()
			}
			if !waiting {
				v.cancel(errTenureOver)
			}
		}
	}
	readErr = v.close()
	gate.LeaveWatched(&v.occupant)
	if cause := context.Cause(v.ctx); cause != nil {
		o.err = cause // Whatever an interrupted handler answered is not its answer.
		// An eviction says no more of the app than a failed read does.
		if readErr == nil && errors.Is(cause, sched.ErrOverloaded) {
			readErr = cause
		}
		timedOut := errors.Is(cause, ErrTimeout)
		var deadlock error
		if timedOut {
			deadlock = k.Runtime.Deadlock()
		}
		if deadlock != nil {
			v.complain(k, "a handler will never return", deadlock)
		}
		swamped := k.Running.abandon(v, timedOut, deadlock != nil)
		if swamped {
			k.stop(errors.New("too many handlers ignore their context and never return"))
		}
	}
	return o, readErr
}

// work runs a job, and settles it if it fails.
func work[T any](k *Live, v *View, j Job[T]) outcome[T] {
	v.arrived = j.Arrived
	o := inSession(k.newCall(v), j.Blind, j.Run)
	if o.err == nil || v.ctx.Err() != nil || isRefusal(o.err) {
		return o
	}
	if full, ok := errors.AsType[*celldb.FullError](o.err); ok && !j.roomMade {
		can := inSession(k.newCall(v), false, func(c *Call) (bool, error) { return k.liveHooks.CanMakeRoom(c, full.Excess) })
		if can.result {
			return outcome[T]{err: crowdedError{full.Excess}}
		}
	}
	v.failedWith(o.err)
	if j.Undone == nil {
		return o
	}
	return inSession(k.newCall(v), j.Blind, func(c *Call) (T, error) { return j.Undone(c, o.result, o.err) })
}

// inSession gives a new call a session on its cell, and runs f in that. It begins again if tables must be made before the app runs,
// or if the runtime has broken the event off.
func inSession[T any](c *Call, blind bool, f func(*Call) (T, error)) outcome[T] {
	for first := []celldb.Tables(nil); ; c = newCall(c.Program, c.kernel, c.hooks, c.View) {
		o := inOneSession(c, blind, first, f)
		if errors.Is(o.err, app.ErrAgain) && c.Context().Err() == nil {
			continue
		}
		late, again := errors.AsType[*celldb.LateTablesError](o.err)
		if !again || !slices.ContainsFunc(late.Tables, func(t celldb.Tables) bool { return !slices.Contains(first, t) }) {
			return o
		}
		first = append(first, late.Tables...)
	}
}

func inOneSession[T any](c *Call, blind bool, first []celldb.Tables, f func(*Call) (T, error)) (o outcome[T]) {
	info := c.View.Info()
	if blind {
		info.Bytes = 0
	}
	if celldb.IsRemnant(info.Bytes) { // Its wake time is no timer's.
		info.Wake = 0
	}
	session, err := c.Pool.Open(c.Context(), c.View, info.Bytes)
	if err != nil {
		return outcome[T]{err: openError{err}}
	}
	defer session.Close()
	session.MakeFirst(first)
	c.DB, o.call = session, c
	o.result, o.err = f(c)
	if o.err != nil || c.View.isSnapshot() {
		return o
	}
	c.View.holdUps.Begin() // Working out a backfill's patch takes about as long as the backfill.
	defer c.View.holdUps.End()
	o.change, o.err = c.finishWithinFence(info.Wake)
	c.label(o.change)
	return o
}
