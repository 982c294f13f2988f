package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	trail "sluice.dev/sluice/internal/controller/audit"
	"sluice.dev/sluice/internal/protocol/fleet"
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
