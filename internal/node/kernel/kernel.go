package kernel

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/link"
)

// Kernel is what a [Call] runs on. [Live] and [Copy] are its two implementations. It has no way to commit,
// so code that holds only a Call behaves alike on both.
type Kernel interface {
	// Complain notes what went wrong in a cell. more is as for slog.
	Complain(message, cell string, err error, more ...any)
	// Tell counts a piece of the app's work as evidence on its release.
	Tell(cell string, call evidence.Call)
	// Rehearsing reports whether all that is written will be thrown away.
	Rehearsing() bool

	// enter notes that the app is about to run for an event, unless it must not.
	enter(v *View, e Event) error
	// isFatal reports whether an event has taken down two nodes in a row, as far as can be told.
	isFatal(cell string, e Event) bool
	// suspension is as in Call.Suspension.
	suspension(cell string) time.Duration
}

// Hooks is how the packages above take part in every transaction, on either kernel.
// A wake time is in Unix milliseconds, or zero for none.
type Hooks interface {
	// Do is app.Host.Do.
	Do(ctx context.Context, c *Call, e app.Effect) (app.Reply, error)
	// Prepare makes the last writes of a job that has succeeded, and may replace them all. It returns the cell's wake time, given the last.
	Prepare(c *Call, wake int64) (int64, error)
	// FinalWake may bring that forward once the session has finished. It is not called if the writes were replaced.
	FinalWake(c *Call, wake int64, wrote bool) int64
}

// LiveHooks is their part in transactions that are committed.
type LiveHooks interface {
	// Observer sees every transaction.
	Observer
	// Committed starts what a call has left to be done. It has the cell's turn, and must not wait.
	Committed(c *Call, proof engine.Proof)
	// CanMakeRoom reports whether a cell that a job would take past its limit can free so many bytes.
	CanMakeRoom(c *Call, excess int64) (bool, error)
	// MakeRoom frees them, in transactions of its own. The job then runs again.
	MakeRoom(ctx context.Context, turn sched.Turn, excess int64) error
}

// Observer looks at a transaction that has succeeded.
type Observer interface {
	// BeforeCommit has the cell's turn, and must not wait. The change may be nil. If it returns a function, that is
	// called after the commit, with the job's result.
	BeforeCommit(c *Call, txn engine.Txn, change *engine.Change) (after func(result any, proof engine.Proof))
}

// Sampler picks the jobs that a rehearsal is to see.
type Sampler interface {
	// ObserverOf returns the observer for a request's job, or for a timer's if r is nil. It returns nil for most.
	ObserverOf(r *link.Request) Observer
	// SamplesWrites reports whether it may want any job but a read.
	SamplesWrites() bool
}
