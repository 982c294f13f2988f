package courier_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/courier"
	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

// leaping is a clock by which each call to the store takes as long as any can.
type leaping struct {
	clock.Clock
	stopped atomic.Bool
	now     atomic.Int64
}

func (l *leaping) Now() time.Duration {
	if !l.stopped.Load() {
		l.now.Add(int64(bucket.SlowestStore))
	}
	return time.Duration(l.now.Load())
}

// seemsSlow is a store whose gauge always shows as long as any can.
type seemsSlow struct {
	bucket.Bucket
	gauge *bucket.Gauge
}

func (s seemsSlow) Gauge() *bucket.Gauge { return s.gauge }

func slowGauge(ctx context.Context) *bucket.Gauge {
	c := &leaping{Clock: clock.System()}
	b := bucket.Gauged(bucket.NewMemory(), c)
	for range 3 {
		_, _ = b.Put(ctx, "key", nil, bucket.Condition{})
	}
	c.stopped.Store(true)
	return b.Gauge()
}

func TestARequestIsHeldForLongerOnlyWhereThatIsSafe(t *testing.T) {
	t.Parallel()
	postponed, between, lost := link.Postpone("migrating"), &link.Response{Outcome: link.Moved}, &link.Response{Outcome: link.Unknown}
	const window, keyed = time.Hour, "a repeat of a key that may be about to expire"
	for name, c := range map[string]struct {
		slowStore bool
		replies   []*link.Response
		// takes is the time that each reply takes.
		takes    time.Duration
		want     link.Outcome
		attempts int
	}{
		"postponed past its window":          {false, []*link.Response{postponed, postponed, postponed}, window * 2 / 3, link.Answered, 4},
		"a failover on a slow store":         {true, []*link.Response{between, between, between}, window * 2 / 3, link.Answered, 4},
		"a failover on a quick store":        {false, []*link.Response{between}, 0, link.Refused, 1},
		keyed:                                {true, []*link.Response{postponed, between}, window * 2 / 3, link.Refused, 2},
		"a plain refusal":                    {true, []*link.Response{{Outcome: link.Refused}}, 0, link.Refused, 1},
		"a lost attempt, within its window":  {true, []*link.Response{lost, between}, window / 3, link.Answered, 3},
		"a lost attempt, beyond its window":  {true, []*link.Response{lost, between}, window * 2 / 3, link.Unknown, 2},
		"a sender that has slept through it": {false, []*link.Response{postponed}, window, link.Refused, 1},
	} {
		t.Run(name, func(t *testing.T) {
			w, machine := newWorld(t), &suspendable{Clock: clock.System()}
			if c.slowStore {
				w.Store.Bucket = seemsSlow{w.Store.Bucket, slowGauge(t.Context())}
			}
			w.AddFleet("notes")
			w.Lead()
			var attempts atomic.Int32
			w.Holder(1, func(context.Context, *link.Request) *link.Response {
				if n := int(attempts.Add(1)); n <= len(c.replies) {
					machine.slept.Add(int64(c.takes))
					return new(*c.replies[n-1])
				}
				return couriertest.Answer("")
			})
			w.follow()
			w.awaitRoute()
			p := courier.Patience{Hold: 1, Stretched: time.Hour, Total: time.Hour, Window: window, Clock: machine, Losses: courier.MaxLosses}
			request := &link.Request{Cell: "a"}
			if name == keyed {
				request.Header = http.Header{"Idempotency-Key": {"k"}}
			}
			got := w.courier("notes").Deliver(t.Context(), request, p, granted)
			if got.Outcome != c.want || int(attempts.Load()) != c.attempts {
				t.Errorf("got %v after %d attempts, want %v after %d", got.Outcome, attempts.Load(), c.want, c.attempts)
			}
		})
	}
}

func TestALostAttemptIsRetriedLateOnlyIfItsCellStillKnowsIt(t *testing.T) {
	t.Parallel()
	const window = time.Hour
	for name, c := range map[string]struct {
		// latency is what the leader says of the store, and late how long after its window the request could be retried.
		latency, late time.Duration
		header        http.Header
		want          link.Outcome
	}{
		"on a slow store":      {5 * time.Second, time.Second, nil, link.Answered},
		"beyond its extension": {5 * time.Second, link.Extension, nil, link.Unknown},
		"on a quick store":     {20 * time.Millisecond, time.Second, nil, link.Unknown},
		"with a key":           {5 * time.Second, time.Second, http.Header{"Idempotency-Key": {"k"}}, link.Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			w, machine := newWorld(t), &suspendable{Clock: clock.System()}
			w.Store.Bucket = seemsSlow{w.Store.Bucket, nil} // The gateway has seen nothing itself.
			w.Publisher.StoreLatency = func() time.Duration { return c.latency }
			w.AddFleet("notes")
			w.Lead()
			w.Holder(1, func(_ context.Context, r *link.Request) *link.Response {
				if r.Retried {
					return couriertest.Answer("")
				}
				if c.want == link.Answered && !r.Extended {
					t.Error("the first attempt's node is not told to remember it for longer")
				}
				machine.slept.Add(int64(window + c.late))
				return &link.Response{Outcome: link.Unknown}
			})
			w.follow()
			w.awaitRoute()
			p := courier.Patience{Hold: 1, Stretched: time.Hour, Total: time.Hour, Window: window, Clock: machine, Losses: courier.MaxLosses}
			if got := w.courier("notes").Deliver(t.Context(), &link.Request{Cell: "a", Header: c.header}, p, granted); got.Outcome != c.want {
				t.Errorf("got %+v, want %v", got, c.want)
			}
		})
	}
}

func (w *world) awaitRoute() {
	view := testkit.Must(w.table.Fleet("notes"))
	testkit.Eventually(w.t, "the route is known", func() bool { return view.Find(0).Node.Addr != "" })
}
