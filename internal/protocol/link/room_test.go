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

func TestASocketThatFindsNoRoomGetsAShortAnswer(t *testing.T) {
	t.Parallel()
	long := &Response{Outcome: Answered, Status: http.StatusOK, Messages: []Message{{Seq: 1, Data: make([]byte, 32<<20)}}}
	_, addr := serve(t, func(context.Context, *Request) *Response { return long })
	client, holding := NewClient(credentials), make(chan struct{})
	go client.Do(t.Context(), addr, &Request{Cell: "a", Socket: Socket{Op: SocketReceive}}, func(ctx context.Context, _ int64) error {
		close(holding)
		<-ctx.Done()
		return ctx.Err()
	})
	<-holding
	ctx, cancel := context.WithTimeout(t.Context(), OrphanAfter/2)
	defer cancel()
	got := client.Do(ctx, addr, &Request{Cell: "a", Socket: Socket{Op: SocketReceive}}, granted)
	if len(got.Messages) != 1 || got.size() != ShortBytes || !got.Messages[0].More {
		t.Errorf("the poll was %v, with %d bytes: %s", got.Outcome, got.size(), got.Reason)
	}
}

func TestTheRestOfALongMessageComesInBatches(t *testing.T) {
	const size = 5 * BatchBytes
	whole := &Response{Messages: []Message{{Seq: 1, Data: make([]byte, size)}}, Seat: Seat{Life: 1, Seq: 1}}
	for skip, want := range map[int]int{0: size, 1: BatchBytes, size - BatchBytes: BatchBytes, size - 7: 7} {
		got, ends := whole.part(Socket{Skip: skip}), skip+want == size
		if got.size() != want || got.Messages[0].More == ends || (got.Seat == whole.Seat) != ends {
			t.Errorf("after %d bytes came %d, with More %v and the seat %v", skip, got.size(), got.Messages[0].More, got.Seat)
		}
	}
}
