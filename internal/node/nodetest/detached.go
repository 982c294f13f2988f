package nodetest

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/link"
)

// Detached is a detached request as its gateway has it.
type Detached struct {
	*link.Response
	from *link.Claimed
}

// Ticket makes the attempt of a detached request, and returns a function that claims it from the same node. That waits for the answer's head.
func (w *World) Ticket(r *link.Request) (claim func(context.Context) Detached) {
	w.T.Helper()
	ticket, mux := w.Expect(r, "503 the request is detached").Header.Get(link.TicketHeader), http.NewServeMux()
	w.Detached.Mount(mux)
	server, client := httptest.NewServer(mux), rpc.NewClient(rpc.Credentials{})
	w.T.Cleanup(server.Close)
	return func(ctx context.Context) Detached {
		from, refusal := link.Claim(ctx, client, server.Listener.Addr().String(), ticket)
		if refusal != nil {
			return Detached{Response: refusal}
		}
		return Detached{from.Response(), from}
	}
}

// Detach is Ticket and its claim.
func (w *World) Detach(r *link.Request) Detached {
	w.T.Helper()
	return w.Ticket(r)(w.T.Context())
}

// Part returns the next part of an answer that streams.
func (d Detached) Part() string { return string(Must(d.from.Part())) }

// Leave is what a client's leaving does.
func (d Detached) Leave() { d.from.Close() }

// Rest describes the answer, with what is left of its body.
func (d Detached) Rest() string {
	text := []byte(Describe(d.Response))
	for d.Header[link.StreamHeader] != nil {
		part, err := d.from.Part()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return string(text) + " (broken off)"
		}
		text = append(text, part...)
	}
	return string(text)
}
