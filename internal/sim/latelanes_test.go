package sim

import (
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/relay"
	"sluice.dev/sluice/internal/sim/world"
)

// The limits in this file are on simulated time.

func TestNoBatchLeavesWhileACheckIsUnderWay(t *testing.T) {
	playTuned(t, func(s *simulation) { s.unguarded, s.tuning.CheckpointSlots = true, 1000 }, func(s *script) {
		s.writeMany(s.a, 3)
		prompt := s.while(s.a.Process, "GET", "", func(f *world.Fate) { f.There += time.Second })
		puts := s.count(s.a, "PUT", "log/")
		var writes []pending
		for range 20 {
			writes = append(writes, s.write(s.a))
			s.Run(40 * time.Millisecond)
		}
		if puts = s.count(s.a, "PUT", "log/") - puts; puts != 1 {
			t.Errorf("%d batches left", puts)
		}
		prompt()
		for _, write := range writes {
			s.must(s.wait(write))
		}
		s.expect(s.a, 23)
	})
}

func TestALaneGoesOnPastASlotThatHangs(t *testing.T) {
	playTuned(t, func(s *simulation) {
		s.tuning.CheckpointSlots, s.tuning.LaneTrim = 1000, time.Minute
		tuning := relay.DefaultTuning()
		tuning.Window = 32
		s.withRelays(tuning, "r0")
	}, func(s *script) {
		s.choose(s.a, oneRelay...)
		s.Run(time.Second)
		s.writeMany(s.a, 10)
		var hung string
		s.rules = append(s.rules, func(m world.Message, f *world.Fate) {
			if hung == "" && m.Verb == "PUT" && strings.Contains(m.Subject, "lanes/") {
				hung = m.Subject
			}
			f.Lost = f.Lost || m.Subject == hung && hung != ""
		})
		own := s.count(s.a, "PUT", "log/")
		for end := s.Now() + 1500*time.Millisecond; s.Now() < end; {
			if took := s.timedWrite(s.a); took > 400*time.Millisecond {
				t.Errorf("a write took %v", took)
			}
		}
		if own = s.count(s.a, "PUT", "log/") - own; own > 2 {
			t.Errorf("the node has used %d of its own slots", own)
		}
	})
}

func TestNodesLeaveRelaysThatHaveBothLostTheStore(t *testing.T) {
	playOnLanes(t, twoRelays, func(s *script) {
		s.writeMany(s.a, 10)
		for _, host := range twoRelays {
			s.Cut(host, "store", time.Minute)
		}
		took := s.timedWrite(s.a)
		if t.Log("the first write took", took); took > 2*time.Second {
			t.Error("that is too long")
		}
		for range 50 {
			if took := s.timedWrite(s.a); took > 80*time.Millisecond {
				t.Fatalf("at %v a write took %v", s.Now(), took)
			}
			s.Run(100 * time.Millisecond)
		}
	})
}
