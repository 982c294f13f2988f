package link

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/testkit"
)

// slept is the time for which tests have had the machine suspended.
var slept atomic.Int64

type suspendable struct{ clock.Clock }

func (c suspendable) Now() time.Duration { return c.Clock.Now() + time.Duration(slept.Load()) }

func init() { uptime = suspendable{uptime} }

func TestAnAttemptExpiresWhileItsNodeIsSuspended(t *testing.T) {
	_, addr := serve(t, func(_ context.Context, r *Request) *Response {
		before := r.Expires.Passed()
		slept.Add(int64(IDLifetime))
		return &Response{Outcome: Refused, Reason: fmt.Sprint(before, r.Expires.Passed())}
	})
	if got := NewClient(credentials).Do(t.Context(), addr, &Request{Window: left(RetryWindow)}, granted); got.Reason != "false true" {
		t.Errorf("got %+v", got)
	}
}

// To a gateway whose clocks have all stood still, the next node's wall clock seems to be ahead.
func TestARetryIsTooLateIfTheNodesClocksSaySo(t *testing.T) {
	for paused, want := range map[time.Duration]Outcome{0: Answered, 10 * time.Second: Answered, IDLifetime: Refused} {
		_, first := serve(t, func(context.Context, *Request) *Response { return &Response{Outcome: Unknown} })
		mux, listener := http.NewServeMux(), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		Mount(mux, script(echo), Limits{}).wall = func() time.Time { return time.Now().Add(paused) }
		go func() { _ = rpc.Serve(t.Context(), listener, credentials, mux) }()
		client, second := NewClient(credentials), listener.Addr().String()
		request := &Request{Window: left(RetryWindow)}
		client.Do(t.Context(), first, request, granted)
		request.Retried = true
		if got := client.Do(t.Context(), second, request, granted); got.Outcome != want {
			t.Errorf("after a pause of %v, the retry got %+v", paused, got)
		}
		if got := client.Do(t.Context(), second, &Request{Window: left(RetryWindow)}, granted); got.Outcome != Answered {
			t.Errorf("after a pause of %v, a new request got %+v", paused, got)
		}
	}
}

func TestANodeLearnsItsGatewaysWallClock(t *testing.T) {
	var told time.Time
	_, addr := serve(t, func(_ context.Context, r *Request) *Response {
		return &Response{Outcome: Answered, Body: testkit.Must(r.SenderWall.MarshalBinary())}
	})
	client := NewClient(credentials)
	client.epoch = epochOf(time.Now().Add(-24*time.Hour), uptime.Now())
	testkit.Must(0, told.UnmarshalBinary(client.Do(t.Context(), addr, new(Request), granted).Body))
	if behind := time.Since(told).Round(time.Hour); behind != 24*time.Hour {
		t.Errorf("a clock that is a day behind was taken to be %v behind", behind)
	}
}

func TestAnExtensionIsOnlyForRetries(t *testing.T) {
	_, addr := serve(t, echo)
	for retried, want := range map[bool]Outcome{false: Refused, true: Answered} {
		request := &Request{Window: left(-time.Minute), Extended: true, Retried: retried}
		if got := NewClient(credentials).Do(t.Context(), addr, request, granted); got.Outcome != want {
			t.Errorf("with Retried %t, got %+v", retried, got)
		}
	}
}
