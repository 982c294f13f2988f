package courier_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/courier"
	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

// aging is a node whose range has the age that the test gives it.
type aging struct {
	age, told, ran atomic.Int64
	run            couriertest.Script
}

func (n *aging) Do(ctx context.Context, r *link.Request) *link.Response {
	if age := time.Duration(n.age.Load()); r.IsMisdated(age) {
		n.told.Add(1)
		return link.TellAge(age)
	}
	n.ran.Add(1)
	return n.run(ctx, r)
}

func (w *world) holdWith(n *aging) { w.holdAt(1, n) }

func (w *world) holdAt(epoch uint64, n link.Backend) {
	mux := http.NewServeMux()
	link.Mount(mux, n, link.Limits{})
	addr := w.Serve(cluster.Nodes("notes"), mux).Addr().String()
	w.Publisher.SetRoutes("notes", couriertest.Route(epoch, &couriertest.Node{Node: lease.Node{Name: fmt.Sprint("node", epoch), Addr: addr, Release: 1}}))
}

func TestAnAgeIsAskedForOnlyWhenItsEstimateIsWrong(t *testing.T) {
	w, n := started(t), &aging{run: couriertest.Says("done")}
	w.holdWith(n)
	for i, age := range []time.Duration{time.Hour, 2 * time.Hour, time.Minute} {
		n.age.Store(int64(age))
		for range 3 {
			if got := w.post("notes", "a", ""); string(got.Body) != "done" {
				t.Fatalf("got %+v", got)
			}
		}
		if got, want := fmt.Sprint(n.told.Load(), n.ran.Load()), fmt.Sprint(i+1, 3*(i+1)); got != want {
			t.Errorf("at the age %v, the attempts that were turned away and that ran are %s, want %s", age, got, want)
		}
	}
}

func TestARequestThatMayHaveRunIsNotDatedAgain(t *testing.T) {
	w, n := started(t), new(aging)
	n.run = func(context.Context, *link.Request) *link.Response {
		n.age.Add(int64(2 * link.IDLifetime)) // So it seems to a gateway whose clocks stand still.
		return &link.Response{Outcome: link.Unknown}
	}
	w.holdWith(n)
	if got := w.post("notes", "a", ""); got.Outcome != link.Unknown || n.ran.Load() != 1 {
		t.Errorf("got %+v after %d runs", got, n.ran.Load())
	}
}

// skipping is the system's clock, some time ahead.
type skipping struct {
	clock.Clock
	ahead time.Duration
}

func (c skipping) Now() time.Duration { return c.Clock.Now() + c.ahead }

func (w *world) postAt(later time.Duration) *link.Response {
	p := courier.Patience{Hold: courier.HoldTime, Total: link.RetryWindow, Window: link.RetryWindow, Clock: skipping{clock.System(), later}, Dated: true, Losses: courier.MaxLosses}
	return w.courier("notes").Deliver(context.Background(), &link.Request{Cell: "a"}, p, granted)
}

// awaitEpoch returns once the gateway has that route.
func (w *world) awaitEpoch(epoch uint64) {
	view := testkit.Must(w.table.Fleet("notes"))
	for hint := view.Find(0); hint.Epoch < epoch; hint = view.Find(0) {
		<-hint.Current.Done()
	}
}

// loser takes an attempt, and has lost its range to the next holder before it replies.
type loser struct{ lose func() }

func (n loser) Do(context.Context, *link.Request) *link.Response {
	n.lose()
	return &link.Response{Outcome: link.Unknown}
}

// The range's age stands still for an hour, as when a preview sleeps. The node that wakes it dies under the first request.
func TestARequestSurvivesACrashJustAfterItsRangeHasSlept(t *testing.T) {
	w, n := started(t), &aging{run: couriertest.Says("done")}
	w.holdAt(1, n)
	w.postAt(0)
	w.holdAt(2, loser{sync.OnceFunc(func() { w.holdAt(3, n) })})
	w.awaitEpoch(2)
	if got := w.postAt(time.Hour); string(got.Body) != "done" {
		t.Errorf("got %+v", got)
	}
}

func TestARolloutCostsNoQuestionForTheAgeOfARangeInUse(t *testing.T) {
	w, n := started(t), &aging{run: couriertest.Says("done")}
	for i := range uint64(5) {
		w.holdAt(1+i, n)
		w.awaitEpoch(1 + i)
		age := time.Duration(i) * 40 * time.Second
		n.age.Store(int64(age))
		if got := w.postAt(age); string(got.Body) != "done" || n.told.Load() != 1 {
			t.Fatalf("at the age %v got %+v, and the age was told %d times", age, got, n.told.Load())
		}
	}
}

// Each attempt waits for two thirds of its window, and then its range moves.
func TestMovesDoNotHoldARepeatPastItsKey(t *testing.T) {
	for name, c := range map[string]struct {
		key   string
		begun bool
		want  link.Outcome
	}{"it may be a repeat": {"k", false, link.Refused}, "its handler had begun": {"k", true, link.Answered}, "it has no key": {"", false, link.Answered}} {
		w, machine, n := started(t), &suspendable{Clock: clock.System()}, new(aging)
		n.run = func(context.Context, *link.Request) *link.Response {
			attempt := uint64(n.ran.Load())
			if attempt > 2 {
				return couriertest.Answer("")
			}
			machine.slept.Add(int64(link.RetryWindow * 2 / 3))
			w.holdAt(1+attempt, n)
			w.awaitEpoch(1 + attempt)
			if c.begun {
				return (&link.Response{Outcome: link.Moved}).WithFreeKey()
			}
			return &link.Response{Outcome: link.Moved}
		}
		w.holdAt(1, n)
		p := courier.Patience{Hold: courier.HoldTime, Total: time.Hour, Window: link.RetryWindow, Clock: machine, Dated: true, Losses: courier.MaxLosses}
		request := &link.Request{Cell: "a", Header: http.Header{"Idempotency-Key": {c.key}}}
		if got := w.courier("notes").Deliver(t.Context(), request, p, granted); got.Outcome != c.want || n.ran.Load() < 2 {
			t.Errorf("if %s, got %+v after %d attempts", name, got, n.ran.Load())
		}
	}
}
