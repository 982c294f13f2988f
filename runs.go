package sluice

import (
	"context"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/goapp"
	"sluice.dev/sluice/internal/node/runs"
)

// Run is what a function of [App.Runs] is given. That function is called again from its start after each wait, move or crash, and
// its earlier calls are then answered from the run's journal. So it must make the same calls in the same order, one at a time, and
// do all that can vary, such as reading the clock, inside a step or a transaction. It must return as soon as a call fails with [ErrRunPaused].
//
//	ID() string
//	Step(ctx, name, func(ctx, idempotencyKey string) ([]byte, error)) ([]byte, error)
//	Transact(ctx, name, func(ctx) ([]byte, error)) ([]byte, error)
//	Sleep(ctx, name, time.Duration) error
//	WaitFor(ctx, event, timeout time.Duration) ([]byte, error)
//	Write(ctx, chunk string) error
//
// Step does outside work. It runs again, with the same key, only if its node dies or its grace runs out. Transact is a transaction on
// the run's cell, and takes effect once. The result of either is saved, and so is its error, which comes back as a [StepError].
// An empty result or payload is nil.
// Sleep and WaitFor hold no goroutine. WaitFor returns the payload of a signal from [SignalRun], or [ErrWaitTimedOut]. A timeout of zero is none.
// Write adds to the output that [FollowRun] streams.
//
// If the function returns an error, the run has failed. If it panics, or departs from its journal, the run is stuck until a release mends it.
type Run = goapp.Run

// RunFunc is a function of [App.Runs].
type RunFunc = func(ctx context.Context, run *Run, input []byte) error

// StepError has the text of the error of a run's step or transaction. It is not a pointer, so test for it with errors.As(err, new(sluice.StepError)).
type StepError = app.StepError

// A run that passes one of these limits fails. Its input, and each result, signal and chunk, may have [MaxPayloadBytes].
const (
	// MaxRunEntries is how many steps, transactions, sleeps and waits a run may have.
	MaxRunEntries = runs.MaxEntries
	// MaxRunJournalBytes bounds the sum of its input, results and signals.
	MaxRunJournalBytes = runs.MaxJournalBytes
	// MaxRunOutputBytes bounds its output, in which each chunk counts 256 bytes more than it has.
	MaxRunOutputBytes = runs.MaxOutputBytes
)

var (
	// ErrRunPaused tells a run's function to return, because the run waits, has moved or has ended. What the function then returns is ignored.
	ErrRunPaused = app.ErrRunPaused
	// ErrWaitTimedOut is what a run's WaitFor returns if no signal has come in time.
	ErrWaitTimedOut = app.ErrWaitTimedOut
	// ErrRunExists is what [StartRun] returns for the id of a run that has not ended.
	ErrRunExists = app.ErrRunExists
	// ErrNoRun means that the cell has no such run, or that it has ended.
	ErrNoRun = app.ErrNoRun
)

// StartRun starts the function that [App.Runs] has under a name, once the transaction is saved. The id, of up to 256 bytes, names
// the run within its cell. It takes the place of any run of that id which has ended.
func StartRun(ctx context.Context, id, function string, input []byte) error {
	return do(ctx, app.Effect{Op: app.StartRun, Name: id, Topic: function, Data: input})
}

// SignalRun gives a payload to one WaitFor of that event. If the run does not wait for it yet, the signal is kept until it does.
// Those that a run leaves at its end go to its successor: a run that one of its own transactions has started with its function, or while cancelling it.
func SignalRun(ctx context.Context, id, event string, payload []byte) error {
	return do(ctx, app.Effect{Op: app.SignalRun, Name: id, Topic: event, Data: payload})
}

// CancelRun ends a run, and the context of its step, wherever that runs. It does nothing if there is no such run, or it has ended.
func CancelRun(ctx context.Context, id string) error {
	return do(ctx, app.Effect{Op: app.CancelRun, Name: id})
}

// ResumeRun lets a run go on that a restore or an import has held, and tries one again that is stuck.
func ResumeRun(ctx context.Context, id string) error {
	return do(ctx, app.Effect{Op: app.ResumeRun, Name: id})
}

// RunState returns "running", "waiting", "stuck", "held", "done", "failed" or "cancelled". It returns "" if there is no such run. A cell forgets a run a day after its end.
func RunState(ctx context.Context, id string) (string, error) {
	reply, err := ask(ctx, app.Effect{Op: app.RunState, Name: id})
	return string(reply.State), err
}

// FollowRun is [Stream] for a run's output, from the chunk that follows the one whose id is after, or from the first for zero.
// Each chunk is a server-sent event with a number as its id. The event "restart" says that chunks are void: the reader drops
// the chunks whose ids are above that event's. The stream ends with the run, after an event "failed" or "cancelled" unless the run is done.
func FollowRun(ctx context.Context, id string, after int64) (stream string, err error) {
	reply, err := ask(ctx, app.Effect{Op: app.FollowRun, Name: id, Number: after})
	return reply.Socket, err
}
