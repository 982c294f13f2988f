package request

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/node/answers"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/blackbox"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/sockets"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/paths"
)

var (
	// ErrAppFailed undoes the transaction of a request that the app answered with 5xx.
	ErrAppFailed  = errors.New("the app answered 5xx")
	errRejected   = fmt.Errorf("%w: the app rejected the cell's first request", kernel.ErrSetAside)
	errOvertaken  = fmt.Errorf("%w: another attempt of the request may have been answered already", kernel.ErrSetAside)
	errKeyReused  = fmt.Errorf("%w: the key is another request's", kernel.ErrSetAside)
	errKeySpent   = fmt.Errorf("%w: the key has had its write", kernel.ErrSetAside)
	errRecordLost = fmt.Errorf("%w: the cell was damaged and has been replaced, and cannot tell for up to ten minutes whether this request has run", kernel.ErrSetAside)
)

// errEnded refuses an attempt whose cell may have forgotten an earlier one.
const errEnded = kernel.Refusal("the request took too long to reach its cell")

// Attempt is one attempt of a client's request. Only keyWasFree changes once its job has begun.
type Attempt struct {
	*link.Request
	// Wanted is as in app.Event.
	Wanted  context.Context
	program *kernel.Program
	held    *sched.Reservation
	admitted
	beginning
	key key
	// keyWasFree says that a transaction has found the request to be no repeat.
	keyWasFree atomic.Bool
}

// NewAttempt charges the attempt's answer to held.
func NewAttempt(p *kernel.Program, r *link.Request, held *sched.Reservation) *Attempt {
	return &Attempt{Request: r, program: p, held: held}
}

// Job runs the handler, unless the cell has recorded an answer for the request. It follows Admit.
func (q *Attempt) Job() kernel.Job[reply.Answer] {
	q.key = keyOf(q.Request, q.program.App.Has(app.OnAdmit), q.caller)
	return kernel.Job[reply.Answer]{Run: q.run, Undone: q.undone, Spent: q.took}
}

// KeyWasFree reports whether the request has a key, and was found to be no repeat.
func (q *Attempt) KeyWasFree() bool { return q.keyWasFree.Load() }

func (q *Attempt) keyed() bool { return q.key.stem != "" }

func (q *Attempt) run(c *kernel.Call) (_ reply.Answer, err error) {
	// Safeguard: no attempt after its term.
	if q.HasEnded(c.View.BeganAge) {
		return reply.Answer{}, errEnded
	}
	c.StaysEmpty = kernel.IsEmpty(c.View.Info())
	var before past
	// Any other request can only have been overtaken by its own retry, and needs to know that only if it writes.
	mayRepeat := q.Retried || q.keyed()
	if mayRepeat {
		before, err = q.recall(c)
		if before.Status != 0 || err != nil {
			return before.Answer, err
		}
	}
	if q.keyed() && !before.spent {
		lost, err := q.mayBeLost(c)
		q.keyWasFree.Store(!lost && err == nil)
	}
	a, err := q.CallApp(c)
	if err != nil {
		return a, err
	}
	effect := c.HasEffect(reply.IsClientError(a.Status))
	if c.StaysEmpty && reply.IsClientError(a.Status) && !effect {
		return a, errRejected // Its migrations go too.
	}
	if effect && !mayRepeat {
		before, err = q.recall(c)
		if err != nil {
			return reply.Answer{}, err
		}
	}
	if effect && before.spent {
		return reply.Answer{}, errKeySpent
	}
	if effect && (before.fenced || before.Status != 0) {
		return reply.Answer{}, errOvertaken
	}
	if effect {
		switch lost, err := q.mayBeLost(c); {
		case err != nil:
			return reply.Answer{}, err
		case lost:
			return reply.Answer{}, errRecordLost
		}
	}
	c.StaysEmpty = false
	return a, q.remember(c, before, a, effect)
}

func (q *Attempt) undone(c *kernel.Call, a reply.Answer, failure error) (reply.Answer, error) {
	c.StaysEmpty = kernel.IsEmpty(c.View.Info())
	before, err := q.recall(c)
	if before.Status != 0 || err != nil {
		return before.Answer, err
	}
	if err := answers.RefuseIfFlooded(c, failure); err != nil {
		return reply.Answer{}, err
	}
	if errors.Is(failure, errRecordLost) { // It is not recorded, so that a repeat runs once the doubt has passed.
		return reply.Own(c.Stamp(), http.StatusGatewayTimeout, failure.Error()), nil
	}
	a = answerTo(c.Stamp(), failure, a)
	return a, q.remember(c, before, a, false)
}

