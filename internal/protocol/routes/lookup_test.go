package routes

import (
	"errors"
	"log/slog"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
)

// A preview could otherwise fill a gateway with ranges, each read on its own.
func TestOnlyATrustedFleetsSplitsAreFollowed(t *testing.T) {
	ctx, s := t.Context(), record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
	data, half := record.Store{Bucket: bucket.Within(s.Bucket, cluster.DataPrefix("id")), Clock: s.Clock}, keyspace.Root.Halves()[0]
	for _, l := range []lease.Lease{{Range: keyspace.Root, Split: true}, {Range: half}} {
		testkit.Must(lease.Swap(ctx, data, lease.Record{}, l))
	}
	table := Follow(ctx, "gateway", s, rpc.Credentials{}, slog.New(slog.DiscardHandler))
	if route, err := table.readRoute(ctx, &Fleet{ID: "id"}, keyspace.Root, 0); err != nil || route.Range != half {
		t.Errorf("a fleet got %+v, %v", route, err)
	}
	if route, err := table.readRoute(ctx, &Fleet{ID: "id", Preview: true}, keyspace.Root, 0); !errors.Is(err, record.ErrDamaged) {
		t.Errorf("a preview got %+v, %v", route, err)
	}
}

func TestAnOlderCopyOfAFleetsRecordIsNotBelieved(t *testing.T) {
	ctx, s := t.Context(), record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
	put := func(key string, revision uint64, f fleet.Fleet) {
		testkit.Must(s.Bucket.Put(ctx, key, testkit.Must(record.Encode(revision, f)), bucket.Condition{}))
	}
	put(cluster.NamesPrefix+"bank", 9, fleet.Fleet{ID: "second", Name: "bank", Deleted: true})
	table := Follow(ctx, "gateway", s, rpc.Credentials{}, slog.New(slog.DiscardHandler))
	for _, older := range []fleet.Fleet{{}, {ID: "first", Name: "bank"}, {ID: "second", Name: "bank"}} {
		put(fleet.Key("bank"), 8, older)
		if _, err := table.readFleet("bank"); err == nil || errors.Is(err, errUnconfirmed) {
			t.Errorf("a record with the id %q gave %v", older.ID, err)
		}
	}
	put(fleet.Key("bank"), 9, fleet.Fleet{ID: "second", Name: "bank"})
	if v, err := table.readFleet("bank"); err != nil || v.Fleet().ID != "second" {
		t.Errorf("the newest record gave %v", err)
	}
}

// A controller with a new directory leads on an empty store.
func TestAKnownFleetOutlastsALeaderAndAStoreThatHaveNoRecordOfIt(t *testing.T) {
	table := Follow(t.Context(), "gateway", record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}, rpc.Credentials{}, slog.New(slog.DiscardHandler))
	table.apply(Delta{Whole: true, Fleets: []FleetDelta{{Fleet: Fleet{Name: "bank", ID: "id"}}}})
	table.apply(Delta{Whole: true})
	if _, err := table.readFleet("bank"); err != nil {
		t.Error(err)
	}
}
