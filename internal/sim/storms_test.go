package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/relay"
	"sluice.dev/sluice/internal/sim/world"
	"sluice.dev/sluice/internal/testkit"
)

// The limits in this file are on simulated time.

func init() {
	scenarios = append(scenarios, seeded{"Throttled", 10, unguarded(onLanes(runReckless, []string{"r0", "r1", "h0"}, chooseRecklessly, shortenStore))})
}

// shortenStore throttles and starves the store at random, for a few seconds each time.
func shortenStore(s *simulation, _ []string) {
	s.meddle("shortener", []time.Duration{2 * time.Second, 8 * time.Second}, func(p *world.Process, random *rand.Rand) {
		rates := []float64{0, 20, 200, world.NoLimit, world.NoLimit}
		s.queue.Ration(pick(random, rates), pick(random, rates))
		s.queue.Starve(pick(random, []uint64{0, 4, 12}), between(random, 0, 50*time.Millisecond))
		_ = clock.Sleep(p.Context(), p, between(random, 0, 4*time.Second)) // It is mended either way.
		s.queue.Ration(world.NoLimit, world.NoLimit)
		s.queue.Starve(0, 0)
	})
}

const (
	busyNodes, busyDepth = 16, 9
	busyRanges           = 1 << busyDepth
)

// busyFleet is a fleet on lanes and on a store like S3, under traffic.
type busyFleet struct {
	*crowd
	// calls counts those to the store, by verb and kind of key. The simulation's mu guards it.
	calls map[string]int
	// swaps has each key of a lease with the name of a process that has tried to swap it.
	swaps map[[2]string]bool
}

// storeWork is what some time has cost the store, and the longest wait of a request that ended in it or is still waiting.
type storeWork struct {
	calls     map[string]int
	perSecond int
	wait      time.Duration
}

func (w storeWork) String() string {
	return fmt.Sprintf("%d calls a second %v, and waits of up to %v", w.perSecond, w.calls, w.wait.Round(time.Millisecond))
}

func (f *busyFleet) measure(act func()) (w storeWork) {
	began := f.Now()
	f.set(func() { f.calls, f.held, f.others = map[string]int{}, 0, 0 })
	act()
	f.set(func() { w.calls, w.wait = maps.Clone(f.calls), max(f.held, f.others) })
	w.wait = max(w.wait, f.stillWaiting())
	for n := range maps.Values(w.calls) {
		w.perSecond += n
	}
	w.perSecond = int(float64(w.perSecond) / (f.Now() - began).Seconds())
	return w
}

func (f *busyFleet) over(d time.Duration) storeWork { return f.measure(func() { f.Run(d) }) }

func withBusyFleet(t *testing.T, test func(f *busyFleet, usual storeWork)) {
	testkit.Slow(t)
	quietScenario(t, 4, func(b *testbed) {
		b.unguarded, b.depth = true, busyDepth
		b.withRelays(relay.DefaultTuning(), "h0", "h1", "h2", "h3")
		b.serveMany(busyNodes, "watch: 0s, rehearse: 0s, step: 25%")
		f := &busyFleet{newCrowd(b, 4*busyRanges), map[string]int{}, map[[2]string]bool{}}
		usual := b.Fate
		b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
			if kind, _, _ := strings.Cut(strings.TrimPrefix(m.Subject, b.prefix), "/"); m.To == b.store {
				b.set(func() {
					if f.calls[m.Verb+" "+kind]++; m.Verb == "PUT" && kind == "leases" {
						f.swaps[[2]string{m.Subject, m.From.Name}] = true
					}
				})
			}
			return usual(m, random)
		}
		var writes []crowdRequest
		for _, cell := range f.cells {
			writes = append(writes, f.ask(cell, 1))
		}
		f.dispatch(writes)
		go f.run(b.Spawn("gateway", "gateway"), 1000)
		f.Run(2 * time.Second)
		before := f.over(2 * time.Second)
		t.Log("before:", before)
		test(f, before)
	})
}

