package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	trail "sluice.dev/sluice/internal/controller/audit"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/sim/world"
)

func TestEachCommandOfABurstIsInTheAuditTrail(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		b.serve(1, "")
		leader := b.leader()
		var calls []pending
		for i := range fleet.KeptEvents + 100 {
			e := fleet.Event{Kind: "cell", By: "eve", Message: "eve: cell query", Call: fmt.Sprint(i)}
			calls = append(calls, background(func() error { return leader.Record(context.Background(), "notes", e) }))
		}
		for _, call := range calls {
			b.await("an answer", time.Minute, func() bool { return len(call) > 0 })
			if err := <-call; err != nil {
				b.t.Fatal(err)
			}
		}
		stored := trail.Trail{Store: record.Store{Bucket: b.objects, Clock: clock.System()}}
		if page, err := stored.Read(context.Background(), "notes", trail.Filter{By: "eve"}, ""); len(page.Entries) != len(calls) {
			b.t.Errorf("the trail has %d of %d calls: %v", len(page.Entries), len(calls), err)
		}
	})
}

func TestCommandsOnCellsAreRefusedWhileTheAuditTrailsQueueIsFull(t *testing.T) {
	const room, beyond = 4000, 5
	scenario(t, 1, func(b *testbed) {
		b.serve(1, "")
		leader := b.leader()
		send := func(kind string, call int) pending {
			e := fleet.Event{Kind: kind, By: "eve", Message: "eve: " + kind, Call: fmt.Sprint(call)}
			return background(func() error { return leader.Record(context.Background(), "notes", e) })
		}
		usual, away := b.Fate, true
		b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
			fate := usual(m, random)
			b.set(func() { fate.Lost = fate.Lost || away && strings.HasPrefix(m.Subject, "audit/") })
			return fate
		}
		var calls, waiting []pending
		for i := range room + beyond {
			calls = append(calls, send("cell", i))
		}
		b.Run(time.Second)
		for _, call := range calls {
			var refusal *rpc.Error
			if len(call) == 0 {
				waiting = append(waiting, call)
			} else if err := <-call; !errors.As(err, &refusal) || refusal.Status != http.StatusServiceUnavailable {
				b.t.Fatalf("a command that the trail lacks got %v", err)
			}
		}
		if len(waiting) != room {
			b.t.Errorf("%d commands wait for the trail, want %d", len(waiting), room)
		}
		waiting = append(waiting, send("rollback", -1)) // They cannot keep an order out.
		b.Run(time.Second)

		b.set(func() { away = false })
		succeeds := func(call pending) {
			b.await("an answer", 5*time.Minute, func() bool { return len(call) > 0 })
			if err := <-call; err != nil {
				b.t.Fatal(err)
			}
		}
		for _, call := range waiting {
			succeeds(call)
		}
		succeeds(send("cell", -2))
	})
}
