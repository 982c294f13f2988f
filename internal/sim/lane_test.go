package sim

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/relay"
	"sluice.dev/sluice/internal/sim/world"
)

// playOnLanes is play with relays on r0 and r1, of which every node uses those chosen. No log is trimmed for a minute.
func playOnLanes(t *testing.T, chosen []string, scene func(*script)) {
	t.Helper()
	playTuned(t, func(s *simulation) {
		s.tuning.CheckpointSlots, s.tuning.LaneTrim = 1000, time.Minute
		s.withRelays(relay.DefaultTuning(), "r0", "r1")
	}, func(s *script) {
		for _, n := range s.allNodes() {
			s.choose(n, chosen...)
		}
		s.Run(time.Second)
		scene(s)
	})
}

var (
	oneRelay  = []string{"r0"}
	twoRelays = []string{"r0", "r1"}
)

// while changes the fate of the messages that one process sends, until stop is called.
func (s *script) while(from *world.Process, verb, subject string, change func(*world.Fate)) (stop func()) {
	on := true
	s.rules = append(s.rules, func(m world.Message, f *world.Fate) {
		if on && m.From == from && matches(m, nil, verb, subject) {
			change(f)
		}
	})
	return func() { s.set(func() { on = false }) }
}

func lost(f *world.Fate) { f.Lost = true }

func (s *script) timedWrite(n *node) time.Duration {
	began := s.Now()
	s.must(s.wait(s.write(n)))
	return s.Now() - began
}

func (s *script) laneState(id string) nodelog.LaneState {
	state, err := record.Read[nodelog.LaneState](context.Background(), s.truth(), nodelog.LaneKey(id))
	s.must(err)
	return state.Value
}

func TestARelaysFailureCostsAShortWait(t *testing.T) {
	for name, harm := range map[string]func(*script, *relayProcess){
		"killed":             func(_ *script, r *relayProcess) { r.Kill() },
		"paused":             func(_ *script, r *relayProcess) { r.Pause(10 * time.Second) },
		"cut from the store": func(s *script, r *relayProcess) { s.Cut(r.Host, "store", 10*time.Second) },
		"cut from the node":  func(s *script, r *relayProcess) { s.Cut(r.Host, s.a.Host, 10*time.Second) },
	} {
		for _, chosen := range [][]string{oneRelay, twoRelays} {
			t.Run(name+" "+strings.Join(chosen, ","), func(t *testing.T) {
				playOnLanes(t, chosen, func(s *script) {
					own := s.count(s.a, "PUT", "log/")
					if s.writeMany(s.a, 10); s.count(s.a, "PUT", "log/") > own {
						t.Error("the node saves in its own slots")
					}
					harm(s, s.relayAt("r0"))
					if took := s.timedWrite(s.a); took > 200*time.Millisecond {
						t.Errorf("the first write took %v", took)
					}
					if alone := s.report(s.a).Storage.WithoutRelay; alone != (len(chosen) == 1) {
						t.Errorf("the node says that it is without a relay: %t", alone)
					}
					for range 150 {
						if took := s.timedWrite(s.a); took > 80*time.Millisecond {
							t.Fatalf("at %v a write took %v", s.Now(), took)
						}
						s.Run(100 * time.Millisecond)
					}
					s.a.Kill()
					s.must(s.wait(s.recover(s.a, s.b)))
					s.expect(s.b, 161)
				})
			})
		}
	}
}

func TestAFenceSparesALaneWhoseRelayAnswers(t *testing.T) {
	playOnLanes(t, twoRelays, func(s *script) {
		s.writeMany(s.a, 30)
		s.a.Kill()
		s.must(s.wait(s.recover(s.a, s.b)))
		s.expect(s.b, 30)
		if phase, reads := s.laneState("relay0-1").Phase, s.count(nil, "GET", "lanes/"); phase != nodelog.Open || reads > 0 {
			t.Errorf("the lane is %s, and %d of its slots were read", phase, reads)
		}
	})
}

func TestALaneIsReadOnceForAllTheNodesLostWithItsRelay(t *testing.T) {
	playOnLanes(t, twoRelays, func(s *script) {
		s.writeMany(s.a, 30)
		d := s.startNode("d", "h4", 1)
		s.Run(time.Second)
		s.choose(d, twoRelays...)
		for _, p := range []*world.Process{s.relayAt("r0").Process, s.a.Process, s.c.Process} {
			p.Pause(time.Hour)
		}
		s.Run(time.Second)
		slots := len(s.keys("lanes/relay0-1/"))
		first := s.recover(s.a, s.b)
		s.Run(5 * time.Second)
		s.must(errors.Join(s.wait(first), s.wait(s.recoverWith(s.c, d, func(o *control.RecoverOrder) { o.Moves = nil }))))
		s.expect(s.b, 30)
		if reads := s.count(nil, "GET", "lanes/relay0-1/"); reads != slots {
			t.Errorf("%d slots were read %d times", slots, reads)
		}
	})
}

