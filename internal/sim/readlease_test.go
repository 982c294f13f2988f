package sim

import (
	"context"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/sim/world"
)

func init() {
	const test = "TestAFencerWaitsForTheLongestLeaseThatItsNodeMayUse"
	for _, m := range []removal{
		{"waiting for the lease in the record", "state.Value.ReadLease()", "ShortestLease"},
		{"recording a longer read lease before using it", "w.lease = min(w.lease, wanted)", "w.lease = wanted"},
		{"using a shorter read lease before recording it", "w.lease = min(w.lease, wanted)", ""},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m), test
	}
}

// passage is how a's requests to the store fare.
type passage struct {
	delay                        time.Duration
	cut, swapsLost, swapsUnheard bool
}

// steer returns a function that changes a's passage.
func (s *script) steer() func(passage) {
	var now passage
	s.rules = append(s.rules, func(m world.Message, f *world.Fate) {
		if swap := matches(m, s.a, "PUT", "nodes/a"); m.From == s.a.Process && m.To == s.store {
			f.There += now.delay
			f.Lost = now.cut || swap && now.swapsLost
			f.LostReply = now.swapsUnheard && (swap || matches(m, s.a, "GET", "nodes/a"))
		}
	})
	return func(p passage) { s.set(func() { now = p }) }
}

func (s *script) recordedLease() time.Duration {
	state, err := record.Read[nodelog.State](context.Background(), s.truth(), nodelog.StateKey("a"))
	s.must(err)
	return state.Value.ReadLease()
}

// writeUntil has a write until its record has a lease.
func (s *script) writeUntil(lease time.Duration) {
	s.t.Helper()
	for i := 0; s.recordedLease() != lease; i++ {
		if s.writeMany(s.a, 1); i > 100 {
			s.t.Fatalf("the lease is %s, want %s", s.recordedLease(), lease)
		}
	}
}

const slowTrip = 480 * time.Millisecond

func TestAFencerWaitsForTheLongestLeaseThatItsNodeMayUse(t *testing.T) {
	for name, scene := range map[string]func(s *script, steer func(passage)){
		"it has grown": func(s *script, steer func(passage)) {
			steer(passage{delay: slowTrip})
			s.writeUntil(nodelog.RoomyLease)
		},
		"it has grown to follow a store that takes seconds": func(s *script, steer func(passage)) {
			steer(passage{delay: 3 * time.Second})
			s.writeUntil(7500 * time.Millisecond)
		},
		"it is about to grow": func(s *script, steer func(passage)) {
			steer(passage{delay: slowTrip, swapsLost: true})
			s.writeMany(s.a, 20)
		},
		"it has shrunk, which its node has not heard": func(s *script, steer func(passage)) {
			steer(passage{delay: slowTrip})
			s.writeUntil(nodelog.RoomyLease)
			s.writeMany(s.a, 31)
			steer(passage{})
			s.writeMany(s.a, 31)
			steer(passage{swapsUnheard: true})
			go func() { _ = s.a.engine.Flush(s.a.Context()) }() // Its trim swaps the record.
			s.writeUntil(nodelog.ShortestLease)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playTuned(t, func(s *simulation) { s.tuning.CheckpointSlots = 1000 }, func(s *script) {
				steer := s.steer()
				scene(s, steer)
				s.lose(s.a, "GET", "nodes/a") // A node that reads its record stops, which would hide its lease.
				s.writeMany(s.a, 1)
				steer(passage{cut: true})
				s.must(s.wait(s.recover(s.a, s.b)))
				s.writeMany(s.b, 1)
				if s.wait(s.read(s.a)) == nil {
					t.Error("the fenced node answered a read")
				}
			})
		})
	}
}

func TestAnIdleNodesReadsDoNotWaitOnAnyStore(t *testing.T) {
	for _, delay := range []time.Duration{0, 80 * time.Millisecond, 280 * time.Millisecond, 580 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			play(t, func(s *script) {
				s.writeMany(s.a, 1)
				s.steer()(passage{delay: delay})
				s.Run(30 * time.Second)
				for range 200 {
					began := s.Now()
					if s.must(s.wait(s.read(s.a))); s.Now()-began > 10*time.Millisecond {
						t.Fatalf("a read took %s under a lease of %s", s.Now()-began, s.recordedLease())
					}
					s.Run(37 * time.Millisecond)
				}
			})
		})
	}
}

func TestANodeWithoutAReadLeaseSaysThatItMayBeFenced(t *testing.T) {
	play(t, func(s *script) {
		steer := s.steer()
		if s.report(s.a).Storage.MayBeFenced {
			t.Error("it says so while it saves")
		}
		s.a.Pause(10 * time.Second)
		steer(passage{delay: 100 * time.Millisecond})
		if r := s.report(s.a).Storage; !r.MayBeFenced {
			t.Errorf("as it wakes, it reports %+v", r)
		}
		s.Run(time.Second)
		if s.report(s.a).Storage.MayBeFenced {
			t.Error("it still says so once it has saved")
		}
	})
}

func TestAFencerCountsTheReadLeaseFromWhenTheRelayGotTheLastBatch(t *testing.T) {
	playOnLanes(t, oneRelay, func(s *script) {
		s.writeMany(s.a, 3)
		s.a.Pause(time.Hour)
		s.Run(nodelog.ShortestLease)
		began := s.Now()
		if s.must(s.wait(s.recover(s.a, s.b))); s.Now()-began > nodelog.ShortestLease/2 {
			t.Errorf("the recovery took %s", s.Now()-began)
		}
		s.expect(s.b, 3)
	})
}

func TestARelaysQuietTimeSaysNothingOfBatchesThatWentElsewhere(t *testing.T) {
	playOnLanes(t, oneRelay, func(s *script) {
		steer := s.steer()
		s.writeMany(s.a, 3)
		s.while(s.a.Process, "save", "", lost)
		s.while(s.a.Process, "GET", "nodes/a", lost) // A node that reads its record stops, which would hide its lease.
		s.Run(2 * time.Second)
		s.writeMany(s.a, 1)
		steer(passage{cut: true})
		s.must(s.wait(s.recover(s.a, s.b)))
		s.writeMany(s.b, 1)
		if s.wait(s.read(s.a)) == nil {
			t.Error("the fenced node answered a read")
		}
	})
}
