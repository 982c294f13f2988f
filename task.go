package sluice

import (
	"context"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/goapp"
)

// MaxPayloadBytes is the size of the largest mail, and of a task's largest result or part.
const MaxPayloadBytes = delivery.MaxPayloadBytes

// ErrTaskLost is the failure that [App.OnResult] gets for a task whose node died, or whose grace ran out. It may have done any part of its work.
var ErrTaskLost = app.ErrTaskLost

// Start runs task in a goroutine once the transaction is saved, and not at all if that is undone. The cell serves other
// requests meanwhile, so this is the place for a slow call to the outside. The name, of up to 1 KiB, is for the app's own use.
//
// [App.OnResult] is then called once, on whichever node and release has the cell by then. If the cell moves, as in
// a rollout, the task goes on where it is for the fleet's limits.grace. After that its context ends, and it counts as lost.
// Its context also ends if the cell is deleted, replaced or restored to before the task, and App.OnResult is then not called.
func Start(ctx context.Context, name string, task func(ctx context.Context) (result []byte, err error)) error {
	return do(ctx, app.Effect{Op: app.Start, Name: name, Closure: goapp.StartFunc(task)})
}

// ErrTaskCancelled is the failure that [App.OnResult] gets for a task that [CancelTask] has ended.
var ErrTaskCancelled = app.ErrTaskCancelled

// CancelTask ends the cell's tasks from [Start] that have this name and no result yet, and their contexts, on whichever node they run.
func CancelTask(ctx context.Context, name string) error {
	return do(ctx, app.Effect{Op: app.CancelTask, Name: name})
}

// Progress has [App.OnProgress] called with a part of the work of a task from [Start]: once, in order, and before
// App.OnResult. It waits only while 4 MiB of parts are on their way. A task that is lost may lose its last parts.
func Progress(ctx context.Context, part []byte) error {
	return do(ctx, app.Effect{Op: app.Progress, Data: part})
}

// Go is like [Start] for work that may be dropped: nothing records it, its context ends
// when the cell moves or is deleted, replaced or restored, and it dies with its node. Until then
// the task gets back into its cell with [Transact]. One from a transaction that deletes the cell runs, but cannot.
func Go(ctx context.Context, task func(ctx context.Context)) {
	_ = do(ctx, app.Effect{Op: app.Go, Closure: goapp.GoFunc(task)}) // The node logs a failure.
}

// Transact runs f as a transaction on a task's cell, and returns nil once that is saved. If f fails, it is undone and its
// error returned. After any other error, the transaction may or may not have taken effect. Like a handler, f may run
// more than once. It cannot follow a cell that has moved, because f is code of the release that the cell has left.
// Nor does it reach a cell that has been deleted or replaced, or restored to before the task began.
func Transact(ctx context.Context, f func(ctx context.Context) error) error {
	_, err := host(ctx).Do(ctx, app.Effect{Op: app.Transact, Closure: goapp.TransactFunc(f)})
	return goapp.Unwrapped(err)
}