func TestAStuckNodeDoesNotHoldBackItsLanesTrimming(t *testing.T) {
	playTuned(t, func(s *simulation) {
		s.tuning.LaneTrim, s.tuning.SweepGrace = 5*time.Second, 15*time.Second
		s.withRelays(relay.DefaultTuning(), "r0")
	}, func(s *script) {
		for _, n := range s.allNodes() {
			s.choose(n, "r0")
		}
		s.Run(time.Second)
		s.writeMany(s.a, 20)
		s.a.Kill()
		before := s.keys("lanes/")
		s.Run(3 * time.Minute)
		if now := s.keys("lanes/"); now[0] <= before[len(before)-1] || len(now) > 150 {
			t.Errorf("the lane had slots up to %s, and now has %d from %s", before[len(before)-1], len(now), now[0])
		}
		if lists := s.count(nil, "LIST", "lanes/relay") + s.count(s.b, "LIST", ""); lists > 0 {
			t.Errorf("trimming took %d listings", lists)
		}
		s.relayAt("r0").Kill()
		s.must(s.wait(s.recover(s.a, s.b)))
		s.expect(s.b, 20)
	})
}

func TestALaneNamedWhileAFencerStallsIsClosedToo(t *testing.T) {
	playOnLanes(t, nil, func(s *script) {
		s.once(s.b, "PUT", "nodes/a", func(f *world.Fate) { f.There = 1500 * time.Millisecond })
		recovery := s.recover(s.a, s.b)
		s.Run(100 * time.Millisecond)
		s.choose(s.a, "r0")
		s.Run(200 * time.Millisecond)
		s.writeMany(s.a, 5)
		s.must(s.wait(recovery))
		s.expect(s.b, 5)
	})
}

// outlive has a write reach a, which does not read its record, some time into its fence. It must then be refused or kept.
func (s *script) outlive(after time.Duration) {
	s.while(s.a.Process, "GET", "nodes/", lost)
	recovery := s.recover(s.a, s.b)
	s.Run(after)
	write := s.write(s.a)
	s.must(s.wait(recovery))
	_ = s.wait(write) // The oracle has seen the outcome.
	s.must(s.wait(s.read(s.b)))
}

func TestARelayClosesANodeOnlyOnceAllThatItTookIsSaved(t *testing.T) {
	playOnLanes(t, oneRelay, func(s *script) {
		s.writeMany(s.a, 3)
		s.while(s.a.Process, "PUT", "log/", lost)
		s.while(s.relayAt("r0").Process, "PUT", "lanes/", func(f *world.Fate) { f.There = 800 * time.Millisecond })
		s.outlive(0)
	})
}

func TestARelayRefusesAClosedNodeForTheRestOfItsLife(t *testing.T) {
	playTuned(t, func(s *simulation) {
		forgetful := relay.DefaultTuning()
		forgetful.Upkeep, forgetful.Silent = 50*time.Millisecond, 50*time.Millisecond
		s.tuning.LaneTrim = time.Minute
		s.withRelays(forgetful, "r0", "r1")
	}, func(s *script) {
		// The standby has none of a's batches, and b's keep it awake.
		s.choose(s.a, "r0", "r1")
		s.choose(s.b, "r1")
		s.Run(1500 * time.Millisecond)
		s.writeMany(s.a, 3)
		s.while(s.a.Process, "PUT", "log/", lost)
		s.Cut(s.a.Host, "r0", time.Minute)
		s.outlive(600 * time.Millisecond)
	})
}

// The relay does not hear of the freeze, and its PUTs arrive only once the lane has been sealed, read and deleted.
func TestARelayThatWakesAcknowledgesNothing(t *testing.T) {
	playOnLanes(t, oneRelay, func(s *script) {
		s.choose(s.b)
		s.choose(s.c)
		s.writeMany(s.a, 3)
		r := s.relayAt("r0")
		s.Cut(s.b.Host, r.Host, time.Minute)
		s.while(r.Process, "GET", "relays/", lost)
		s.while(s.a.Process, "PUT", "log/", lost)
		s.while(s.a.Process, "GET", "", lost)
		// Two slots are on their way: the first is never seen again, and the second also carries its batch.
		stop := s.while(r.Process, "PUT", "lanes/", lost)
		first := s.write(s.a)
		s.Run(15 * time.Millisecond)
		stop()
		s.while(r.Process, "PUT", "lanes/", func(f *world.Fate) { f.There = 1700 * time.Millisecond })
		second := s.write(s.a)
		// An exit that seems proved spares the wait for the read lease, which would outlast the relay's anchor.
		gone := nodelog.Evidence{AwaitExit: func(context.Context, string) error { return nil }}
		s.must(s.wait(background(func() error {
			for _, node := range []string{"a", "b", "c"} {
				remains, err := nodelog.Fence(s.client.Context(), s.storeFor(s.client), node, gone)
				if err != nil {
					return err
				}
				if err := remains.Discard(s.client.Context(), s.storeFor(s.client), nil); err != nil {
					return err
				}
			}
			return nodelog.TidyLanes(s.client.Context(), s.storeFor(s.client), time.Millisecond)
		})))
		if phase := s.laneState("relay0-1").Phase; phase != nodelog.Sealed || len(first)+len(second) > 0 {
			t.Fatalf("the lane is %s, and %d writes have ended already", phase, len(first)+len(second))
		}
		if s.wait(first) == nil || s.wait(second) == nil {
			t.Error("a write was acknowledged after its log was deleted")
		}
	})
}

