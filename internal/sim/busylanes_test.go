package sim

import (
	"context"
	"maps"
	"path"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/relay"
	"sluice.dev/sluice/internal/testkit"
)

func init() {
	for _, m := range []struct {
		removal
		test string
	}{
		{removal{"erasing parts of history that land late", "leases[span], erased)", "leases[span], nil)"}, "TestAnAbandonedUploadThatLandsLateDoesNotOutlastAPurge"},
		{removal{"renewing a lane's marker", "now-l.marker.storedAt < markerRenewal", "true"}, "TestEveryLaneWithBatchesIsFoundByItsMarker"},
		{removal{"keeping the marker of a lane that has batches", "head(lanes[id], 0) == 0", "len(lanes) >= 0"}, "TestEveryLaneWithBatchesIsFoundByItsMarker"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m.removal), m.test
	}
}

// listingCost counts what listings would cost on S3, which answers each request with up to 1,000 keys.
type listingCost struct {
	bucket.Bucket
	requests, keys int
}

func (c *listingCost) List(ctx context.Context, prefix, after string) ([]bucket.Info, error) {
	listed, err := c.Bucket.List(ctx, prefix, after)
	c.requests, c.keys = c.requests+1+len(listed)/1000, c.keys+len(listed)
	return listed, err
}

// expectBusyLanes checks that a controller finds just the lanes that have batches, and returns what that costs.
func (s *script) expectBusyLanes() *listingCost {
	s.t.Helper()
	limit := cluster.DataCap()
	limit.Prefix = ""
	cost := &listingCost{Bucket: bucket.Capped(s.truth().Bucket, limit)}
	found, err := nodelog.BusyLanes(context.Background(), record.Store{Bucket: cost, Clock: s.store})
	s.must(err)
	listed, err := s.truth().List(context.Background(), "lanes/", "")
	s.must(err)
	var want []string
	for _, info := range listed {
		if info.Size > int64(len("\x01seal")) {
			want = append(want, path.Base(path.Dir(info.Key)))
		}
	}
	if got := slices.Sorted(maps.Keys(found)); !slices.Equal(got, slices.Compact(want)) {
		s.t.Fatalf("at %v the lanes with batches are %v, and %v are found", s.Now(), slices.Compact(want), got)
	}
	return cost
}

func playOnOneRelay(t *testing.T, marked bool, scene func(*script)) {
	playTuned(t, func(s *simulation) {
		s.tuning.CheckpointSlots, s.tuning.LaneTrim, s.tuning.SweepGrace = 1000, 15*time.Second, 15*time.Second
		s.withRelays(relay.DefaultTuning())
		s.relays.marked = marked
		s.startRelay("r0")
	}, func(s *script) {
		for _, n := range s.allNodes() {
			s.choose(n, "r0")
		}
		scene(s)
	})
}

func TestFindingTheBusyLanesCostsNoMoreAfterManyRelaysHaveComeAndGone(t *testing.T) {
	testkit.Slow(t)
	for name, marked := range map[string]bool{"with markers": true, "relays of an earlier build": false} {
		t.Run(name, func(t *testing.T) {
			playOnOneRelay(t, marked, func(s *script) {
				s.Run(time.Minute)
				young := s.expectBusyLanes()
				for range 80 {
					s.Run(20 * time.Second)
					s.relayAt("r0").Kill()
					s.startRelay("r0")
				}
				s.Run(15 * time.Minute)
				old, all := s.expectBusyLanes(), len(s.keys("lanes/"))
				t.Logf("young: %d requests, %d keys; old: %d requests, %d keys, of the %d in lanes/", young.requests, young.keys, old.requests, old.keys, all)
				if all <= cluster.DataCap().Keys {
					t.Fatalf("lanes/ has only %d keys", all)
				}
				if marked && (old.requests > young.requests || old.keys > 100) {
					t.Error("the cost has grown")
				}
			})
		})
	}
}

func TestEveryLaneWithBatchesIsFoundByItsMarker(t *testing.T) {
	playOnOneRelay(t, true, func(s *script) {
		watch := func(d time.Duration) {
			for end := s.Now() + d; s.Now() < end; s.Run(250 * time.Millisecond) {
				s.expectBusyLanes()
			}
		}
		tidy := func() {
			go func() {
				s.oracle.unexpected("tidy", nodelog.TidyBusyLanes(s.client.Context(), s.storeFor(s.client), 15*time.Second))
			}()
		}
		choose := func(relays ...string) {
			for _, n := range s.allNodes() {
				s.choose(n, relays...)
			}
		}
		watch(5 * time.Second)
		choose()
		watch(40 * time.Second)
		tidy()
		watch(25 * time.Second)
		if left := s.keys("busy/"); len(left) > 0 {
			t.Errorf("an idle lane still has %v", left)
		}

		choose("r0")
		watch(5 * time.Second)
		if len(s.keys("lanes/")) == 0 {
			t.Fatal("the lane is not used again")
		}
		// The relay dies with a node, whose batches must stay until it has been recovered.
		s.writeMany(s.a, 3)
		s.a.Kill()
		s.relayAt("r0").Kill()
		tidy()
		watch(25 * time.Second)
		s.must(s.wait(s.recover(s.a, s.b)))
		s.expect(s.b, 3)
		for range 2 {
			tidy()
			watch(25 * time.Second)
		}
		if left := s.keys("busy/"); len(left) > 0 {
			t.Errorf("a dead lane still has %v", left)
		}
	})
}
