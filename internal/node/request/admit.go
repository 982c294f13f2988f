package request

import (
	"context"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sockets"
	"sluice.dev/sluice/internal/protocol/link"
)

// verdict is what App.Admit made of a request.
type verdict struct {
	// rejection, unless its status is zero, is the request's answer.
	rejection reply.Answer
	admitted
}

// admitted is what a request takes with it from App.Admit and App.ReadOnly.
type admitted struct {
	access access
	caller string
	// header is what the handler's answer begins with.
	header http.Header
	took   time.Duration
}

// Admit asks the app who sent the request, and whether it only reads. It neither waits for the cell nor reads it. It returns
// the rejection, or nil if the request may go on.
func (q *Attempt) Admit(ctx context.Context, k *kernel.Live, arrived time.Time) (*link.Response, error) {
	if !k.App.Has(app.OnAdmit) && !q.mayBeReadOnly() && !q.mayBeDetached() {
		return nil, nil
	}
	a, err := q.judge(ctx, k, arrived)
	if err != nil {
		return nil, err
	}
	if a.rejection.Status == 0 {
		q.admitted = a.admitted
		return nil, nil
	}
	// A node that has lost the cell may be of an older release than its clients have seen.
	a.rejection.Stamp, err = k.StampHeld(ctx, q.Cell)
	if err != nil {
		return nil, k.Refusal(err)
	}
	return a.rejection.ResponseUnseen(q.Request), nil
}

// AdmitIn is Admit in a call that the caller supervises. The rejection has no status if the request may go on.
func (q *Attempt) AdmitIn(c *kernel.Call) (rejection reply.Answer, _ error) {
	a, err := q.callAdmit(c)
	q.admitted = a.admitted
	return a.rejection, err
}

// judge runs App.Admit and App.ReadOnly.
func (q *Attempt) judge(caller context.Context, k *kernel.Live, arrived time.Time) (verdict, error) {
	ran, err := kernel.Beside(caller, k, q.Cell, int64(len(q.Body)), arrived, q.callAdmit)
	switch {
	case err != nil:
		return verdict{}, err
	case ran.Failure != nil:
		return verdict{rejection: answerTo(k.Stamp(), ran.Failure, ran.Result.rejection)}, nil
	case ran.Result.rejection.Status != 0:
		k.CountRejection(ran.View, ran.Result.rejection)
	default:
		ran.Result.took = ran.Took()
	}
	return ran.Result, nil
}

func (q *Attempt) callAdmit(c *kernel.Call) (a verdict, _ error) {
	target, err := q.target()
	if err != nil {
		return verdict{rejection: reply.Own(c.Stamp(), http.StatusBadRequest, err.Error())}, nil
	}
	e := kernel.NewEvent("Admit", q.ID, 0)
	e.Name = q.Method + " " + target.Path
	c.View.CausedBy(q.Cause())
	c.View.Conduct.Asked(q.Request, target.Path, c.Vocabulary)
	w, ok := q.recorder(nil), true
	err = c.RunBeside(e, func(ctx context.Context) (err error) {
		if c.App.Has(app.OnAdmit) {
			var out app.Outcome
			out, err = c.Deliver(ctx, q.forApp(app.OnAdmit, target, w))
			a.caller, ok = out.Caller, out.OK
		}
		if ok && err == nil {
			a.access, err = q.askAccess(ctx, c)
		}
		return err
	})
	switch {
	case err != nil:
		return verdict{}, err
	case ok && w.status == 0: // One that has answered has rejected, whatever it returns.
		a.header = w.header
		return a, nil
	case w.status == http.StatusSwitchingProtocols:
		return verdict{}, sockets.ErrNotAccepted
	}
	w.WriteHeader(http.StatusForbidden)
	rejection, err := q.answerOf(c, w, e)
	return verdict{rejection: rejection}, err
}
