package sim

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine/owner"
	"sluice.dev/sluice/internal/relay"
)

// The relay has as much room for the node as for each of 64.
func TestANodeThatWritesMegabytesASecondStaysInItsLane(t *testing.T) {
	playTuned(t, func(s *simulation) {
		crowded := relay.DefaultTuning()
		crowded.HeldBytes /= 64
		s.tuning = owner.DefaultTuning(2<<30, 1<<30)
		s.withRelays(crowded, "r0", "r1")
	}, func(s *script) {
		s.choose(s.a, oneRelay...)
		s.Run(time.Second)
		before := s.count(s.a, "PUT", "log/")
		var want []byte
		for i := range 200 {
			file, p := randomFile(byte(i), 120<<10)
			commit := s.commitLater(s.a, "heavy", p)
			s.Run(100 * time.Millisecond)
			s.must(s.wait(commit))
			want = file
		}
		own, packs := s.count(s.a, "PUT", "log/")-before, s.count(s.a, "PUT", "packs/")
		if own > 0 || packs == 0 || packs > 3 {
			t.Errorf("in 20 s the node wrote %d slots of its own, and %d packs", own, packs)
		}
		s.expectRecovered("heavy", want)
	})
}
