package features

import (
	"context"

	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/sockets"
	"sluice.dev/sluice/internal/node/tasks"
)

// Call is a kernel's call as the library sees it. The root package documents its methods.
type Call struct{ *kernel.Call }

// From returns the call that ctx belongs to. Its Call is nil if there is none.
func From(ctx context.Context) Call { return Call{kernel.From(ctx)} }

// set is that of the call's own kernel, so a call on a copy reaches nothing of the live node's.
func (c Call) set() *Set { return c.Hooks().(*Set) }

// Accept implements sluice.Accept.
func (c Call) Accept() (string, error) { return c.set().Hubs.Accept(c.Call) }

// Stream implements sluice.Stream.
func (c Call) Stream() (string, error) { return c.set().Hubs.Stream(c.Call) }

// Signal implements sluice.Signal and sluice.SignalTo.
func (c Call) Signal(socket string, message kernel.Message) error {
	return sockets.Signal(c.Call, socket, message)
}

// Mail implements sluice.Mail.
func (c Call) Mail(to string, payload []byte) error { return c.set().Post.Send(c.Call, to, payload) }

// Delete implements sluice.Delete and sluice.Purge.
func (c Call) Delete(purges bool) error { return overwrite.Delete(c.Call, purges) }

// Go implements sluice.Go.
func (c Call) Go(task func(context.Context)) { tasks.Go(c.Call, task) }

// Start implements sluice.Start.
func (c Call) Start(name string, work func(context.Context) ([]byte, error)) error {
	return tasks.Start(c.Call, name, work)
}

// Progress implements sluice.Progress.
func (c Call) Progress(ctx context.Context, part []byte) error {
	return tasks.Progress(ctx, c.Call, part)
}

// Transact implements sluice.Transact.
func (c Call) Transact(ctx context.Context, f func(context.Context) error) error {
	return tasks.Transact(ctx, c.Call, f)
}
