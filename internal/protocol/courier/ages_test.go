package courier_test

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/link"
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

func (w *world) holdWith(n *aging) {
	mux := http.NewServeMux()
	link.Mount(mux, n, link.Limits{})
	addr := w.Serve(cluster.Nodes("notes"), mux).Addr().String()
	w.Publisher.SetRoutes("notes", couriertest.Route(1, &couriertest.Node{Node: lease.Node{Name: "node", Addr: addr, Release: 1}}))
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