// Not every swap of a lane's record moves its trim mark, so the relay dies at each of the first few.
func TestARelayThatDiesWhileTrimmingLeavesAWholeLane(t *testing.T) {
	for spared := range 8 {
		relayDiesAtASwap(t, spared)
	}
}

func relayDiesAtASwap(t *testing.T, spared int) {
	playTuned(t, func(s *simulation) {
		s.tuning.LaneTrim = time.Second
		s.withRelays(relay.DefaultTuning(), "r0")
	}, func(s *script) {
		s.choose(s.a, "r0")
		s.choose(s.c, "r0")
		s.Run(time.Second)
		r := s.relayAt("r0")
		s.while(r.Process, "PUT", "relays/", func(f *world.Fate) {
			if spared--; spared < 0 {
				f.Lost = true
				r.Kill()
				s.a.Kill()
				s.c.Kill()
			}
		})
		for s.wait(s.write(s.a)) == nil {
			s.Run(100 * time.Millisecond)
		}
		s.must(s.wait(s.recover(s.a, s.b)))
		s.must(s.wait(s.read(s.b)))
		s.must(s.wait(s.recoverWith(s.c, s.b, func(o *control.RecoverOrder) { o.Moves = nil })))
	})
}

func TestDamageInALaneIsRefusedNeverServed(t *testing.T) {
	for name, harm := range map[string]func(s *script, slots []string){
		"a lost slot": func(s *script, slots []string) { s.must(s.objects.Delete(context.Background(), slots[len(slots)-5])) },
		"a corrupt last slot": func(s *script, slots []string) {
			s.must(s.objects.Upload(context.Background(), slots[len(slots)-1], strings.NewReader("not what was saved"), 18))
		},
		"a lost record": func(s *script, _ []string) {
			s.must(s.objects.Delete(context.Background(), nodelog.LaneKey("relay0-1")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOnLanes(t, nil, func(s *script) {
				s.choose(s.a, "r0")
				s.Run(200 * time.Millisecond)
				s.writeMany(s.a, 10)
				s.a.Kill()
				s.relayAt("r0").Kill()
				s.Run(time.Second)
				s.oracle.damageIsExpected = true
				harm(s, s.keys("lanes/"))
				if recovery, read := s.wait(s.recover(s.a, s.b)), s.wait(s.read(s.b)); read == nil || !errors.Is(recovery, record.ErrDamaged) {
					t.Errorf("recovery: %v; read: %v", recovery, read)
				}
			})
		})
	}
}

func TestARelayStopsSavingToAStoreThatHasLostItsLane(t *testing.T) {
	playOnLanes(t, oneRelay, func(s *script) {
		s.writeMany(s.a, 3)
		r := s.relayAt("r0")
		s.while(r.Process, "GET", "relays/", lost)
		s.while(r.Process, "PUT", "relays/", lost)
		s.while(s.a.Process, "PUT", "log/", lost)
		s.Run(nodelog.AnchorTime + 100*time.Millisecond)
		write := s.write(s.a)
		if s.Run(3 * time.Second); len(write) > 0 {
			t.Errorf("a relay that cannot see its lane's record let a write end with %v", <-write)
		}
	})
}

func TestAGapInALaneIsNoDamageThoughALaterBatchWasSeen(t *testing.T) {
	playOnLanes(t, oneRelay, func(s *script) {
		s.writeMany(s.a, 3)
		s.once(s.a, "save", "", lost)
		s.write(s.a)
		s.Run(10 * time.Millisecond)
		s.write(s.a)
		s.Run(10 * time.Millisecond)
		s.a.Kill()
		s.Run(time.Second)
		next, err := (&nodelog.Watcher{Store: s.truth()}).Head(context.Background(), "a", 0)
		s.must(err)
		s.must(s.wait(s.recoverWith(s.a, s.b, func(o *control.RecoverOrder) { o.Quiet = control.Quiet{Next: next, For: time.Second} })))
		s.expect(s.b, 3)
	})
}

func TestTheJanitorTellsLiveNodesInLanesFromDeadOnes(t *testing.T) {
	playOnLanes(t, oneRelay, func(s *script) {
		// By then no node has a slot of its own.
		s.Run(70 * time.Second)
		s.c.Kill()
		s.must(s.awaitTidy(0, tidyWithin))
		if s.b.Dead() {
			t.Error("a spare node was fenced")
		}
	})
}
