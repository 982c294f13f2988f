package kernel

import (
	"cmp"
	"sync"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/tracing"
)

// lineage says which request a view's work goes back to. A worker that has been abandoned may still use it.
type lineage struct {
	mu    sync.Mutex
	cause tracing.Cause
	// span is that of the app's run, if the cause is sampled.
	span tracing.ID
}

func (l *lineage) get() (tracing.Cause, tracing.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.cause, l.span
}

// CausedBy names the request that the view's work goes back to. It comes before the app runs.
func (v *View) CausedBy(cause tracing.Cause) {
	l := &v.lineage
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cause = cause; cause.Sampled && l.span == (tracing.ID{}) {
		l.span = tracing.NewID()
	}
}

// Cause is what CausedBy was given.
func (v *View) Cause() tracing.Cause {
	cause, _ := v.lineage.get()
	return cause
}

// Onward is the cause of the work that the app asks for in this view.
func (v *View) Onward() tracing.Cause {
	cause, span := v.lineage.get()
	return cause.Under(span)
}

// complain is Kernel.Complain with the view's cell and cause.
func (v *View) complain(k Kernel, message string, err error, more ...any) {
	cause := v.Cause()
	if cause.Rehearsed {
		return
	}
	var fields []any
	for _, attr := range cause.AppendAttrs(nil) {
		fields = append(fields, attr)
	}
	k.Complain(message, v.Cell, err, append(fields, more...)...)
}

// Leave notes that the call is the cause of some later work.
func (c *Call) Leave(work tracing.Key) {
	if k, live := c.kernel.(*Live); live {
		k.Pending.Set(work, c.View.Onward())
	}
}

// Resume gives the call the cause that was left for its work, if the node knows that.
func (c *Call) Resume(work tracing.Key) {
	if k, live := c.kernel.(*Live); live {
		c.View.CausedBy(k.Pending.Get(work))
	}
}

// spanOf returns the span of a view's run, which ends now, or nil if that is not traced. err is the run's.
func (k *Live) spanOf(v *View, kind string, err error) *tracing.Span {
	cause, id := v.lineage.get()
	if !k.Spans.Wants(cause.Parent) {
		return nil
	}
	span := &tracing.Span{
		Cause: cause.Encode(), ID: id.String(), Began: v.began, Ended: time.Now(), Cell: v.Cell, Release: v.stamp.Release,
	}
	route := v.Conduct.Route()
	v.Conduct.note(func(call *evidence.Call) {
		span.Name = kind + " " + cmp.Or(route, callbacks[call.Work])
		if err != nil || v.failed.Load() { // The error's own text may quote a request.
			span.Failure = cmp.Or(call.Line, "it failed or was cut short")
		}
	})
	return span
}

// callbacks names the kinds of work that have no route, unless the app sets one.
var callbacks = map[evidence.Work]string{evidence.Timers: "OnTimer", evidence.Mail: "OnMail"}

// traceRun records how long a job waited, and how long it ran. It returns the run's span, or nil if that is not traced.
func (k *Live) traceRun(v *View, kind string, arrived time.Time, err error) *tracing.Span {
	run := k.spanOf(v, kind, err)
	if run == nil {
		return nil
	}
	k.Spans.Add(run.Beside("queue", cmp.Or(arrived, v.began), v.began))
	if v.ranApp.Load() {
		k.Spans.Add(*run)
	}
	return run
}

// traceSave records the wait for the store that follows a run. One that wrote nothing waits for the commits that it has read.
func (k *Live) traceSave(run *tracing.Span, proof engine.Proof, wrote bool) {
	if run == nil {
		return
	}
	name := "confirm"
	if wrote {
		name = "save"
	}
	go func() {
		err := proof.WaitForApp(k.ctx)
		save := run.Beside(name, run.Ended, time.Now())
		if err != nil {
			save.Failure = ErrUnproved.Error()
		}
		k.Spans.Add(save)
	}()
}
