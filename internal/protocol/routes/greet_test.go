package routes

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/lease"
)

// greetingGateway follows a leader until the function that it returns is called. One without a name makes no calls.
func greetingGateway(t *testing.T, leader *Publisher, name string, reaches func(addr string) bool) (stop func()) {
	ctx, stop := context.WithCancel(t.Context())
	table := &Table{life: ctx, store: record.Store{Clock: clock.System()}, views: map[string]*View{}, absent: map[string]time.Time{}}
	table.greeter.gateway, table.greeter.news = name, clock.NewBell()
	table.greeter.reaches = func(_ context.Context, addr string) bool { return reaches(addr) }
	go table.greeter.tell(ctx, func(news greetings) { _ = leader.followers.greeted(ctx, news) }) // It never fails.
	go func() {
		for known := (Version{}); ctx.Err() == nil; {
			delta, _ := leader.watch(ctx, watchOrder{Version: known, Gateway: name}) // Nor does this.
			table.apply(delta)
			if known = delta.Version; name != "" {
				table.greet(delta)
			}
		}
	}()
	return stop
}

func TestALeaderAwaitsEveryGatewaysCallToANewNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, nodes := NewPublisher(), []lease.Node{{Name: "far", Addr: "far"}, {Name: "near", Addr: "near"}}
		leader.SetFleet(Fleet{Name: "notes", ID: "id"})
		expect := func(when string, after time.Duration, want ...string) {
			t.Helper()
			time.Sleep(after)
			synctest.Wait()
			if awaited := leader.Introduce("id", nodes); !slices.Equal(awaited, want) {
				t.Errorf("%s, it awaits %v, want %v", when, awaited, want)
			}
		}
		expect("in a cluster without gateways", 0)
		leader.ExpectGateways(true)
		expect("before any gateway has found it", 0, "far", "near")

		var cut atomic.Bool
		var calls atomic.Int64
		cut.Store(true)
		greetingGateway(t, leader, "first", func(string) bool { return calls.Add(1) > 0 })
		stop := greetingGateway(t, leader, "second", func(addr string) bool { return addr == "near" || !cut.Load() })
		expect("while one gateway is cut off from a node", 0, "far")
		leader.SetCutOff([]string{"second"}, nil)
		expect("once that is known to reach no node", 0)
		leader.SetCutOff([]string{"first"}, nil)
		expect("if the other is", 0, "far")
		leader.SetCutOff(nil, nil)
		if unreached := leader.Reach().Unreached; !slices.Equal(unreached, []string{"far"}) {
			t.Errorf("the complaints are of %v", unreached)
		}
		cut.Store(false)
		expect("after the cut", greetPace)
		expect("much later", time.Minute)
		cut.Store(true)
		expect("after a cut that began later", greetPace, "far")
		stop()
		expect("once that gateway is gone", 2*followTime)

		nodes = nil
		expect("with no new node", 0)
		synctest.Wait()
		before := calls.Load()
		if time.Sleep(time.Minute); calls.Load() != before {
			t.Error("nodes are still called that are no longer introduced")
		}
	})
}
