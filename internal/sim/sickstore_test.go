package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/sim/world"
)

// The limits in this file are on simulated time.

// delayCalls makes each call to the store take so long, until mend is called.
func (b *testbed) delayCalls(trip time.Duration) (mend func()) {
	usual := b.Fate
	b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		f := usual(m, random)
		b.set(func() {
			if m.To == b.store {
				f.There, f.Back = f.There+trip/2, f.Back+trip/2
			}
		})
		return f
	}
	return func() { b.set(func() { trip = 0 }) }
}

// waits is what some requests have met. The simulation's mu guards it.
type waits struct {
	open, failed, moved int
	read, write         time.Duration
}

// askFor sends ten reads and ten writes a second for some time. The result is filled in as they end.
func (b *testbed) askFor(d time.Duration) *waits {
	w, client, cells := &waits{}, b.Spawn(fmt.Sprint("client", b.Now()), "client"), cellNames(60)
	for i, end := 0, b.Now()+d; b.Now() < end; b.Run(50 * time.Millisecond) {
		i++
		q, began := request{cell: cells[i%len(cells)], id: uint64(i%2) * uint64(b.Now())}, b.Now()
		l, _ := b.leaseOf(q.cell, b.depth)
		b.set(func() { w.open++ })
		go func() {
			_, err := b.send(client, b.node(l.Holder.Name), q)
			// A request that meets a handoff is refused, and a gateway takes it to the heir. Its wait goes on.
			if _, moved := errors.AsType[*engine.MovedError](err); moved && errors.Is(err, errNoEffect) {
				if next, _ := b.leaseOf(q.cell, b.depth); next.Epoch > l.Epoch {
					b.set(func() { w.moved++ })
					// The oracle wants a new ID for each attempt at a write.
					_, err = b.send(client, b.node(next.Holder.Name), request{cell: q.cell, id: q.id + min(q.id, 1)})
				}
			}
			took := b.Now() - began
			b.set(func() {
				switch w.open--; {
				case err != nil:
					w.failed++
				case q.id == 0:
					w.read = max(w.read, took)
				default:
					w.write = max(w.write, took)
				}
			})
		}()
	}
	return w
}

func (b *testbed) expectWaits(when string, w *waits, read, write time.Duration) {
	b.t.Helper()
	b.set(func() {
		if b.t.Logf("%s: reads waited %s, and writes %s", when, w.read, w.write); w.open+w.failed > 0 || w.read > read || w.write > write {
			b.t.Errorf("%s: %d failed and %d hang, or the waits are over %s and %s", when, w.failed, w.open, read, write)
		}
	})
}

// onSlowStores has a fleet of three nodes save in their own slots, and one of six on lanes.
func onSlowStores(t *testing.T, test func(b *testbed, trip time.Duration)) {
	t.Helper()
	for _, trip := range []time.Duration{2 * time.Second, 5 * time.Second} {
		for _, nodes := range []int{3, 6} {
			t.Run(fmt.Sprint(trip, " with ", nodes, " nodes"), func(t *testing.T) {
				servingOnLanes(t, 4, nodes, func(b *testbed, _ *relayProcess) {
					b.askFor(8 * time.Second)
					test(b, trip)
				})
			})
		}
	}
}

func TestAStoreThatTurnsSlowOnlySlowsRequests(t *testing.T) {
	onSlowStores(t, func(b *testbed, trip time.Duration) {
		nodes, leader := b.allNodes(), b.leader()
		mend := b.delayCalls(trip)
		onset, settled := b.askFor(6*trip), b.askFor(40*time.Second)
		if s := b.status("notes"); s.Health != fleet.Degraded || len(s.Problems) != 1 || !strings.HasPrefix(s.Problems[0], "the store is slow") {
			b.t.Errorf("the fleet is %s: %q", s.Health, s.Problems)
		}
		mend()
		ending, after := b.askFor(trip+time.Second), b.askFor(25*time.Second)
		b.expectWaits("at first", onset, 3*trip, 3*trip)
		b.expectWaits("later", settled, 100*time.Millisecond, 2*trip+time.Second)
		b.expectWaits("as it ends", ending, trip, 2*trip)
		b.expectWaits("afterwards", after, 100*time.Millisecond, 500*time.Millisecond)
		b.set(func() {
			if moved := onset.moved + settled.moved + ending.moved + after.moved; moved > 0 {
				b.t.Errorf("%d requests met a handoff", moved)
			}
		})
		if s := b.status("notes"); s.Health != fleet.Healthy || b.leader() != leader || !slices.Equal(nodes, b.allNodes()) {
			b.t.Errorf("the fleet is %s: %q; %d nodes were started; the leader is the same: %t", s.Health, s.Problems, len(b.allNodes())-len(nodes), b.leader() == leader)
		}
		// A lease that had stayed long would delay this.
		b.awaitRecovery(nodelog.RoomyLease+1500*time.Millisecond, b.cutOff([]*supervisor{nodes[0].on})...)
	})
}

