package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/sse"
	"sluice.dev/sluice/internal/testkit"
)

var streamHead = link.ResponsePiece(&link.Response{Outcome: link.Answered, Status: http.StatusCreated, Header: http.Header{link.StreamHeader: {"true"}}})

// detaching has a node that gives each request a ticket, and answers its claims, which are numbered from 1.
func detaching(t *testing.T, answer func(ctx context.Context, claim int64, send func(...link.Piece)) error) (_ *world, claims *atomic.Int64) {
	w, claims := started(t), new(atomic.Int64)
	node := w.Holder(1, func(context.Context, *link.Request) *link.Response {
		return &link.Response{Outcome: link.Answered, Status: http.StatusServiceUnavailable, Header: http.Header{link.TicketHeader: {"t"}}}
	})
	rpc.HandleStream(node.Mux, link.ClaimPath, func(ctx context.Context, _ string, to io.Writer) error {
		return answer(ctx, claims.Add(1), func(pieces ...link.Piece) {
			for _, piece := range pieces {
				_, _ = to.Write(piece) // The client's view is what is checked.
			}
		})
	})
	return w, claims
}

func TestADetachedRequestIsClaimedAgainOnlyIfItHasNotBegun(t *testing.T) {
	begun, part := link.BegunPiece(), link.PartPiece([]byte("half"))
	for name, c := range map[string]struct {
		first  []link.Piece
		claims int64
		status int
		body   string
	}{
		"moved":             {[]link.Piece{link.ResponsePiece(&link.Response{Outcome: link.Moved})}, 2, 201, "halfhalf"},
		"refused":           {[]link.Piece{link.ResponsePiece(&link.Response{Outcome: link.Refused, Reason: "full"})}, 1, 503, "full"},
		"cut at once":       {[]link.Piece{link.PingPiece()}, 1, 504, "is not run again"},
		"cut once begun":    {[]link.Piece{begun}, 1, 504, "is not run again"},
		"moved once begun":  {[]link.Piece{begun, link.ResponsePiece(&link.Response{Outcome: link.Moved, Reason: "lies"})}, 1, 504, "lies"},
		"cut in its body":   {[]link.Piece{begun, streamHead, part}, 1, 0, "unexpected EOF"},
		"a piece too large": {[]link.Piece{begun, streamHead, link.PartPiece(make([]byte, link.PartBytes+1)), link.EndPiece()}, 1, 0, "unexpected EOF"},
	} {
		t.Run(name, func(t *testing.T) {
			w, claims := detaching(t, func(_ context.Context, claim int64, send func(...link.Piece)) error {
				if claim == 1 {
					send(c.first...)
				} else {
					send(begun, streamHead, part, link.PingPiece(), part, link.EndPiece())
				}
				return nil
			})
			if w.expect(w.post("notes", "/a/", ""), c.status, c.body); claims.Load() != c.claims {
				t.Errorf("it was claimed %d times", claims.Load())
			}
		})
	}
}

func TestADetachedAnswerIsPassedOnAtOnceAndEndsWithItsClient(t *testing.T) {
	left := make(chan error, 1)
	w, _ := detaching(t, func(ctx context.Context, _ int64, send func(...link.Piece)) error {
		send(link.BegunPiece(), streamHead, link.PartPiece([]byte("first")))
		<-ctx.Done()
		left <- ctx.Err()
		return nil
	})
	response := testkit.Must(w.client.Do(w.request("notes", "/a/", "")))
	if first := testkit.Must(io.ReadAll(io.LimitReader(response.Body, 5))); string(first) != "first" || response.Header[link.StreamHeader] != nil {
		t.Errorf("got %q with %v", first, response.Header)
	}
	response.Body.Close()
	if err := couriertest.Receive(t, left); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}

func TestOnlyAWholeDetachedAnswerEndsInItsMark(t *testing.T) {
	for _, kind := range []string{"text/plain", sse.ContentType} {
		head := &link.Response{Outcome: link.Answered, Status: http.StatusOK, Header: http.Header{link.StreamHeader: {"true"}, "Content-Type": {kind}}}
		w, _ := detaching(t, func(_ context.Context, claim int64, send func(...link.Piece)) error {
			if send(link.BegunPiece(), link.ResponsePiece(head), link.PartPiece([]byte("data: a\n\n"))); claim%2 == 1 {
				send(link.EndPiece())
			}
			return nil
		})
		for _, marks := range []string{endMark, endMark + singleMark} {
			for _, whole := range []bool{true, false} {
				r := w.request("notes", "/a/", "")
				r.Header.Set("Accept", kind+marks)
				response := testkit.Must(w.client.Do(r))
				body, err := io.ReadAll(response.Body)
				response.Body.Close()
				mark := strings.Replace(response.Header.Get(headerMarkedEnd), "true", ":end\n", 1)
				if mark == "" || (string(body) == "data: a\n\n"+mark) != whole || (err == nil) != whole {
					t.Errorf("for %s%s, an answer that is whole (%t) has the mark %q, and is %q, %v", kind, marks, whole, mark, body, err)
				}
			}
		}
	}
}

func TestACompressedDetachedAnswerIsMarkedToo(t *testing.T) {
	head := &link.Response{Outcome: link.Answered, Status: http.StatusOK, Header: http.Header{link.StreamHeader: {"true"}, "Content-Encoding": {"gzip"}}}
	w, _ := detaching(t, func(_ context.Context, _ int64, send func(...link.Piece)) error {
		send(link.BegunPiece(), link.ResponsePiece(head), link.PartPiece([]byte("packed")), link.EndPiece())
		return nil
	})
	r := w.request("notes", "/a/", "")
	r.Header.Set("Accept", "*/*"+endMark+singleMark)
	if got := w.do(r); got.header.Get(headerEncoding) != "gzip" || got.body == "packed" || got.body != "packed"+got.header.Get(headerMarkedEnd) {
		t.Errorf("got %+v", got)
	}
}

func TestQuietDetachedEventsGetComments(t *testing.T) {
	head := &link.Response{Outcome: link.Answered, Status: http.StatusOK, Header: http.Header{link.StreamHeader: {"true"}, "Content-Type": {sse.ContentType}}}
	w, _ := detaching(t, func(ctx context.Context, _ int64, send func(...link.Piece)) error {
		send(link.BegunPiece(), link.ResponsePiece(head))
		<-ctx.Done()
		return nil
	})
	w.stop()
	w.start(Config{PingTime: time.Millisecond})
	r := w.request("notes", "/a/", "")
	r.Header.Set("Accept", sse.ContentType)
	response := testkit.Must(w.client.Do(r))
	defer response.Body.Close()
	if got, err := io.ReadAll(io.LimitReader(response.Body, 2)); string(got) != ":\n" {
		t.Errorf("got %q, %v", got, err)
	}
}
