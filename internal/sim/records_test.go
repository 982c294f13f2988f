package sim

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/world"
)

func (b *testbed) put(key string, data []byte) {
	b.t.Helper()
	if _, err := b.objects.Put(context.Background(), key, data, bucket.Condition{}); err != nil {
		b.t.Fatal(err)
	}
}

// remove deletes an object, and returns what it had.
func (b *testbed) remove(key string) []byte {
	b.t.Helper()
	object, err := b.objects.Get(context.Background(), key)
	if err = errors.Join(err, b.objects.Delete(context.Background(), key)); err != nil {
		b.t.Fatal(err)
	}
	return object.Data
}

func (b *testbed) replaceControllers() {
	for _, c := range b.controllers {
		c.Kill()
	}
	b.addController()
	b.await("a leader", 10*time.Second, func() bool { return b.leader() != nil })
}

func TestALostFleetRecordIsDamageUntilItIsPutBack(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(2, "")
		key := fleet.Key("notes")
		saved := b.remove(key)
		b.replaceControllers()
		_, readErr := b.leader().Fleet("notes")
		_, makeErr := b.leader().Update(context.Background(), "notes", func(f fleet.Fleet) (fleet.Fleet, error) {
			t.Error("the name is offered for a new fleet")
			return f, nil
		})
		eventErr := b.leader().Record(context.Background(), "notes", fleet.Event{})
		for _, err := range []error{readErr, makeErr, eventErr} {
			if err == nil || errors.Is(err, fleet.ErrUnknown) || !strings.Contains(err.Error(), key) {
				t.Errorf("got %v", err)
			}
		}
		b.put(key, saved)
		b.awaitDone("notes", 15*time.Second)
	})
}

func TestALostFleetRecordComesBackFromTheLeadersCopy(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(2, "")
		b.Run(10 * time.Second)
		copied, err := b.objects.Get(context.Background(), cluster.CopiesPrefix+"notes")
		if err != nil {
			b.t.Fatal(err)
		}
		b.remove(fleet.Key("notes"))
		b.replaceControllers()
		if _, err := b.leader().Fleet("notes"); err == nil || !strings.Contains(err.Error(), cluster.CopiesPrefix+"notes") {
			t.Errorf("got %v", err)
		}
		b.put(fleet.Key("notes"), copied.Data)
		b.awaitDone("notes", 15*time.Second)
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { f.Paused = true; return f, nil })
	})
}

func TestAnOlderCopyOfAFleetsRecordIsDamage(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(2, "")
		key := fleet.Key("notes")
		older := b.remove(key)
		b.put(key, older)
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { f.Paused = true; return f, nil })
		b.Run(time.Second)
		newest := b.remove(key)
		b.put(key, older)
		b.replaceControllers()
		b.Run(time.Minute)
		if _, err := b.leader().Fleet("notes"); err == nil || !strings.Contains(err.Error(), key+" is an older copy") {
			t.Fatalf("got %v", err)
		}
		b.put(key, newest)
		b.await("the newest record", 15*time.Second, func() bool {
			f, _ := b.leader().Fleet("notes")
			return f.Paused
		})
	})
}

func TestAFleetThatIsGivenUpIsFencedAndDeleted(t *testing.T) {
	t.Run("by the leader that knew it", func(t *testing.T) { giveUp(t, func(*testbed) {}) })
	t.Run("by a later leader", func(t *testing.T) { giveUp(t, (*testbed).replaceControllers) })
}

func giveUp(t *testing.T, meanwhile func(*testbed)) {
	scenario(t, 2, func(b *testbed) {
		b.createFleet("other", "first", 1)
		b.awaitDone("other", 3*time.Second)
		b.Run(time.Second)
		left := b.liveNodes()[0]
		b.remove(fleet.Key("other"))
		meanwhile(b)
		b.cutFromControllers(left.Host, 10*time.Minute)
		mark := b.remove(cluster.NamesPrefix + "other")
		b.put(cluster.NamesPrefix+"other", mark)
		b.put(fleet.Key("other"), mark)
		b.await("deletion", time.Minute, func() bool {
			_, err := b.leader().Fleet("other")
			return errors.Is(err, fleet.ErrUnknown)
		})
		if keys := slices.Concat(b.keys(cluster.DataPrefix("first")), b.keys(cluster.NamesPrefix), b.keys(cluster.CopiesPrefix)); len(keys) > 0 || left.engine.Context().Err() == nil {
			t.Errorf("the store has %v, and the node's engine has ended with %v", keys, left.engine.Context().Err())
		}
	})
}

