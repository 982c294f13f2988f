package question

import (
	"bytes"
	"context"
	"net/http"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/tracing"
)

const eventKind = "OnAsk"

// A question travels as a request, whose body is the payload. It also has delivery.ReleaseHeader.
const (
	fromHeader      = "Sluice-From"
	restoreHeader   = "Sluice-On-Restore"
	rehearsedHeader = "Sluice-Rehearsed"
	causeHeader     = "Sluice-Cause"
)

func (q Question) request(release int) *link.Request {
	header := http.Header{fromHeader: {q.From}, causeHeader: {q.cause.Encode()}, delivery.ReleaseHeader: {strconv.Itoa(release)}}
	if q.ByOnRestore {
		header.Set(restoreHeader, "true")
	}
	if q.Rehearsed {
		header.Set(rehearsedHeader, "true")
	}
	return &link.Request{Cell: q.To, Errand: link.Question, Header: header, Body: q.Payload}
}

func isRehearsed(r *link.Request) bool { return r.Header.Get(rehearsedHeader) != "" }

// Job gives the question that a request has to App.OnAsk. Its result has the status and data of an [Answer].
func Job(r *link.Request) kernel.Job[reply.Answer] {
	run := func(c *kernel.Call) (reply.Answer, error) {
		switch err := c.CheckFence(); {
		case err != nil:
			return reply.Answer{}, err
		case !c.App.Has(app.OnAsk):
			return reply.Answer{Status: http.StatusNotImplemented}, nil
		case kernel.IsEmpty(c.View.Info()):
			return reply.Answer{Status: http.StatusNotFound}, nil
		}
		data, err := callApp(c, r)
		// Safeguard: a rehearsed question is no evidence.
		if err != nil && isRehearsed(r) {
			err = rehearsedFailure{err}
		}
		return reply.Answer{Status: http.StatusOK, Body: data}, err
	}
	return kernel.Job[reply.Answer]{Run: run, Bytes: int64(len(r.Body)), Undone: func(_ *kernel.Call, _ reply.Answer, failure error) (reply.Answer, error) {
		return reply.Failure(failure), nil
	}}
}

func callApp(c *kernel.Call, r *link.Request) (answer []byte, _ error) {
	from, conduct := r.Header.Get(fromHeader), &c.View.Conduct
	cause := tracing.DecodeCause(r.Header.Get(causeHeader))
	if isRehearsed(r) {
		cause = tracing.Cause{Request: cause.Request, Rehearsed: true}
	}
	c.View.CausedBy(cause)
	conduct.Heard(r.Body)
	c.AskedByOnRestore = r.Header.Get(restoreHeader) != ""
	if isRehearsed(r) {
		conduct.Excuse()
	}
	err := c.RunApp(kernel.NewEventFrom(eventKind, from, xxhash.Sum64(r.Body)), func(ctx context.Context) error {
		c.ForbidWrites() // A copy is no snapshot.
		out, err := c.Deliver(ctx, app.Event{Kind: app.OnAsk, Name: from, Data: r.Body})
		if err == nil {
			err = delivery.CheckPayload("an answer", out.Result)
		}
		if err == nil {
			answer = bytes.Clone(out.Result)
		}
		return err
	})
	return answer, err
}

// rehearsedFailure is not counted against the serving release, which never had to understand the question.
type rehearsedFailure struct{ error }

func (f rehearsedFailure) Unwrap() error      { return f.error }
func (rehearsedFailure) Is(target error) bool { return target == kernel.ErrSetAside }
