package link

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/testkit"
)

// pausable is a node whose clocks can all lose time. It answers with how many pauses it has been told of.
type pausable struct {
	addr         string
	lost, pauses atomic.Int64
	// slow says that a request has taken as long as the least pause. Its delay hides that much of a loss, which a later request then shows.
	slow bool
}

func newPausable(t *testing.T, wallAhead time.Duration) *pausable {
	mux, listener := http.NewServeMux(), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	p := &pausable{addr: listener.Addr().String()}
	s := Mount(mux, p, Limits{})
	s.wall = func() time.Time { return time.Now().Add(wallAhead - time.Duration(p.lost.Load())) }
	s.uptime = func() time.Duration { return uptime.Now() - time.Duration(p.lost.Load()) + time.Hour }
	s.OnPause = func(time.Duration) { p.pauses.Add(1) }
	go func() { _ = rpc.Serve(t.Context(), listener, credentials, mux) }()
	return p
}

func (p *pausable) Do(context.Context, *Request) *Response {
	return &Response{Outcome: Answered, Status: int(p.pauses.Load())}
}

// expect demands that the next request shows so many more pauses, and that the following ones show none.
func (p *pausable) expect(t *testing.T, c *Client, more int) {
	t.Helper()
	pauses := int(p.pauses.Load()) + more
	for range 3 {
		began := time.Now()
		got := c.Do(t.Context(), p.addr, new(Request), granted)
		p.slow = p.slow || time.Since(began) >= leastPause
		if got.Outcome != Answered || got.Status < pauses || got.Status > pauses && !p.slow {
			t.Fatalf("got %+v, want an answer after %d pauses", got, pauses)
		}
	}
}

func TestANodeHearsOfEachPauseBeforeItsNextRequest(t *testing.T) {
	node, client := newPausable(t, 0), NewClient(credentials)
	node.expect(t, client, 0)
	for _, pause := range []time.Duration{time.Hour, time.Minute, time.Minute} {
		node.lost.Add(int64(pause))
		node.expect(t, client, 1)
	}
}

func TestANewLinkGoesByTheWallClocks(t *testing.T) {
	for _, c := range []struct {
		wallAhead, lost time.Duration
		pauses          int
	}{
		{0, 0, 0},
		{0, time.Minute, 1},
		{time.Hour, time.Minute, 1},
		{-50 * 365 * 24 * time.Hour, 0, 1},
	} {
		node := newPausable(t, c.wallAhead)
		node.lost.Store(int64(c.lost))
		node.expect(t, NewClient(credentials), c.pauses)
	}
}

func TestADelayIsNoPause(t *testing.T) {
	var l link
	node := wireClock{own: uptime.Now}
	for _, delay := range []time.Duration{time.Second, 0, time.Minute, time.Millisecond} {
		if l.note(frame{kind: kindPing, stamp: node.now() - delay}); node.catchUp(l.nodeNow()) != 0 {
			t.Errorf("a frame that took %v passed for a pause", delay)
		}
	}
}

func TestAnExpiryIsNoLaterForAClockThatWasSetForward(t *testing.T) {
	node := wireClock{own: func() time.Duration { return time.Second }}
	node.catchUp(time.Minute)
	if got := node.deadline(time.Minute + RetryWindow); got != Deadline(time.Second+RetryWindow) {
		t.Errorf("it expires at %v", time.Duration(got))
	}
}

func TestADoubtHoldsARequestUntilItsNodeHasRenewedItsLease(t *testing.T) {
	for machine, near := range map[string]bool{thisMachine(): true, "": true, "another": thisMachine() == ""} {
		mux, listener := http.NewServeMux(), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		renewals := new(pausable) // It answers with their number.
		var fenced atomic.Bool
		s := Mount(mux, renewals, Limits{})
		s.machine, s.Renew = machine, func(context.Context) error {
			if fenced.Load() {
				return errors.New("the log is sealed")
			}
			renewals.pauses.Add(1)
			return nil
		}
		go func() { _ = rpc.Serve(t.Context(), listener, credentials, mux) }()
		client := NewClient(credentials)
		for _, step := range []struct {
			doubt    time.Duration
			fenced   bool
			renewals int
		}{{0, false, 0}, {5, false, 1}, {5, false, 1}, {0, false, 1}, {6, false, 2}, {7, true, 0}, {7, true, 0}} {
			client.Doubt = func() time.Duration { return step.doubt }
			fenced.Store(step.fenced)
			want := Response{Outcome: Answered}
			if near && step.fenced {
				want.Outcome = Moved
			} else if near {
				want.Status = step.renewals
			}
			if got := client.Do(t.Context(), listener.Addr().String(), new(Request), granted); got.Outcome != want.Outcome || got.Status != want.Status {
				t.Errorf("on machine %q, %+v gave %v after %d renewals", machine, step, got.Outcome, got.Status)
			}
		}
	}
}