func TestANodeAHostAndTheLeaderAreReplacedOnASlowStore(t *testing.T) {
	onSlowStores(t, func(b *testbed, trip time.Duration) {
		b.delayCalls(trip)
		b.askFor(6 * trip)
		killed := b.holders()[0]
		killed.kill()
		b.awaitRecovery(20*trip, killed)
		b.awaitRecovery(30*trip, b.cutOff([]*supervisor{b.holders()[0].on})...)
		b.leader().Kill()
		b.t.Log("a new leader after", b.await("leader", 15*trip, func() bool { return b.leader() != nil }))
		b.Run(10 * trip)
		asked := b.askFor(10 * time.Second)
		b.Run(requestPatience)
		b.expectWaits("in the end", asked, 3*trip, 3*trip)
	})
}

func TestNodesKnowThatTheStoreIsAwayAndThatItIsBack(t *testing.T) {
	for _, nodes := range []int{3, 6} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			servingOnLanes(t, 4, nodes, func(b *testbed, _ *relayProcess) {
				away := func() int {
					return len(slices.DeleteFunc(b.holders(), func(n *node) bool { return !n.engine.StoreAway() }))
				}
				usual, end := b.Fate, b.Now()+time.Minute
				b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
					f := usual(m, random)
					f.Lost = m.To == b.store && b.Now() < end
					return f
				}
				if b.Run(8 * time.Second); away() > 0 {
					t.Error("a node gives up on the store after 8 s")
				}
				if b.Run(2200 * time.Millisecond); away() < nodes {
					t.Errorf("only %d nodes know that the store is away", away())
				}
				b.Run(end - b.Now())
				t.Log("back after", b.await("end of the refusals", 1500*time.Millisecond, func() bool { return away() == 0 }))
				asked := b.askFor(15 * time.Second)
				b.Run(time.Second)
				b.expectWaits("afterwards", asked, 1500*time.Millisecond, 1500*time.Millisecond)
				if s := b.status("notes"); s.Health != fleet.Healthy || len(b.allNodes()) != nodes {
					t.Errorf("the fleet is %s: %q, and has had %d nodes", s.Health, s.Problems, len(b.allNodes()))
				}
			})
		})
	}
}

// A store that is restarting breaks each connection, and the node pauses between attempts. Each case ends the outage elsewhere in a pause.
func TestNoRequestIsRefusedOnceARestartedStoreIsBack(t *testing.T) {
	for outage := 15 * time.Second; outage < 15500*time.Millisecond; outage += 100 * time.Millisecond {
		play(t, func(s *script) {
			refusal := func() (refused bool, took time.Duration) {
				began := s.Now()
				s.must(s.wait(background(func() error { refused = s.a.engine.StoreStaysAway(s.a.Context()); return nil })))
				return refused, s.Now() - began
			}
			s.writeMany(s.a, 3)
			restart := s.while(s.a.Process, "PUT", "", func(f *world.Fate) { f.Lost, f.Reset = true, time.Millisecond })
			s.Run(outage)
			if refused, took := refusal(); !refused || took > time.Second {
				t.Errorf("after %s away, that a request is refused is %t, and took %s", outage, refused, took)
			}
			restart()
			if refused, _ := refusal(); refused {
				t.Errorf("back after %s, the store is taken to be away", outage)
			}
		})
	}
}

// The append's first answer is lost, so it takes three of the store's trips to learn that it has landed.
func TestAStoreThatHasJustTurnedSlowIsNotTakenToBeAway(t *testing.T) {
	play(t, func(s *script) {
		s.writeMany(s.a, 3)
		s.slowStore(5 * time.Second)
		s.once(s.a, "PUT", "log/", func(f *world.Fate) { f.LostReply = true })
		s.write(s.a)
		if s.RunUntil(time.Minute, s.a.engine.StoreAway) {
			t.Errorf("at %s the node takes the store to be away", s.Now())
		}
	})
}

func TestANodeOnALaneHearsASlowStoreAtItsFirstCheck(t *testing.T) {
	playOnLanes(t, oneRelay, func(s *script) {
		s.writeMany(s.a, 3)
		s.Run(4 * time.Second)
		checks := func() int { return s.count(s.a, "GET", "") }
		s.while(s.a.Process, "GET", "", func(f *world.Fate) { f.There += 5 * time.Second })
		before := checks()
		s.RunUntil(time.Minute, func() bool { return checks() > before })
		before = checks()
		if s.Run(2300 * time.Millisecond); checks() > before {
			t.Error("the check was given up, and sent again")
		}
	})
}
