package sim

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"
)

func TestCopiesAreWrittenOutAfterAFloodAndNotDuringIt(t *testing.T) {
	play(t, func(s *script) {
		const writes, size = 10, 1200 << 10 // Each forces a checkpoint, which packs the one before it.
		s.tuning.DiskBytes = 1 << 30
		k := s.keeper(1 << 20)
		for i := range writes + 1 {
			value := make([]byte, size)
			rand.Read(value)
			s.say(k, fmt.Sprint("big", i), string(value))
		}
		disk := s.disk(k.Host)
		if packs := len(s.leases(0)[0].Packs); packs != writes || disk.Flushed() != 0 {
			t.Errorf("a flood left %d packs, and had %d bytes written out", packs, disk.Flushed())
		}
		s.Run(10 * time.Second)
		if packs := len(s.leases(0)[0].Packs); packs != 1 || disk.Flushed() < writes*size {
			t.Errorf("after it there are %d packs, and %d bytes have been written out", packs, disk.Flushed())
		}
	})
}

// Tails trickle at 5,000 bytes a second here, and a flood would replace them long before they had arrived.
func TestAnHeirWaitsForNoHeadStartInAFlood(t *testing.T) {
	play(t, func(s *script) {
		s.tuning.DiskBytes = 1 << 30
		k := s.keeper(1 << 20)
		heir := s.startNode("heir", k.Host, 1)
		for i := range 3 {
			value := make([]byte, 1200<<10)
			rand.Read(value)
			s.say(k, fmt.Sprint("big", i), string(value))
		}
		s.must(s.wait(s.prepare(k, heir)))
		if sent := s.count(k, "bequeath", ""); sent > 0 {
			t.Errorf("the heir waited for %d messages of tails", sent)
		}
		s.must(s.wait(s.handoff(k, heir)))
	})
}

func TestANodeSaysThatItHasFallenBehind(t *testing.T) {
	play(t, func(s *script) {
		n, unsaved := s.fallenBehind()
		during := s.report(n).Storage.FallenBehind
		if s.must(s.wait(unsaved)); !during || s.report(n).Storage.FallenBehind {
			t.Errorf("it said %t while it was behind, or still says so", during)
		}
	})
}
