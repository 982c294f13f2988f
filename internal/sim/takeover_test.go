package sim

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/sim/world"
)

// dropAnswers loses those that a host has yet to send to the controllers, such as to a watch or a question that it holds.
func (b *testbed) dropAnswers(host string) {
	for _, c := range b.controllers {
		b.Cut(host, c.Host, time.Hour)
	}
}

// unplug is cutOff with dropAnswers.
func (b *testbed) unplug(hosts []*supervisor) []*node {
	for _, h := range hosts {
		b.dropAnswers(h.Name)
	}
	return b.cutOff(hosts)
}

// The limits are on simulated time.
func TestOnlyOneSwapFollowsTheReadLease(t *testing.T) {
	playUnpacked(t, func(s *script) {
		s.writeMany(s.a, 3)
		s.a.Pause(time.Minute)
		var ended, swapped time.Duration
		usual := s.Fate
		s.Fate = func(m world.Message, random *rand.Rand) world.Fate {
			s.set(func() {
				switch {
				case matches(m, s.b, "PUT", "nodes/a"):
					ended = s.Now() // The last of these follows the read lease.
				case matches(m, s.b, "PUT", "leases/"):
					swapped = s.Now()
				}
			})
			return usual(m, random)
		}
		began := s.Now()
		s.must(s.wait(s.recover(s.a, s.b)))
		s.set(func() {
			if swapped < began+nodelog.ShortestLease || swapped > ended {
				t.Errorf("the lease was swapped after %s, and the record after %s", swapped-began, ended-began)
			}
		})
		if took := s.Now() - swapped; took > 2*calm.storeTrip {
			t.Errorf("the recovery ended %s after the swap began", took)
		}
		s.expect(s.b, 3)
	})
}

func TestASecondFencerWaitsForTheReadLeaseToo(t *testing.T) {
	playUnpacked(t, func(s *script) {
		s.writeMany(s.a, 3)
		s.a.Pause(time.Minute)
		began := s.Now()
		s.recover(s.a, s.b)
		s.Run(nodelog.ShortestLease / 3)
		s.b.Kill()
		s.must(s.wait(s.recover(s.a, s.c)))
		if took := s.Now() - began; took < nodelog.ShortestLease {
			t.Errorf("the ranges were taken after %s", took)
		}
		s.expect(s.c, 3)
	})
}

// The limits are on simulated time.
func TestAGiverAndItsHeirAreRecoveredTogether(t *testing.T) {
	for name, c := range map[string]struct {
		lastVerb string
		release  int
	}{
		"the mark is saved, and the leader has not heard of it": {"inherit", 3},
		"the mark is not saved":                                 {"handoff", 2},
	} {
		t.Run(name, func(t *testing.T) {
			withWarmCopies(t, func(w warmFleet) {
				w.pace.start = 300 * time.Millisecond
				w.askAll(2)
				before := w.askAll(0)
				// The host is lost just after one message of the first handoff.
				var host string
				usual := w.Fate
				w.Fate = func(m world.Message, random *rand.Rand) world.Fate {
					fate, last := usual(m, random), false
					w.set(func() {
						fate.Lost = host != "" && (m.From.Host == host) != (m.To.Host == host)
						last = host == "" && m.Verb == c.lastVerb
						if last {
							host = m.To.Host
						}
					})
					if last {
						w.dropAnswers(m.To.Host)
					}
					return fate
				}
				w.deploy("good", fleet.Options{})
				w.await("the handoff", 5*time.Second, func() (began bool) {
					w.set(func() { began = host != "" })
					return began
				})
				w.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { f.Paused = true; return f, nil })
				w.use.take()
				w.awaitRecovery(2100*time.Millisecond, w.nodesWhere(func(n *node) bool { return n.Host == host })...)
				w.Run(time.Second)
				if after := w.askAll(0); !maps.Equal(before, after) {
					t.Errorf("the cells have changed from %v to %v", before, after)
				}
				if moved := w.shareOn(3); (moved > 0) != (c.release == 3) {
					t.Errorf("%v of the fleet is on the new release", moved)
				}
				if use := w.use.take(); use[nodePackReads] > 1<<w.depth/12+1 {
					t.Errorf("the store's use is %v", use)
				}
				w.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { f.Paused = false; return f, nil })
				w.awaitDone("notes", time.Minute)
			})
		})
	}
}
