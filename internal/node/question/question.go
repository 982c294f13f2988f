package question

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/courier"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/tracing"
)

// Question is what one cell asks of another.
type Question struct {
	From, To string
	Payload  []byte
	// Rehearsed says that a copy of From asks.
	Rehearsed bool
	// ByOnRestore says that App.OnRestore asks.
	ByOnRestore bool
	// cause is that of the work that asks.
	cause tracing.Cause
}

// Answer is what the other cell has made of a question.
type Answer struct {
	// Status is 200 if Data is the app's answer, and 500 if it is the text of the app's failure.
	// It is 404 if there is no such cell, and 501 if the cell's release has no OnAsk.
	Status int
	Data   []byte
}

// AskerOf returns the cell whose question a request has.
func AskerOf(r *link.Request) string { return r.Header.Get(fromHeader) }

// Source gets answers. Its error says that none has come.
type Source func(context.Context, Question) (Answer, error)

var errAsksInTurn = errors.New("OnAsk cannot ask a question itself")

// Ask implements sluice.Ask.
func Ask(ctx context.Context, c *kernel.Call, source Source, to string, payload []byte) ([]byte, error) {
	// Safeguard: a question cannot ask in turn.
	if c.View.Event.Kind == eventKind {
		return nil, errAsksInTurn
	}
	if err := errors.Join(keyspace.CheckName(to), delivery.CheckPayload("a question", payload)); err != nil {
		return nil, err
	}
	var answer Answer
	defer c.NoteQuestion(ctx, to)()
	payload = bytes.Clone(payload) // A link may still be sending it after its caller has given up.
	err := c.AwaitOtherCell(ctx, courier.HoldTime, func(ctx context.Context) (err error) {
		answer, err = source(ctx, Question{From: c.Cell, To: to, Payload: payload, Rehearsed: c.Rehearsing(), ByOnRestore: c.View.Event.Kind == kernel.RestoreEvent, cause: c.View.Onward()})
		return err
	})
	if err != nil {
		return nil, err
	}
	c.NoteAnswer(to)
	c.View.NoteHeard(kernel.Heard{Cell: to, Question: payload, Answer: answer.Data, Status: answer.Status})
	switch answer.Status {
	case http.StatusOK:
		return bytes.Clone(answer.Data), nil
	case http.StatusNotFound:
		return nil, app.ErrNoCell
	case http.StatusNotImplemented:
		return nil, app.ErrNoOnAsk
	}
	return nil, fmt.Errorf("OnAsk failed: %s", answer.Data)
}
