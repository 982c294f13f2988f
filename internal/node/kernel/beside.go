package kernel

import (
	"context"
	"errors"
	"strconv"
	"time"

	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// Ran is what came of a part of the app that has no transaction.
type Ran[T any] struct {
	Result T
	// Failure is the app's, and has been counted. Work that has not failed is counted only by [Live.Count].
	Failure error
	View    *View
}

// Took is the time since the call began.
func (r Ran[T]) Took() time.Duration { return r.View.ownTime() }

// Beside runs a part of a request that has no transaction. It is supervised as a handler is, but several run at once for one
// cell. After an error, the event can come again.
func Beside[T any](caller context.Context, k *Live, cell string, bytes int64, arrived time.Time, f func(*Call) (T, error)) (Ran[T], error) {
	turn, err := k.Scheduler.EnterBeside(caller, cell, bytes)
	if err != nil {
		return Ran[T]{}, err
	}
	defer turn.Leave()
	if err := k.Scheduler.Gate.Enter(caller, arrived); err != nil {
		return Ran[T]{}, err
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(errReturned)
	defer time.AfterFunc(k.HandlerTime(), func() { cancel(ErrTimeout) }).Stop()
	v := &View{Cell: cell, stamp: k.Stamp(), began: time.Now(), arrived: arrived, ctx: ctx, cancel: cancel}
	o, _ := supervise(k, v, k.ctx, nil, func() (o outcome[T]) { // It reads nothing.
		o.result, o.err = f(k.newCall(v))
		return o
	})
	k.traceRun(v, "admit", arrived, o.err)
	switch {
	case o.err == nil:
		return Ran[T]{Result: o.result, View: v}, nil
	case errors.Is(o.err, errTenureOver):
		return Ran[T]{}, k.Refusal(o.err)
	case errors.Is(o.err, sched.ErrOverloaded), errors.Is(o.err, errCellUnfit), errors.Is(o.err, ErrUnanswered):
		return Ran[T]{}, o.err
	case isCutShort(o.err):
		o.err = k.cutShort(cell, o.err)
	}
	v.failedWith(o.err)
	k.record(v, 0, o.err)
	return Ran[T]{Result: o.result, Failure: o.err, View: v}, nil
}

// Count counts a call from Beside that has succeeded, and that no transaction will follow.
func (k *Live) Count(v *View) { k.record(v, 0, nil) }

// CountRejection is Count for one that has turned its request away. That is evidence, but is not among the node's
// requests, where anybody could make it pass for a sign that the release works.
func (k *Live) CountRejection(v *View, rejection reply.Answer) {
	v.Conduct.Answered(rejection)
	call := v.Conduct.call
	if rejection.Status/100 == 3 { // A handler's redirect is an answer, but this one keeps the user from the cell.
		call.Ending, call.Line = evidence.Rejection, "App.Admit answered "+strconv.Itoa(rejection.Status)
	}
	if call.Ending == evidence.Rejection {
		k.Tell(v.Cell, call)
	}
}

// RunBeside is RunApp for a call that has no transaction.
func (c *Call) RunBeside(e Event, f func(context.Context) error) error {
	v := c.View
	if err := c.kernel.enter(v, e); err != nil {
		return err
	}
	v.Conduct.begin(e, 0)
	v.ranApp.Store(true)
	return c.lend(v.ctx, f)
}
