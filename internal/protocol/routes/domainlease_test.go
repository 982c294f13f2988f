package routes

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

// hungUntil is a store that answers no read before some time.
type hungUntil struct {
	bucket.Bucket
	end time.Time
}

func (b hungUntil) Get(ctx context.Context, key string) (bucket.Object, error) {
	select {
	case <-time.After(time.Until(b.end)):
		return b.Bucket.Get(ctx, key)
	case <-ctx.Done():
		return bucket.Object{}, ctx.Err()
	}
}

// bubbleClock keeps the machine's own clocks out of a test.
type bubbleClock struct {
	clock.Clock
	start time.Time
}

func (c bubbleClock) Wary() time.Duration { return time.Since(c.start) }

func TestEarlyRequestsForADomainWaitOutAHungStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const domain = "app.example.com"
		store, f := bucket.NewMemory(), fleet.Fleet{ID: "id", Name: "bank"}
		f.Spec.Domains = []string{domain}
		testkit.Must(store.Put(t.Context(), fleet.Key("bank"), testkit.Must(record.Encode(1, f)), bucket.Condition{}))
		hung := record.Store{Bucket: hungUntil{store, time.Now().Add(time.Minute)}, Clock: bubbleClock{clock.System(), time.Now()}}
		table := Follow(t.Context(), "gateway", hung, rpc.Credentials{}, slog.New(slog.DiscardHandler))
		table.apply(Delta{Whole: true, Fleets: []FleetDelta{{Fleet: Fleet{Name: "bank", ID: "id", Domains: domain}}}})
		early := make(chan string, 2)
		for range cap(early) {
			go func() {
				name, _ := table.Owner(t.Context(), domain)
				early <- name
			}()
			time.Sleep(6 * time.Second)
		}
		late := time.Now()
		if _, err := table.Owner(t.Context(), domain); !errors.Is(err, errDomainsUnread) || time.Since(late) > time.Second {
			t.Errorf("a late request got %v after %v", err, time.Since(late))
		}
		for range cap(early) {
			if name := <-early; name != "bank" {
				t.Errorf("an early request got the fleet %q", name)
			}
		}
	})
}
