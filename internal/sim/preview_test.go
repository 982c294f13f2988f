package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

const pr = "pr.notes"

func (b *testbed) createPreview(name, id string, ttl time.Duration) {
	b.t.Helper()
	parent, err := b.leader().Fleet("notes")
	if err != nil {
		b.t.Fatal(err)
	}
	b.update(name+".notes", func(f fleet.Fleet) (fleet.Fleet, error) {
		return f.DeployPreview(parent, fleet.PreviewOrder{Name: name, Digest: "good", TTL: ttl}, id, b.wall())
	})
}

func (b *testbed) awaitSleep(name string) {
	b.t.Helper()
	b.await("sleep", 20*time.Second, func() bool {
		return b.status(name).Asleep && len(b.nodesWhere(func(n *node) bool { return n.listing.Fleet == name && !n.removed })) == 0
	})
}

func (b *testbed) awaitServing(name string, limit time.Duration) {
	b.t.Helper()
	b.await("node of "+name, limit, func() bool {
		return slices.ContainsFunc(b.status(name).NodeList, func(n fleet.NodeStatus) bool {
			return n.State == fleet.NodeServing && !b.node(n.Name).Dead()
		})
	})
}

func (b *testbed) wake(name string) {
	b.call(func(ctx context.Context, c *controllerProcess) error { return c.Wake(ctx, name) })
}

func TestPreviewSleepsAndWakes(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.apply("previews: {idle: 5s}")
		b.createPreview("pr", "p1", time.Hour)
		b.awaitServing(pr, time.Second)
		b.createPreview("pr", "p1", time.Hour)
		b.awaitDone(pr, time.Second)
		b.awaitSleep(pr)

		b.Run(5 * time.Second)
		b.set(func() { clear(b.storeCalls) })
		b.Run(3 * time.Minute)
		for key, calls := range b.storeCalls {
			if strings.Contains(key, "p1") || strings.Contains(key, pr) {
				t.Errorf("%d requests for %s while asleep", calls, key)
			}
		}
		b.wake(pr)
		b.awaitServing(pr, 500*time.Millisecond)

		n := b.liveNodes()[0]
		b.set(func() { n.nextWake = b.wall().Add(time.Minute).UnixMilli() })
		due := b.Now() + time.Minute
		b.awaitSleep(pr)
		b.leader().Kill()
		b.Run(due - b.Now() - 2*time.Second)
		if len(b.liveNodes()) > 0 {
			t.Error("it woke too soon")
		}
		b.awaitServing(pr, 3*time.Second)

		b.liveNodes()[0].kill()
		b.awaitServing(pr, time.Second)
	})
}

func TestAPreviewWakesForATimerThatWasSetAfterItsClaimToSleep(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.apply("previews: {idle: 5s}")
		b.createPreview("pr", "p1", time.Hour)
		b.awaitServing(pr, time.Second)
		n, leader := b.liveNodes()[0], b.leader()
		claimed := func() bool {
			f, err := leader.Fleet(pr)
			return err == nil && f.Progress.Claim != nil && f.Progress.Claim.Purpose == fleet.ForSleep
		}
		for began := b.Now(); !claimed(); b.Run(time.Millisecond) {
			if b.Now()-began > time.Minute {
				t.Fatal("it never fell asleep")
			}
		}
		leader.Kill()
		now := b.Now()
		var letGo, heldAgain atomic.Bool
		b.set(func() {
			n.active, n.visited = now, now // A request sets a timer, which no report shows once the node has let go.
			b.tamper = func(_ *node, r *control.Report) error {
				if len(r.Storage.Loads) == 0 {
					letGo.Store(true)
				} else if letGo.Load() {
					heldAgain.Store(true)
				}
				return nil
			}
		})
		b.await("waking", 20*time.Second, heldAgain.Load)
	})
}

func TestPreviewsTakeTurns(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.apply("previews: {maxAwake: 2}")
		for i := range 6 {
			b.createPreview(fmt.Sprint("pr", i), fmt.Sprint("p", i), time.Hour)
		}
		b.await("every preview deployed", 15*time.Second, func() bool {
			if running := len(b.liveNodes()); running > 2 {
				t.Fatalf("%d previews are awake", running)
			}
			fleets, _ := b.leader().Fleets()
			return !slices.ContainsFunc(fleets[1:], func(f fleet.Fleet) bool { return !f.Progress.Reached(1) })
		})
	})
}

