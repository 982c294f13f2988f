package sockets

import (
	"context"
	"errors"
	"net/http"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/tracing"
)

// runSocketApp is RunApp for a socket's event. That comes again until it is settled,
// so one that kills its nodes has to count as having failed.
func runSocketApp(c *kernel.Call, e kernel.Event, f func(context.Context) error) error {
	c.View.CausedBy(causeOf(e.Name))
	if err := c.CheckSurvivable(e); err != nil {
		return err
	}
	return c.RunApp(e, f)
}

// causeOf returns the request that opened a socket. The socket has that request's ID.
func causeOf(socket string) tracing.Cause { return tracing.CauseOf(socket, nil) }

// socketJob calls the app about a socket, which may be gone. settle reports whether the app is to hear of
// the event, and what it records is kept whether the app fails or not. A failure closes the socket.
func (hs *Hubs) socketJob(id string, e kernel.Event, settle func(*kernel.Call, socketdb.Socket) (bool, error), call func(context.Context, *kernel.Call) error) kernel.Job[reply.Answer] {
	step := func(c *kernel.Call, then func() error) (reply.Answer, error) {
		socket, _, err := socketdb.Of(c.DB).Find(id)
		if errors.Is(err, app.ErrNoSocket) {
			return answerOf(c, http.StatusGone), nil
		}
		news := false
		if err == nil {
			news, err = settle(c, socket)
		}
		switch {
		case errors.Is(err, errGap):
			return answerOf(c, http.StatusConflict), nil
		case errors.Is(err, errPassedOver):
			return answerOf(c, http.StatusGone), nil
		case err == nil && news:
			err = then()
		}
		return answerOf(c, http.StatusOK), err
	}
	return kernel.Job[reply.Answer]{
		Run: func(c *kernel.Call) (reply.Answer, error) {
			hs.hear(c.Cell, id)
			return step(c, func() error {
				return runSocketApp(c, e, func(ctx context.Context) error { return call(ctx, c) })
			})
		},
		Undone: func(c *kernel.Call, _ reply.Answer, failure error) (reply.Answer, error) {
			if neverRan(failure) {
				return reply.Answer{}, failure
			}
			c.Complain("closing a socket whose handler failed", failure)
			return step(c, func() error { return socketdb.OutboxOf(c.DB).Send(failing(id)) })
		},
	}
}

// answerOf is what the gateway is told of a socket's event.
func answerOf(c *kernel.Call, status int) reply.Answer {
	return reply.Answer{Stamp: c.Stamp(), Status: status}
}

// neverRan reports whether a job failed before the app heard of its event. The job is
// then refused and comes again, so that the event outlasts a release that cannot migrate.
func neverRan(failure error) bool {
	_, migrating := errors.AsType[*celldb.MigrationError](failure)
	return migrating
}

// drainJob tells the app that a socket has had all its messages.
func (hs *Hubs) drainJob(id string) kernel.Job[reply.Answer] {
	return hs.socketJob(id, kernel.NewEvent("OnDrain", id, 0), func(c *kernel.Call, socket socketdb.Socket) (bool, error) {
		if err := socketdb.Of(c.DB).SetDrain(id, false); err != nil || !socket.Drain || socket.Phase != socketdb.Open {
			return false, err
		}
		if hs.Refill != nil {
			if refilled, err := hs.Refill(c, id); refilled || err != nil {
				return false, err
			}
		}
		if !c.App.Has(app.OnDrain) {
			return false, socketdb.OutboxOf(c.DB).Send(lacking(id, closeInternalError, "OnDrain"))
		}
		return true, nil
	}, func(ctx context.Context, c *kernel.Call) error {
		return c.Notify(ctx, app.Event{Kind: app.OnDrain, Name: id})
	})
}

// failing closes a socket on whose event the app has failed.
func failing(id string) socketdb.Message {
	return socketdb.Message{Socket: id, Close: closeInternalError, Data: []byte("the server failed")}
}

// lacking closes a socket that needs a callback which this release does not have.
func lacking(id string, code int64, callback string) socketdb.Message {
	return socketdb.Message{Socket: id, Close: code, Data: []byte("this release of the app has no " + callback)}
}

