package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/relay"
	"sluice.dev/sluice/internal/sim/world"
	"sluice.dev/sluice/internal/testkit"
)

var (
	zoneNodes = flag.Int("zone-nodes", 40, "the size of the fleet that loses many hosts at once")
	zoneDepth = flag.Int("zone-depth", 8, "the depth of its ranges")
)

// onTwentyHosts is a large fleet at rest on lanes. Its relay's host is the first.
func onTwentyHosts(t *testing.T, test func(b *testbed, hosts []*supervisor)) {
	scenario(t, 20, func(b *testbed) {
		var names []string
		for _, h := range b.hosts {
			names = append(names, h.Name)
		}
		b.withRelays(relay.DefaultTuning(), names...)
		b.depth = *zoneDepth
		b.apply(fmt.Sprintf("nodes: %d\nrollout: {watch: 0s, rehearse: 0s}", *zoneNodes))
		b.deploy("good", fleet.Options{})
		b.awaitDone("notes", time.Minute)
		go b.traffic(b.Spawn("client", "client"), cellNames(500), b.depth, 20*time.Millisecond)
		b.Run(5 * time.Second)
		test(b, b.relayFirst())
	})
}

// relayFirst returns the hosts, beginning with that of the relay.
func (b *testbed) relayFirst() []*supervisor {
	hosts, most := slices.Clone(b.hosts), 0
	for i, h := range hosts {
		if slots := len(b.keys(b.prefix + "lanes/" + b.relayAt(h.Name).Name + "-")); slots > most {
			hosts[0], hosts[i], most = h, hosts[0], slots
		}
	}
	return hosts
}

// cutOff lets some hosts reach only each other, and returns their nodes.
func (b *testbed) cutOff(hosts []*supervisor) []*node {
	inside := func(p *world.Process) bool {
		return slices.ContainsFunc(hosts, func(h *supervisor) bool { return h.Name == p.Host })
	}
	usual := b.Fate
	b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		fate := usual(m, random)
		fate.Lost = inside(m.From) != inside(m.To)
		return fate
	}
	return b.nodesWhere(func(n *node) bool { return inside(n.Process) })
}

// countLaneReads counts from now on how often supervisors and nodes read each slot of a lane.
func (b *testbed) countLaneReads() map[string]int {
	reads, usual := map[string]int{}, b.Fate
	b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		fate := usual(m, random)
		if !fate.Lost && m.Verb == "GET" && strings.HasPrefix(m.Subject, b.prefix+"lanes/") && !strings.HasPrefix(m.From.Name, "c") {
			b.set(func() { reads[m.Subject]++ })
		}
		return fate
	}
	return reads
}

func (b *testbed) expectReadAtMost(times int, reads map[string]int) {
	b.t.Helper()
	b.set(func() {
		for key, count := range reads {
			if count > times {
				b.t.Errorf("%s was read %d times", key, count)
				return
			}
		}
	})
}

func TestSevenOfTwentyHostsAreCutOffInMidRollout(t *testing.T) {
	testkit.Slow(t)
	for name, first := range map[string]int{"with the relay": 0, "without it": 1} {
		t.Run(name, func(t *testing.T) {
			onTwentyHosts(t, func(b *testbed, hosts []*supervisor) {
				b.deploy("good", fleet.Options{})
				b.await("a third of the rollout", time.Minute, func() bool { return b.status("notes").Rollout.Steps >= *zoneNodes/3 })
				lost := b.cutOff(hosts[first : first+7])
				reads := b.countLaneReads()
				t.Log("cut at", b.Now())
				b.awaitRecovery(5*time.Second, lost...)
				b.expectReadAtMost(1, reads)
				b.awaitDone("notes", 2*time.Minute)
			})
		})
	}
}

func TestEveryHostIsLostWithItsDisk(t *testing.T) {
	testkit.Slow(t)
	onTwentyHosts(t, func(b *testbed, hosts []*supervisor) {
		lost, reads := b.liveNodes(), b.countLaneReads()
		for _, h := range hosts {
			b.relayAt(h.Name).Kill()
			h.Pause(2 * time.Second)
		}
		for _, n := range lost {
			n.Kill()
			n.on.edit(func() { n.removed = true })
		}
		b.Run(2 * time.Second)
		t.Log("back at", b.Now())
		for _, h := range hosts {
			b.disk(h.Name).Wipe()
			b.startRelay(h.Name)
		}
		b.awaitRecovery(8*time.Second, lost...)
		b.expectReadAtMost(1, reads)
	})
}

func TestAGiverThatIsLostWithItsHeirIsFencedInTheSameRecovery(t *testing.T) {
	playUnpacked(t, func(s *script) {
		s.lagging()
		s.a.Kill()
		s.b.Kill()
		s.must(s.wait(s.recoverWith(s.b, s.c, func(o *control.RecoverOrder) { o.Others = map[string]control.Quiet{"a": {}} })))
		s.expectStored(s.c)
		s.expect(s.c, 3)
	})
}

