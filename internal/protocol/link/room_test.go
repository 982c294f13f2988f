package link

import (
	"context"
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestOneCellsLongRequestsLeaveRoomForAnothers(t *testing.T) {
	testkit.Slow(t)
	settled := make(chan struct{}, 100)
	_, addr := serve(t, func(ctx context.Context, r *Request) *Response {
		if r.Cell == "stuck" {
			settled <- struct{}{}
			<-ctx.Done()
		}
		return &Response{Outcome: Answered}
	})
	client, body := NewClient(credentials), make([]byte, 8<<20)
	const count = 40 // More than fit.
	for range count {
		go func() {
			client.Do(t.Context(), addr, &Request{Cell: "stuck", Body: body}, granted)
			settled <- struct{}{}
		}()
	}
	for range count {
		<-settled
	}
	if got := client.Do(t.Context(), addr, &Request{Cell: "other", Body: body}, granted); got.Outcome != Answered {
		t.Errorf("another cell's request was %v: %s", got.Outcome, got.Reason)
	}
}

func TestAFrozenGatewayHoldsUpNoOthersSockets(t *testing.T) {
	const count = 300
	polled, broadcast := make(chan struct{}, 10*count), []Message{{Seq: 1, Data: make([]byte, BatchBytes)}}
	_, addr := serve(t, func(context.Context, *Request) *Response {
		polled <- struct{}{}
		return &Response{Outcome: Answered, Status: http.StatusOK, Messages: broadcast}
	})
	poll := Request{Cell: "a", Socket: Socket{Op: SocketReceive}}
	frozen := NewClient(credentials)
	for range count {
		go frozen.Do(t.Context(), addr, &poll, func(ctx context.Context, _ int64) error {
			<-ctx.Done()
			return ctx.Err()
		})
		<-polled
	}
	if got := NewClient(credentials).Do(t.Context(), addr, &poll, granted); len(got.Messages) != 1 {
		t.Errorf("another gateway's poll was %v: %s", got.Outcome, got.Reason)
	}
}