// CloseJob forgets a socket, after the app has had a last look at it. If the release
// that accepted it had an OnClose and this one has none, that is left to the next that has.
func CloseJob(id string) kernel.Job[reply.Answer] {
	return kernel.Job[reply.Answer]{
		Run: func(c *kernel.Call) (reply.Answer, error) {
			socket, _, err := socketdb.Of(c.DB).Find(id)
			c.RenewsWake = err == nil && socket.Farewell // It may be the last.
			switch {
			case errors.Is(err, app.ErrNoSocket):
				return answerOf(c, http.StatusGone), nil
			case socket.Farewell && !c.App.Has(app.OnClose):
				return answerOf(c, http.StatusOK), socketdb.Of(c.DB).End(id)
			case err == nil && c.App.Has(app.OnClose):
				kernel.State[closing](c).id = id
				err = runSocketApp(c, kernel.NewEvent("OnClose", id, 0), func(ctx context.Context) error {
					return c.Notify(ctx, app.Event{Kind: app.OnClose, Name: id})
				})
			}
			return answerOf(c, http.StatusOK), errors.Join(err, socketdb.Of(c.DB).Remove(id))
		},
		Undone: func(c *kernel.Call, _ reply.Answer, failure error) (reply.Answer, error) {
			if neverRan(failure) {
				return reply.Answer{}, failure
			}
			c.Complain("OnClose failed", failure)
			return answerOf(c, http.StatusOK), socketdb.Of(c.DB).Remove(id)
		},
	}
}

// trimJob frees what was delivered after the last send, or was kept for a socket that has gone since.
func (hs *Hubs) trimJob() kernel.Job[reply.Answer] {
	return kernel.Job[reply.Answer]{Run: func(c *kernel.Call) (reply.Answer, error) {
		return reply.Answer{}, socketdb.OutboxOf(c.DB).TrimBehind(hs.PositionsIn(c.Cell), maxOutboxBytes)
	}}
}

// MessageJob applies a client's message, once. If App.OnSignal has failed on it, it closes the socket.
func (hs *Hubs) MessageJob(r *link.Request, screening error) kernel.Job[reply.Answer] {
	from := r.Socket
	return hs.socketJob(from.ID, kernel.NewEvent("OnMessage", from.ID, from.Seq), func(c *kernel.Call, socket socketdb.Socket) (bool, error) {
		switch {
		case int64(from.Seq) <= socket.Received || socket.Phase != socketdb.Open:
			return false, nil
		case socket.Received < int64(r.Inbound.After):
			return false, errGap
		case screening != nil:
			return false, socketdb.OutboxOf(c.DB).Send(failing(from.ID))
		case !c.App.Has(app.OnMessage):
			c.NoteLacking(evidence.Messages, "OnMessage", "OnMessage")
			return false, socketdb.OutboxOf(c.DB).Send(lacking(from.ID, closeUnsupportedData, "OnMessage"))
		}
		return true, nil
	}, func(ctx context.Context, c *kernel.Call) error {
		if err := socketdb.Of(c.DB).SetReceived(from.ID, int64(from.Seq)); err != nil { // A failure of the app's undoes this too.
			return err
		}
		c.Caller = r.Inbound.Caller
		c.View.Conduct.Heard(r.Body)
		return c.Notify(ctx, messageOf(app.OnMessage, r))
	})
}

// messageOf is a client's message as an event.
func messageOf(kind app.Kind, r *link.Request) app.Event {
	return app.Event{Kind: kind, Name: r.Socket.ID, Data: r.Body, Binary: r.Socket.Binary}
}

// ConfirmJob says whether the cell has a client's messages. Its proof is theirs too.
func (hs *Hubs) ConfirmJob(r *link.Request) kernel.Job[reply.Answer] {
	return hs.socketJob(r.Socket.ID, kernel.Event{}, func(_ *kernel.Call, socket socketdb.Socket) (bool, error) {
		switch {
		case socket.Received >= int64(r.Inbound.After):
			return false, nil
		case socket.Phase == socketdb.Open:
			return false, errGap
		}
		return false, errPassedOver
	}, nil)
}