// longestWait reads one of a node's cells for some time as a gateway would, from whichever node its lease names.
func (b *testbed) longestWait(n *node, d time.Duration) (longest time.Duration) {
	cells := cellNames(200)
	cell := cells[slices.IndexFunc(cells, func(cell string) bool {
		l, _ := b.leaseOf(cell, b.depth)
		return l.Holder.Name == n.Name
	})]
	client, answered := b.Spawn("reader", "reader"), b.Now()
	for end := b.Now() + d; b.Now() < end; b.Run(20 * time.Millisecond) {
		l, _ := b.leaseOf(cell, b.depth)
		go func() {
			if _, err := b.send(client, b.node(l.Holder.Name), request{cell: cell}); err == nil {
				b.set(func() { answered = b.Now() })
			}
		}()
		b.set(func() { longest = max(longest, b.Now()-answered) })
	}
	return longest
}

// The limits are on simulated time.
func TestHowLongRequestsWaitForALostNode(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*testbed, *node)
		limit time.Duration
	}{
		"killed":                              {func(_ *testbed, n *node) { n.kill() }, 500 * time.Millisecond},
		"its host is cut off":                 {func(b *testbed, n *node) { b.cutOff([]*supervisor{n.on}) }, 2500 * time.Millisecond},
		"only the controllers lose its host":  {func(b *testbed, n *node) { b.cutFromControllers(n.Host, time.Hour) }, 2500 * time.Millisecond},
		"only the controllers lose it, alone": {(*testbed).hideFromControllers, 2500 * time.Millisecond},
	} {
		for _, nodes := range []int{3, 6} {
			t.Run(fmt.Sprint(name, ", of ", nodes), func(t *testing.T) {
				servingOnLanes(t, 4, nodes, func(b *testbed, _ *relayProcess) {
					victim := b.holders()[1]
					c.fault(b, victim)
					wait := b.longestWait(victim, 20*time.Second)
					if t.Log("the longest wait is", wait); wait > c.limit {
						t.Errorf("that is over %s", c.limit)
					}
				})
			})
		}
	}
}

func (b *testbed) hideFromControllers(n *node) {
	usual := b.Fate
	b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		fate := usual(m, random)
		fate.Lost = m.To == n.Process && slices.ContainsFunc(b.controllers, func(c *controllerProcess) bool { return c.Process == m.From })
		return fate
	}
}

var stall = flag.Duration("stall", 1200*time.Millisecond, "how long each host stalls in TestAHostThatStallsBrieflyLosesNoNode")

func TestAHostThatStallsBrieflyLosesNoNode(t *testing.T) {
	for name, trip := range map[string]time.Duration{"quick store": 20 * time.Millisecond, "slow store": 100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			servingOnLanes(t, 4, 8, func(b *testbed, _ *relayProcess) {
				const stalls = 20
				b.setWeather(weather{storeTrip: trip})
				random, lost := b.Rand("stalls"), 0
				for i := range stalls {
					b.Run(between(random, 4*time.Second, 5*time.Second))
					h, before := b.hosts[i%len(b.hosts)], b.holders()
					h.Pause(*stall)
					b.relayAt(h.Name).Pause(*stall)
					for _, n := range b.nodesWhere(func(n *node) bool { return n.on == h }) {
						n.Pause(*stall)
					}
					if b.Run(*stall + 4*time.Second); !slices.Equal(before, b.holders()) {
						lost++
						b.Run(2 * time.Minute) // The fleet spreads out again.
					}
				}
				if lost > 0 {
					t.Errorf("%d of %d stalls cost nodes", lost, stalls)
				}
			})
		})
	}
}

// Between a rollout's steps nodes are polled up to a second apart, and a node's silence counts only from its next question.
func TestALostZonesNodesAreGivenUpTogether(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(1)
		defer s.End()
		s.ailments = ailments{}
		newTestbed(t, s).run(20, func(b *testbed) {
			b.fullSize(160, "watch: 0s, rehearse: 0s", fastStore)
			b.deploy("good2", fleet.Options{})
			b.awaitHandoffs(60)
			zone := b.hosts[:7]
			b.awaitHandoffIn(zone) // That step never ends, so no roll call follows it.
			b.cutOff(zone)
			lost := slices.DeleteFunc(b.holders(), func(n *node) bool { return !slices.Contains(zone, n.on) })
			b.Run(timing.Pulse + timing.PulseOverdue + timing.CutOff + 2*timing.BusyTick)
			b.set(func() {
				waiting := slices.DeleteFunc(slices.Clone(lost), func(n *node) bool { return b.sent["recover "+n.Name] > 0 })
				if len(lost) == 0 || len(waiting) > 0 {
					t.Errorf("no recovery has been ordered for %d of %d lost nodes", len(waiting), len(lost))
				}
			})
		})
	})
}

// awaitHandoffIn returns as soon as a node on one of some hosts is ordered to hand its cells over.
func (b *testbed) awaitHandoffIn(hosts []*supervisor) {
	b.t.Helper()
	var ordered atomic.Bool
	usual := b.Fate
	b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		if m.Verb == "handoff" && slices.ContainsFunc(hosts, func(h *supervisor) bool { return h.Name == m.To.Host }) {
			ordered.Store(true)
		}
		return usual(m, random)
	}
	if !b.RunUntil(time.Minute, ordered.Load) {
		b.t.Fatal("no step took a node of those hosts")
	}
}
