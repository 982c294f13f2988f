package kernel

import (
	"context"
	"errors"
	"runtime/debug"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// NoteFault counts a failure of the app's that no event has failed by.
func (k *Live) NoteFault(f app.Fault) {
	if f.LostWork {
		k.Stats.count(0, true, false)
	}
	k.Tell(f.Cell, evidence.Call{Work: evidence.Tasks, Route: "background", Ending: evidence.Failure, Line: f.Line})
}

// checkNotLate fails for a goroutine whose handler has returned.
func (c *Call) checkNotLate() error {
	if c.Tx == nil || !c.appReturned.Load() {
		return nil
	}
	c.noteLateUse()
	return ErrAppReturned
}

// noteLateUse is told that a goroutine has used the cell after its handler returned. It may ignore its error, so the node says that work was lost.
func (c *Call) noteLateUse() {
	const line = "work was lost: a goroutine used the cell after its handler had returned"
	live, isLive := c.kernel.(*Live)
	if !isLive || c.View.Cause().Rehearsed || c.View.wasUndone() {
		return
	}
	c.Complain(line, errLateUse, "stack", string(debug.Stack()))
	live.NoteFault(app.Fault{Cell: c.Cell, Line: line, LostWork: true})
}

var errLateUse = errors.New("wait for the goroutine in the handler, or start it with sluice.Go and use sluice.Transact")

// wasUndone reports whether the app has failed, or was cut short. Nobody then counts on its work.
func (v *View) wasUndone() bool {
	return v.failed.Load() || v.ctx != nil && v.ctx.Err() != nil && !errors.Is(context.Cause(v.ctx), errReturned)
}
