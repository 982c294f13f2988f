package tasks_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/heartbeat"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/link"
)

// The task takes 40 s, and its grace is a minute. Its node cannot reach its cell's from the move on.
// The controller vouches for that node for a while, and the node reaches the store for a while.
func TestACellWaitsForATaskWhoseNodeIsOnlyCutOff(t *testing.T) {
	for name, c := range map[string]struct {
		cut, vouched, stores, after time.Duration
		want                        string
	}{
		"healed":              {cut: 50 * time.Second, vouched: time.Hour, after: time.Minute, want: "a@1 b@2 t=done@2"},
		"then dead":           {cut: time.Hour, vouched: 20 * time.Second, after: 31 * time.Second, want: "a@1 t=lost@2"},
		"never healed":        {cut: time.Hour, vouched: time.Hour, after: 3 * time.Minute, want: "a@1 t=lost@2"},
		"only the store":      {cut: 50 * time.Second, stores: time.Hour, after: time.Minute, want: "a@1 b@2 t=done@2"},
		"store, then dead":    {cut: time.Hour, stores: 20 * time.Second, after: 36 * time.Second, want: "a@1 t=lost@2"},
		"store, never healed": {cut: time.Hour, stores: time.Hour, after: 3 * time.Minute, want: "a@1 t=lost@2"},
		"nobody vouches":      {cut: time.Hour, after: 11 * time.Second, want: "a@1 t=lost@2"},
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, Starter(Thinking("a", "b")), func(t *testing.T, w *World) {
				w.Expect(w.Request("x", "/start"), "200")
				time.Sleep(time.Second)
				first, moved := w.Node, time.Now()
				first.Sender.Relay = func(_ context.Context, r *link.Request, _ *engine.MovedError) *link.Response {
					if time.Since(moved) < c.cut {
						return &link.Response{Outcome: link.Refused, Reason: "the cell's node cannot be reached"}
					}
					return <-w.Attempt(r)
				}
				store := &Stallable{Bucket: w.Store}
				first.Features.Roster.Beacon.Store.Bucket = store
				time.AfterFunc(c.stores, func() { store.Stalled.Store(true) })
				w.RollOut()
				for order := (control.ReportOrder{Order: control.Order{Target: w.Kernel.Name}}); time.Since(moved) < c.after; time.Sleep(time.Second) {
					order.LiveTaskNodes = Must(w.Report(t.Context(), order)).TaskNodes
					if time.Since(moved) >= c.vouched {
						order.LiveTaskNodes = nil
					}
				}
				w.ExpectLog(0, "x", c.want)
				time.Sleep(5 * time.Minute) // The task's node gives up.
			}, WithGrace)
		})
	}
}

func TestAHeartbeatThatWasAnsweredLateIsFollowedAtOnce(t *testing.T) {
	silent := func(ctx context.Context) ([]byte, error) { <-ctx.Done(); return nil, ctx.Err() }
	InWorld(t, Starter(silent), func(t *testing.T, w *World) {
		w.Expect(w.Request("x", "/start"), "200")
		const outage = 8 * time.Second
		sent := make(chan time.Time, 1000)
		var stall sync.Once
		w.Sender.Relay = func(_ context.Context, r *link.Request, _ *engine.MovedError) *link.Response {
			sent <- time.Now()
			answer := <-w.Attempt(r)
			stall.Do(func() { time.Sleep(outage) })
			return answer
		}
		w.RollOut()
		first, second, third := <-sent, <-sent, <-sent
		if late, usual := second.Sub(first), third.Sub(second); late > outage+heartbeat.Interval/2 || usual < heartbeat.Interval/2 {
			t.Errorf("a heartbeat that took %v was followed after %v, and a quick one after %v", outage, late, usual)
		}
		time.Sleep(5 * time.Minute) // The grace ends.
	}, WithGrace)
}

func TestAHolderReportsATasksNodeAsDeadOnlyIfNothingShowsItAlive(t *testing.T) {
	for name, stores := range map[string]bool{"it signals": true, "it is silent": false} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, Starter(Thinking("a", "b")), func(t *testing.T, w *World) {
				w.Expect(w.Request("x", "/start"), "200")
				time.Sleep(time.Second)
				first, store := w.Node, &Stallable{Bucket: w.Store}
				first.Sender.Relay = func(context.Context, *link.Request, *engine.MovedError) *link.Response {
					return &link.Response{Outcome: link.Refused, Reason: "the cell's node cannot be reached"}
				}
				store.Stalled.Store(!stores)
				first.Features.Roster.Beacon.Store.Bucket = store
				w.RollOut()
				dead := func(after time.Duration) []string {
					time.Sleep(after)
					return Must(w.Report(t.Context(), control.ReportOrder{Order: control.Order{Target: w.Kernel.Name}})).DeadTaskNodes
				}
				if got := dead(12 * time.Second); slices.Contains(got, first.Kernel.Name) == stores {
					t.Errorf("it takes %q for dead", got)
				}
				if got := dead(30 * time.Second); got != nil {
					t.Errorf("much later, it takes %q for dead", got)
				}
				time.Sleep(5 * time.Minute) // The task's node gives up.
			}, WithGrace)
		})
	}
}