// expectNormal looks at the store's work and the waits from 5 s on.
func (f *busyFleet) expectNormal(usual storeWork) {
	f.Run(5 * time.Second)
	after := f.over(3 * time.Second)
	if f.t.Log("after:", after); after.perSecond > usual.perSecond*3/2 || after.wait > 250*time.Millisecond {
		f.t.Error("the fleet is not back to normal")
	}
}

func TestWorkFallsBackToNormalOnceTheStoresTroubleEnds(t *testing.T) {
	for name, trouble := range map[string]func(*world.Queue){
		"throttled reads":  func(q *world.Queue) { q.Ration(0, 550) },
		"throttled writes": func(q *world.Queue) { q.Ration(1000, 0) },
		"a long queue":     func(q *world.Queue) { q.Limit(5*time.Millisecond, 0) },
		"a starved part":   func(q *world.Queue) { q.Starve(4, 20*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			withBusyFleet(t, func(f *busyFleet, usual storeWork) {
				trouble(f.queue)
				during := f.over(3 * time.Second)
				if t.Log("during:", during); during.perSecond > 2*usual.perSecond {
					t.Error("that is over twice the usual calls")
				}
				f.queue.Ration(1000, 550)
				f.queue.Limit(time.Second/1500, 0)
				f.queue.Starve(0, 0)
				if f.expectNormal(usual); len(f.allNodes()) > busyNodes {
					t.Errorf("%d nodes were started", len(f.allNodes())-busyNodes)
				}
			})
		})
	}
}

func TestARolloutOnAShortStoreWritesEachPackOnce(t *testing.T) {
	const withWills = "a limit, with wills"
	for name, trouble := range map[string]func(*world.Queue){
		"none":           func(*world.Queue) {},
		"a limit":        func(q *world.Queue) { q.Ration(700, 200) },
		withWills:        func(q *world.Queue) { q.Ration(700, 200) },
		"a starved part": func(q *world.Queue) { q.Starve(4, 6*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			withBusyFleet(t, func(f *busyFleet, usual storeWork) {
				swaps := 0
				if name != withWills {
					swaps = busyRanges
					f.withoutWills()
				}
				trouble(f.queue)
				during := f.measure(func() {
					f.deploy("good2", fleet.Options{})
					t.Log("the rollout took", f.awaitDone("notes", 2*time.Minute))
				})
				if t.Log("during:", during); during.calls["PUT leases"] > 2*busyRanges || during.wait > 2*time.Second {
					t.Error("that is too many calls, or users waited for them")
				}
				f.set(func() {
					if len(f.swaps) != swaps {
						t.Errorf("%d swaps were begun for %d leases", len(f.swaps), busyRanges)
					}
				})
				if f.expectNormal(usual); len(f.allNodes()) > 2*busyNodes {
					t.Errorf("%d more nodes were started than the rollout needs", len(f.allNodes())-2*busyNodes)
				}
			})
		})
	}
}

func TestAnHeirLeavesItsLeasesToAGiverThatIsOnlySlow(t *testing.T) {
	quietScenario(t, 2, func(b *testbed) {
		b.depth = 10
		b.serveMany(1, "watch: 0s")
		b.withoutWills()
		giver, swaps, usual := b.holders()[0], map[bool]int{}, b.Fate
		b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
			fate := usual(m, random)
			if m.Verb == "PUT" && strings.Contains(m.Subject, "leases/") {
				b.set(func() { swaps[m.From == giver.Process]++ })
				fate.There += 1700 * time.Millisecond
			}
			return fate
		}
		b.rollOut(2 * time.Minute)
		if swaps[true] != 1<<b.depth || swaps[false] > 0 {
			t.Errorf("the giver made %d swaps, and others %d", swaps[true], swaps[false])
		}
	})
}