// answerTo returns what a client is told of a failure, given what the app answered.
func answerTo(from reply.Stamp, failure error, a reply.Answer) reply.Answer {
	switch {
	case errors.Is(failure, ErrAppFailed), errors.Is(failure, errRejected):
		return a
	case errors.Is(failure, errKeyReused):
		return reply.Own(from, http.StatusUnprocessableEntity, "this Idempotency-Key was used for a different request")
	case errors.Is(failure, errKeySpent):
		return reply.Own(from, http.StatusConflict, "a request with this Idempotency-Key has run, and this one may be its repeat, so it cannot write")
	case errors.Is(failure, errOvertaken):
		return reply.Own(from, http.StatusGatewayTimeout, failure.Error())
	case errors.Is(failure, celldb.ErrFull):
		return reply.Own(from, http.StatusInsufficientStorage, failure.Error())
	}
	return reply.Own(from, http.StatusInternalServerError, failure.Error())
}

func (q *Attempt) target() (*url.URL, error) {
	_, rest := SplitURI(q.Request)
	return url.ParseRequestURI(paths.Escaped(rest))
}

// event is the same in each repeat of the request.
func (q *Attempt) event(kind, path string) kernel.Event {
	if q.keyed() {
		return kernel.Event{ID: blackbox.EventID(xxhash.Sum64String(q.key.stem)), Kind: kind, Name: path}
	}
	return kernel.Event{ID: blackbox.EventID(xxhash.Sum64String(q.ID)), Kind: kind, Name: path}
}

func (q *Attempt) recorder(header http.Header) *recorder {
	header = header.Clone()
	if header == nil {
		header = http.Header{}
	}
	return &recorder{header: header, limit: q.program.Limits.BodyBytes, held: q.held, namesPages: q.program.App.NamesPages}
}

// CallApp runs the handler. It neither replays an answer nor records one.
func (q *Attempt) CallApp(c *kernel.Call) (reply.Answer, error) {
	target, err := q.target()
	if err != nil {
		return reply.Own(c.Stamp(), http.StatusBadRequest, err.Error()), nil
	}
	c.Request, c.Caller = q.Request, q.caller
	c.View.CausedBy(q.Cause())
	w, e := q.recorder(q.header), q.event(q.Method, target.Path)
	c.View.Conduct.Asked(q.Request, target.Path, c.Vocabulary)
	err = c.RunApp(e, func(ctx context.Context) error {
		switch allowed, err := q.allowsOrigin(ctx, c); {
		case err != nil:
			return err
		case !allowed:
			http.Error(w, "this origin may not open WebSockets: see sluice.App.AllowOrigin", http.StatusForbidden)
			return nil
		}
		if err := q.restrict(ctx, c); err != nil {
			return err
		}
		event := q.forApp(app.OnRequest, target, w)
		event.Wanted = q.Wanted
		return c.Notify(ctx, event)
	})
	if err != nil {
		return reply.Answer{}, errors.Join(err, w.err)
	}
	w.streams = sockets.Opened(c) != ""
	if w.flushed && !w.streams {
		c.Complain("a handler's Flush sent nothing", errCannotFlush, "handler", e.String())
	}
	a, err := q.answerOf(c, w, e)
	c.View.Conduct.Answered(a)
	if err != nil {
		return a, err
	}
	return sockets.SettleOpening(c, a)
}

// answerOf returns what the app has written. That counts as a failure if it is 5xx.
func (q *Attempt) answerOf(c *kernel.Call, w *recorder, e kernel.Event) (reply.Answer, error) {
	a, err := w.answer(c.Stamp(), q.Request)
	if err == nil {
		err = q.reserve(a)
	}
	if err == nil && a.Status >= http.StatusInternalServerError {
		if c.Rehearsing() { // Package admission logs a live request.
			c.Complain("a handler answered with an error", ErrAppFailed)
		}
		return a, ErrAppFailed
	} else if err != nil && !errors.Is(err, sched.ErrOverloaded) {
		c.Complain("a handler's answer cannot be sent", err, "handler", e.String())
	}
	return a, err
}

// reserve charges the cell for an answer until its gateway has it. It must precede the commit, after which nothing can be refused.
func (q *Attempt) reserve(a reply.Answer) error {
	if err := q.ReserveAnswer(len(a.Body)); err != nil {
		return fmt.Errorf("%w: %w", sched.ErrOverloaded, err)
	}
	return nil
}

// forApp is the request as an event, whose answer goes to w.
func (q *Attempt) forApp(kind app.Kind, target *url.URL, w *recorder) app.Event {
	return app.Event{Kind: kind, Answer: w, Request: app.Request{
		Method: q.Method, Host: q.Host, RemoteAddr: q.RemoteAddr, URI: q.URI, Target: target, Routed: q.Routed, Header: q.Header, Body: q.Body, TLS: q.TLS,
	}}
}

// allowsOrigin is false for a WebSocket handshake from a page of another origin, unless the app allows that. Clients other than browsers send none.
func (q *Attempt) allowsOrigin(ctx context.Context, c *kernel.Call) (bool, error) {
	if q.Socket.Op != link.SocketOpen {
		return true, nil
	}
	origin := q.Header.Get("Origin")
	if origin == "" || isOwnPage(origin, q.Host) {
		return true, nil
	}
	if !c.App.Has(app.OnOrigin) {
		return false, nil
	}
	out, err := c.Deliver(ctx, app.Event{Kind: app.OnOrigin, Name: origin})
	return out.OK, err
}