func (b *testbed) expectGone(name, id string) {
	b.t.Helper()
	b.await("deletion of "+name, 15*time.Second, func() bool {
		if b.leader() == nil {
			return false
		}
		_, err := b.leader().Fleet(name)
		return errors.Is(err, fleet.ErrUnknown)
	})
	b.Run(5 * time.Second)
	nodes := b.nodesWhere(func(n *node) bool { return n.listing.Fleet == name && !n.removed })
	objects := slices.Concat(b.keys(cluster.DataPrefix(id)), b.keys("meta/events/"+id))
	if len(nodes)+len(objects) > 0 || !slices.Contains(b.revoked, cluster.DataPrefix(id)) {
		b.t.Errorf("%d nodes and the objects %v are left; revoked: %v", len(nodes), objects, b.revoked)
	}
}

func TestDeletionOutlivesTheLeader(t *testing.T) {
	for delay := time.Duration(0); delay < 150*time.Millisecond; delay += 15 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			scenario(t, 2, func(b *testbed) {
				b.serve(2, "")
				b.createPreview("pr", "p1", time.Hour)
				b.awaitDone(pr, time.Second)
				b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { f.Deleted = true; return f, nil })
				b.Run(delay)
				b.leader().Kill()
				b.expectGone("notes", "id")
				b.expectGone(pr, "p1")
			})
		})
	}
}

func TestAPreviewThatCannotStartSleepsUntilItIsMended(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.apply("")
		parent, err := b.leader().Fleet("notes")
		if err != nil {
			t.Fatal(err)
		}
		b.update(pr, func(f fleet.Fleet) (fleet.Fleet, error) {
			return f.DeployPreview(parent, fleet.PreviewOrder{Name: "pr", Digest: "abort", TTL: time.Hour}, "p1", b.wall())
		})
		b.awaitSleep(pr)
		started := len(b.nodes)
		b.Run(time.Minute)
		b.wake(pr)
		b.Run(time.Minute)
		if s := b.status(pr); len(b.nodes) != started+1 || !s.Asleep || !strings.HasPrefix(s.Verdict, "never ready") {
			t.Errorf("one waking started %d nodes, and the status is %+v", len(b.nodes)-started, s)
		}
		b.createPreview("pr", "p1", time.Hour)
		b.awaitServing(pr, time.Second)
	})
}

func TestABusyPreviewIsReplacedBeforeItsCredentialsLapse(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.apply("")
		b.set(func() { b.rate = 1 })
		b.createPreview("pr", "p1", 3*time.Hour)
		b.awaitServing(pr, time.Second)
		first := b.liveNodes()[0]
		b.leader().Kill() // Its successor never saw the credentials.
		b.Run(sessionSeconds * time.Second / 2)
		if first.Dead() {
			t.Fatal("the node was replaced long before its time")
		}
		b.await("retirement", sessionSeconds*time.Second/3, first.Dead)
		b.awaitServing(pr, time.Second)
	})
}

func TestPreviewExpiresAndStartsAfresh(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.apply("previews: {idle: 5s}")
		b.createPreview("pr", "p1", 2*time.Minute)
		b.awaitSleep(pr)
		b.Run(110 * time.Second)
		b.expectGone(pr, "p1")
		b.createPreview("pr", "p2", time.Hour)
		b.awaitServing(pr, time.Second)
		if b.keys(cluster.DataPrefix("p2")) == nil {
			t.Error("the new preview has no prefix of its own")
		}
	})
}

// The oracle objects if the controller dials an address that no host reported.
func TestPreviewsLeaseIsNotTrusted(t *testing.T) {
	for name, forged := range map[string]lease.Lease{
		"an address": {Range: keyspace.Root, Epoch: 9, Holder: lease.Node{Name: "other", Addr: "elsewhere", Release: 1}},
		"a path":     {Range: keyspace.Root, Epoch: 9, Holder: lease.Node{Name: "../../id/log/x", Release: 1}},
		"a split":    {Range: keyspace.Root, Epoch: 9, Split: true},
		"a floor":    {Range: keyspace.Root, Epoch: 9, Floor: 99},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 2, func(b *testbed) {
				b.apply("previews: {idle: 5s}")
				b.createPreview("pr", "p1", time.Hour)
				b.awaitSleep(pr)
				truth, key := record.Store{Bucket: b.objects, Clock: b.store}, cluster.DataPrefix("p1")+lease.Key(keyspace.Root)
				old, err := record.Read[lease.Lease](b.t.Context(), truth, key)
				if err == nil {
					_, err = record.Swap(b.t.Context(), truth, key, old, forged)
				}
				if err != nil {
					t.Fatal(err)
				}
				b.wake(pr)
				b.Run(30 * time.Second)
				for key := range b.storeCalls {
					if strings.Contains(key, "..") {
						t.Errorf("the controller asked for %s", key)
					}
				}
				if s := b.status(pr); s.Nodes > 0 && s.Reason == "" || len(b.keys(cluster.DataPrefix("p1")+"leases/")) != 1 || len(b.nodes) > 3 {
					t.Errorf("%d nodes were started, and the status is %+v", len(b.nodes), s)
				}
			})
		})
	}
}
