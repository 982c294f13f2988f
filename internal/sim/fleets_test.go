package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/sim/world"
)

func (b *testbed) createFleet(name, id string, nodes int) {
	b.t.Helper()
	file, err := fleet.ParseFile(fmt.Appendf(nil, "name: %s\nnodes: %d", name, nodes))
	if err != nil {
		b.t.Fatal(err)
	}
	b.update(name, func(f fleet.Fleet) (fleet.Fleet, error) {
		f, err := f.Apply(file, id, b.wall())
		f.Depth = b.depth
		return f.Deploy(good, "test", fleet.Options{}, b.wall()), err
	})
}

func TestFleetsShareAHostsRoom(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		for _, h := range b.hosts {
			h.edit(func() { h.maxNodes = 3 })
		}
		usual := b.Fate
		b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
			if m.Verb == "start" {
				return world.Fate{There: time.Second, Back: time.Millisecond}
			}
			return usual(m, random)
		}
		for _, name := range []string{"a", "b", "c"} {
			b.createFleet(name, name+"-id", 4)
		}
		b.Run(10 * time.Second)
		if h0, h1 := b.runningOn("h0"), b.runningOn("h1"); h0 != 3 || h1 != 3 {
			t.Errorf("the hosts run %d and %d nodes", h0, h1)
		}
	})
}

func TestADeletedFleetsNodesAreNotItsNamesakes(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.createFleet("other", "first", 2)
		b.awaitDone("other", 3*time.Second)
		left := b.nodesWhere(func(n *node) bool { return n.Host == "h1" })[0]
		b.cutFromControllers("h1", 10*time.Second+nodelog.LastAnswer)
		b.Run(2 * time.Second)
		b.update("other", func(f fleet.Fleet) (fleet.Fleet, error) { f.Deleted = true; return f, nil })
		b.await("deletion", nodelog.LastAnswer+time.Second, func() bool { return b.status("other").Name == "" })
		b.createFleet("other", "second", 2)
		b.await("the orphan's removal", 15*time.Second, func() (removed bool) {
			if status := fmt.Sprint(b.status("other")); strings.Contains(status, left.Name+" ") {
				t.Fatalf("the status is %s", status)
			}
			b.set(func() { removed = left.removed })
			return removed
		})
		b.call(func(ctx context.Context, c *controllerProcess) error {
			events, err := c.Events(ctx, "other", 0)
			for _, e := range events {
				if e.Node == left.Name {
					t.Errorf("the new fleet tells of the old one's node: %s", e.Message)
				}
			}
			return err
		})
	})
}

// tick gives the named previews a timer that fires every second.
func (b *testbed) tick(names ...string) {
	b.set(func() {
		b.tamper = func(n *node, r *control.Report) error {
			for _, name := range names {
				if n.listing.Fleet == name {
					n.timerEvery, r.Storage.NextWake = time.Second, b.wall().Add(time.Second).UnixMilli()
				}
			}
			return nil
		}
	})
}

func TestPreviewsThatPeopleUseComeBeforeTimers(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.apply("previews: {maxAwake: 2, idle: 10s}")
		b.createPreview("pr", "p", time.Hour)
		b.awaitSleep(pr)
		b.tick("a.notes", "b.notes", "c.notes")
		for _, name := range []string{"a", "b", "c"} {
			b.createPreview(name, name, time.Hour)
		}
		b.await("every deploy", 10*time.Second, func() bool { return b.status("c.notes").Done })
		for range 3 {
			b.Run(7 * time.Second)
			b.wake(pr)
			b.awaitServing(pr, 3*time.Second)
			b.awaitSleep(pr)
		}
		// Timers take turns among themselves, within the quota.
		served := map[string]bool{}
		b.await("a turn for each timer", time.Minute, func() bool {
			live := b.liveNodes()
			if len(live) > 2 {
				t.Fatalf("%d previews are awake", len(live))
			}
			for _, n := range live {
				served[n.listing.Fleet] = true
			}
			return len(served) == 3
		})
	})
}

func TestARefusalNamesTheQuota(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.apply("previews: {maxAwake: 1, idle: 5s}")
		b.createPreview("pr", "p", time.Hour)
		b.awaitSleep(pr)
		b.set(func() { b.rate = 5 })
		b.createPreview("busy", "busy", time.Hour)
		b.awaitServing("busy.notes", time.Second)
		b.call(func(ctx context.Context, c *controllerProcess) error {
			ctx, cancel := clock.WithTimeout(ctx, c.Process, 10*time.Second)
			defer cancel()
			if _, err := c.Holders(ctx, pr); err == nil || !strings.Contains(err.Error(), "previews.maxAwake") {
				t.Errorf("got %v", err)
			}
			return nil
		})
		if s := b.status(pr); !strings.Contains(s.Reason, "previews.maxAwake") || b.status("busy.notes").Asleep {
			t.Errorf("the status is %+v", s)
		}
	})
}

// Whatever befalls previews as they sleep, wake and are deployed to, each serves again when it is asked.
func TestPreviewsOutlastFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seeds, 12); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				random, names := rand.New(rand.NewPCG(seed, 0)), []string{"a", "b", "c"}
				b.apply("previews: {maxAwake: 2, idle: 1s}")
				for _, name := range names {
					b.createPreview(name, name, time.Hour)
				}
				for range 40 {
					b.await("a leader", 10*time.Second, func() bool { return b.leader() != nil })
					b.upsetPreview(random, pick(random, names))
					b.Run(between(random, time.Millisecond, 3*time.Second))
				}
				b.Run(time.Minute)
				for _, name := range names {
					b.wake(name + ".notes")
					b.awaitServing(name+".notes", 5*time.Second)
					b.awaitSleep(name + ".notes")
				}
			})
		})
	}
}

func (b *testbed) upsetPreview(random *rand.Rand, name string) {
	d, h, live := between(random, time.Second, 8*time.Second), pick(random, b.hosts), b.liveNodes()
	switch choice := random.IntN(10); {
	case choice == 0:
		b.createPreview(name, name, time.Hour)
	case choice == 1:
		b.Cut(h.Name, "store", d)
	case choice == 2:
		b.cutFromControllers(h.Name, d)
	case choice == 3:
		b.leader().Kill()
		b.addController()
	case choice == 4 && len(live) > 0:
		pick(random, live).kill()
	case choice == 5 && len(live) > 0:
		pick(random, live).Pause(d)
	default:
		b.wake(name + ".notes")
	}
}
