package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
)

func (b *testbed) drain(host string, drained bool) {
	b.t.Helper()
	b.call(func(ctx context.Context, c *controllerProcess) error { return c.Drain(ctx, host, drained) })
}

func (b *testbed) runningOn(host string) int {
	return len(b.nodesWhere(func(n *node) bool { return n.Host == host && !n.Dead() }))
}

func TestDrainAndUndrain(t *testing.T) {
	for name, room := range map[string]int{"to new nodes": 0, "to peers": 2} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				for _, h := range b.hosts {
					h.edit(func() { h.maxNodes = room })
				}
				b.serve(6, "")
				b.drain("h0", true)
				b.leader().Kill()
				b.await("empty host", 10*time.Second, func() bool { return b.runningOn("h0") == 0 })
				b.Run(time.Minute)
				if b.runningOn("h0") != 0 {
					t.Fatal("a node has come back to the drained host")
				}
				b.drain("h0", false)
				b.await("even spread", time.Minute, func() bool { return b.runningOn("h0") == 2 })
				b.expectTidy(6)
			})
		})
	}
}

func TestCellsLeaveAHostThatReachesNoOther(t *testing.T) {
	for name, order := range map[string]func(*testbed){
		"to a successor": func(b *testbed) { b.drain("h2", true) },
		"to its peers": func(b *testbed) {
			for _, h := range b.hosts {
				h.edit(func() { h.maxNodes = 1 })
			}
			b.drain("h2", true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				b.serve(3, "")
				b.Cut("h2", "h0", time.Hour)
				b.Cut("h2", "h1", time.Hour)
				order(b)
				b.t.Logf("drained in %s", b.await("empty host", 10*time.Minute, func() bool { return b.runningOn("h2") == 0 }))
				if slices.ContainsFunc(b.leases(), func(l lease.Lease) bool { return l.Holder.Name == "" }) {
					t.Errorf("the leases are %+v", b.leases())
				}
			})
		})
	}
}

func TestFleetSpreadsOverHostsThatJoin(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		b.serve(4, "")
		for range 3 {
			b.addHost()
		}
		b.await("even spread", 30*time.Second, func() bool { return b.runningOn("h0") == 1 })
		if b.expectTidy(4); len(b.nodes) != 7 {
			t.Errorf("%d nodes were started for three moves", len(b.nodes)-4)
		}
	})
}

func TestDrainWhileABadReleaseIsPaused(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.set(func() { b.rate = 50 })
		b.serve(4, "")
		b.deploy("errors", fleet.Options{})
		b.awaitReason("is bad", 5*time.Second)
		host := b.holders()[3].Host
		b.drain(host, true)
		b.await("empty host", 5*time.Second, func() bool { return b.runningOn(host) == 0 })
		b.expectShare(2, 0.25)
	})
}

func TestShrinkWaitsForTheRolloutButGrowthDoesNot(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serve(4, "watch: 10s")
		b.deploy("good", fleet.Options{})
		b.awaitShare(2, oneRange)
		b.apply("nodes: {min: 6, max: 6}")
		b.await("growth to six and the canary", 3*time.Second, func() bool { return len(b.holders()) == 7 })
		b.expectShare(2, oneRange)
		b.apply("nodes: {min: 2, max: 2}")
		b.awaitReason("the shrink to 2 nodes waits", time.Second)
		b.await("end of the rollout", 15*time.Second, func() bool {
			if len(b.holders()) < 6 {
				t.Fatal("the fleet shrank during the rollout")
			}
			return b.shareOn(2) == 1
		})
		b.expectTidy(2)
		if hosts := slices.Compact(slices.Sorted(slices.Values(b.hostsOfRanges()))); len(hosts) != 2 {
			t.Errorf("the two nodes are on %v", hosts)
		}
	})
}

func TestScalingAtEachMomentOfARollout(t *testing.T) {
	for delay := 20 * time.Millisecond; delay < 700*time.Millisecond; delay += 85 * time.Millisecond {
		for size, nodes := range map[int]string{2: "{min: 2, max: 2}", 7: "{min: 7, max: 7}"} {
			t.Run(nodes+delay.String(), func(t *testing.T) {
				scenario(t, 3, func(b *testbed) {
					b.serve(4, "")
					b.deploy("good", fleet.Options{})
					b.Run(delay)
					b.apply("rollout: {watch: 0s}\nnodes: " + nodes)
					b.awaitDone("notes", 5*time.Second)
					b.expectTidy(size)
					b.expectShare(2, 1)
				})
			})
		}
	}
}

func TestAutoscalingFollowsTheLoad(t *testing.T) {
	testkit.Slow(t)
	scenario(t, 3, func(b *testbed) {
		b.apply("nodes: {min: 1, max: 8}\nautoscale: {shrinkAfter: 20s}")
		b.deploy("good", fleet.Options{})
		b.awaitDone("notes", 3*time.Second)
		b.Run(5 * time.Second) // A load from its first moment would be a warm-up.
		b.set(func() { b.cpu = 2.5 })
		b.await("growth", 15*time.Second, func() bool { return len(b.holders()) == 5 })
		b.leader().Kill()
		b.Run(time.Minute)
		if s := b.status("notes"); s.Nodes != 5 || len(b.nodes) != 5 || len(b.leases()) < 5*16 {
			t.Errorf("%d nodes were started, there are %d ranges, and the status is %+v", len(b.nodes), len(b.leases()), s)
		}
		b.set(func() { b.cpu = 0.1 })
		b.expectTidy(1)
	})
}

// The steps are slow enough to be seen under way, and the fleet then seems to have its size.
func TestGrowthInMidRolloutKeepsItsNode(t *testing.T) {
	testkit.Slow(t)
	quietScenario(t, 4, func(b *testbed) {
		b.depth = 8
		b.serveMany(60, "watch: 0s")
		b.pace.start = 200 * time.Millisecond
		b.delay(40*time.Millisecond, isHandoff)
		b.beginRollout()
		b.apply("nodes: {min: 61, max: 61}\nrollout: {watch: 0s}")
		b.await("a step of growth", time.Minute, func() bool {
			claim := b.record().Progress.Claim
			return claim != nil && claim.Purpose == fleet.ForGrowth
		})
		if moved := b.shareOn(2); moved > 0.5 {
			t.Errorf("the fleet grew only once %.2f of its cells had moved", moved)
		}
		b.awaitEnd(time.Minute)
		if started := len(b.nodes); started != 60+61 {
			t.Errorf("%d nodes were started", started)
		}
	})
}