func TestADamagedRecordOfTheClusterStopsNoRepair(t *testing.T) {
	for name, damage := range map[string]func(*testbed){
		"corrupt drains":   func(b *testbed) { b.put("meta/drains", []byte("corrupt")) },
		"a corrupt leader": func(b *testbed) { b.put(cluster.LeaderKey, []byte("corrupt")) },
		"no leader":        func(b *testbed) { b.remove(cluster.LeaderKey) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 2, func(b *testbed) {
				b.replaceControllers()
				b.serve(2, "")
				before, _ := b.leader().Leader()
				damage(b)
				b.replaceControllers()
				if after, _ := b.leader().Leader(); after.Epoch <= before.Epoch {
					t.Errorf("epoch %d follows %d", after.Epoch, before.Epoch)
				}
				lost := b.holders()[0]
				lost.kill()
				b.awaitRecovery(5*time.Second, lost)
			})
		})
	}
}

func TestAnOlderCopyOfTheLeadersRecordStopsNoRepair(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(2, "")
		older := b.remove(cluster.LeaderKey)
		b.replaceControllers()
		b.Run(5 * time.Second)
		b.put(cluster.LeaderKey, older)
		lost := b.holders()[0]
		lost.kill()
		for _, c := range b.controllers {
			c.Kill()
		}
		b.addController()
		b.awaitRecovery(15*time.Second, lost)
	})
}

func TestALeaseThatCannotBeReadHoldsUpOnlyItsRange(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(2, "")
		first, usual := b.leases()[0], b.Fate
		b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
			fate := usual(m, random)
			fate.Lost = fate.Lost || strings.HasSuffix(m.Subject, lease.Key(first.Range))
			return fate
		}
		b.node(first.Holder.Name).kill()
		b.replaceControllers()
		b.await("the other ranges' recovery", 10*time.Second, func() bool {
			return !slices.ContainsFunc(b.leases()[1:], func(l lease.Lease) bool { return l.Holder == first.Holder })
		})
		b.awaitReason(lease.Key(first.Range), 5*time.Second)
	})
}

func TestADeletedFleetsNodeAnswersNothingOnceTheFleetIsGone(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.createFleet("other", "first", 1)
		b.awaitDone("other", 3*time.Second)
		left := b.liveNodes()[0]
		// The node does not learn that its record is gone, and the leader cannot end it.
		usual := b.Fate
		b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
			fate := usual(m, random)
			fate.Lost = fate.Lost || m.From == left.Process && m.Verb == "GET" && len(b.keys(cluster.DataPrefix("first")+"leases/")) == 0
			return fate
		}
		b.cutFromControllers(left.Host, time.Minute)
		b.update("other", func(f fleet.Fleet) (fleet.Fleet, error) { f.Deleted = true; return f, nil })
		b.await("deletion", 15*time.Second, func() bool { return b.status("other").Name == "" })
		outcome := background(func() error { return left.engine.Holds(left.Context(), "x") })
		if b.RunUntil(time.Second, func() bool { return len(outcome) > 0 }) && <-outcome == nil {
			t.Error("its node still answers reads")
		}
	})
}

func TestWhatLandsAfterAFleetsDeletionIsDeletedToo(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.createFleet("other", "first", 1)
		b.awaitDone("other", 3*time.Second)
		b.update("other", func(f fleet.Fleet) (fleet.Fleet, error) { f.Deleted = true; return f, nil })
		b.await("deletion", 2*time.Second, func() bool { return b.status("other").Name == "" })
		b.replaceControllers()
		b.Run(time.Minute)
		prefix := cluster.DataPrefix("first")
		b.put(prefix+"log/late/0", []byte("a user's row"))
		b.await("the sweep", time.Minute, func() bool { return len(b.keys(prefix)) == 0 })
		b.await("the sweeps' end", 10*time.Minute, func() bool { return len(b.keys(cluster.DeletedPrefix))+len(b.keys(cluster.NamesPrefix)) == 0 })
	})
}
