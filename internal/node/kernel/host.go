package kernel

import (
	"cmp"
	"context"
	"database/sql"
	"errors"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/tracing"
)

// ErrPanicked is the failure of app code that crashed.
var ErrPanicked = errors.New("the handler panicked")

// Deliver gives the app an event, and is the only way to its code. It is called within [Call.RunApp], [Call.RunBeside] or
// [Live.RunTask], with their context. What a crash said is for the log, not for clients.
func (c *Call) Deliver(ctx context.Context, e app.Event) (app.Outcome, error) {
	e.Reruns, e.Arrived = c.View.reruns, c.View.arrived
	if e.Kind == app.OnMessage {
		c.heardFrom = e.Name
	}
	out, err := c.Runtime.Run(ctx, e, Host{c})
	c.endQueries()
	if err == nil {
		return out, nil
	}
	if errors.Is(err, app.ErrUnwanted) { // That must not become the recorded answer.
		return out, Refusal(err.Error())
	}
	if errors.Is(err, app.ErrAgain) {
		if c.View.reruns++; c.DB == nil && ctx.Err() == nil { // A transaction has to be undone first, which inSession does.
			return c.Deliver(ctx, e)
		}
	}
	crash, crashed := errors.AsType[*app.Crash](err)
	if !crashed {
		return out, err
	}
	if ctx.Err() == nil { // Otherwise its SQL was cut short, as in any handoff.
		c.Complain("a handler panicked", crash, "stack", crash.Stack)
		c.View.Conduct.crashed(crash)
	}
	return out, ErrPanicked
}

// Notify is Deliver for an event that has no outcome.
func (c *Call) Notify(ctx context.Context, e app.Event) error {
	_, err := c.Deliver(ctx, e)
	return err
}

// Host is a call as the app sees it. It is an app.Host, which documents its methods.
type Host struct{ Call *Call }

func (h Host) Cell() string     { return h.Call.Cell }
func (h Host) Caller() string   { return h.Call.Caller }
func (h Host) Rehearsing() bool { return h.Call.Rehearsing() || h.Cause().Rehearsed }

func (h Host) SQL() *sql.Tx {
	_ = h.Call.checkNotLate() // The transaction gives an error of its own.
	return h.Call.Tx
}

func (h Host) Cause() tracing.Cause { return h.Call.View.Cause() }

func (h Host) Fetching() bool { return h.Call.View.reading.Load() }

// Do goes to the hooks of the call's own kernel, so a call on a copy reaches nothing of the live node's.
func (h Host) Do(ctx context.Context, e app.Effect) (app.Reply, error) {
	if e.Op == app.Transact || e.Op == app.Progress { // A task's calls do not take turns with the handler's end.
		if err := h.Call.checkNotLate(); err != nil {
			return app.Reply{}, err
		}
	}
	if err := h.Call.checkEffect(e); err != nil {
		return app.Reply{}, err
	}
	reply, err := h.Call.hooks.Do(ctx, h.Call, e)
	if errors.Is(err, ErrAppReturned) && e.Op != app.Ask { // A handler may give up on a question.
		h.Call.noteLateUse()
	}
	return reply, err
}

func (h Host) SetRoute(name string) {
	h.Call.View.Conduct.note(func(call *evidence.Call) { call.Route = name })
}

func (h Host) SetDefaultRoute(name string) {
	h.Call.View.Conduct.note(func(call *evidence.Call) { call.Route = cmp.Or(call.Route, name) })
}
