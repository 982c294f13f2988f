package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/sim/world"
)

// fallenBehind returns the holder of the cells, which has commits that the store will take three seconds to save.
func (s *script) fallenBehind() (n *node, unsaved pending) {
	s.tuning.CheckpointBytes, s.tuning.ShortTail = 2, 1
	n = s.startNode("behind", "h1", 1)
	s.Run(time.Second)
	s.must(s.wait(s.handoff(s.a, n)))
	s.Run(5 * time.Second)
	until := s.Now() + 3*time.Second
	s.set(func() {
		s.rules = append(s.rules, func(m world.Message, f *world.Fate) {
			if matches(m, n, "PUT", "log/") {
				f.There += max(until-s.Now(), 0)
			}
		})
	})
	unsaved = s.write(n)
	s.Run(time.Second)
	return n, unsaved
}

func TestAWriteThatAHandoffWouldChaseGoesToTheHeir(t *testing.T) {
	play(t, func(s *script) {
		n, unsaved := s.fallenBehind()
		s.once(n, "expect", "", func(f *world.Fate) { f.There += 500 * time.Millisecond })
		handoff := s.handoff(n, s.b)
		s.Run(100 * time.Millisecond)
		late := s.write(n)
		s.must(errors.Join(s.wait(handoff), s.wait(unsaved)))
		if moved, ok := errors.AsType[*engine.MovedError](s.wait(late)); !ok || moved.Routes[0].Node != s.b.Node {
			t.Errorf("got %+v, want a redirect to b", moved)
		}
		s.expect(s.b, 1)
	})
}

func TestAStalledWriteGoesOnIfTheHandoffFails(t *testing.T) {
	play(t, func(s *script) {
		n, unsaved := s.fallenBehind()
		s.once(n, "expect", "", func(f *world.Fate) { f.Lost, f.Reset = true, 500*time.Millisecond })
		handoff := s.handoff(n, s.b)
		s.Run(100 * time.Millisecond)
		late := s.write(n)
		if s.wait(handoff) == nil {
			t.Error("the handoff did not fail")
		}
		s.must(errors.Join(s.wait(unsaved), s.wait(late)))
		s.expect(n, 2)
	})
}

// withRoomFor lets each node keep so many bytes of commits, and pack none of them.
func withRoomFor(bytes int64) func(*simulation) {
	return func(s *simulation) {
		s.tuning.TailBytes, s.tuning.CheckpointBytes, s.tuning.CheckpointSlots = bytes, bytes, 1000
	}
}

// delayLog makes each of a's appends take as long as delay then says.
func (s *script) delayLog(delay func() time.Duration) {
	s.set(func() {
		s.rules = append(s.rules, func(m world.Message, f *world.Fate) {
			if matches(m, s.a, "PUT", "log/") {
				f.There += delay()
			}
		})
	})
}

// writeLarge commits so many bytes to a new cell of a's, and lets a millisecond pass.
func (s *script) writeLarge(bytes int64) pending {
	s.lastID++
	cell, p := fmt.Sprint("large", s.lastID), patch.Patch{Size: bytes, Extents: []patch.Extent{{Data: make([]byte, bytes)}}}
	defer s.Run(time.Millisecond)
	return background(func() error { return s.commitTo(s.a.Context(), s.a.engine, cell, p) })
}

func TestABurstThatFitsInMemoryOutlastsAPauseOfTheStore(t *testing.T) {
	playTuned(t, withRoomFor(16<<20), func(s *script) {
		until := s.Now() + time.Second
		s.delayLog(func() time.Duration { return max(until-s.Now(), 0) })
		burst := []pending{s.writeLarge(5 << 20)}
		s.Run(600 * time.Millisecond)
		for range 10 {
			burst = append(burst, s.writeLarge(1<<20))
		}
		for _, write := range burst {
			s.must(s.wait(write))
		}
	})
}

func TestStalledWritesAreRefusedOnceMemoryIsFull(t *testing.T) {
	playTuned(t, withRoomFor(16<<20), func(s *script) {
		until := s.Now() + time.Second
		s.delayLog(func() time.Duration { return max(until-s.Now(), 0) })
		s.writeLarge(5 << 20)
		s.Run(600 * time.Millisecond)
		s.writeLarge(12 << 20)
		if err := s.wait(s.writeLarge(1 << 20)); !errors.Is(err, engine.ErrOverloaded) || s.Now() >= until {
			t.Errorf("got %v, with %s of the pause left", err, until-s.Now())
		}
	})
}

// The store keeps up with the later writes, but always has more than 4 MiB of them on their way.
func TestAStalledWriteIsNotOvertakenForEver(t *testing.T) {
	playTuned(t, withRoomFor(1<<30), func(s *script) {
		until := s.Now() + 600*time.Millisecond
		s.delayLog(func() time.Duration { return max(until-s.Now(), 150*time.Millisecond) })
		s.writeLarge(5 << 20)
		s.Run(450 * time.Millisecond)
		s.writeLarge(5 << 20)
		s.Run(100 * time.Millisecond)
		stalled := s.writeLarge(1 << 20)
		for range 12 {
			s.Run(100 * time.Millisecond)
			s.writeLarge(5 << 20)
		}
		if len(stalled) == 0 {
			t.Error("a write is still stalled, over a second after the store has caught up")
		}
		s.must(s.wait(stalled))
	})
}

// The log keeps up, but each pack takes a second. Sixteen clients write 256 KiB as fast as they are answered.
func TestAFloodOfHeavyWritesLeavesRoomForSmallOnes(t *testing.T) {
	const room = 16 << 20
	playTuned(t, func(s *simulation) {
		s.tuning.TailBytes, s.tuning.CheckpointBytes, s.tuning.CheckpointSlots, s.tuning.PartBytes = room, room/4, 1000, room
	}, func(s *script) {
		s.set(func() {
			s.rules = append(s.rules, func(m world.Message, f *world.Fate) {
				if matches(m, s.a, "PUT", "packs/") {
					f.There += time.Second
				}
			})
		})
		var floods []pending
		for client := range 16 {
			floods = append(floods, background(func() (err error) {
				p := patch.Patch{Size: 256 << 10, Extents: []patch.Extent{{Data: make([]byte, 256<<10)}}}
				for i := 0; i < 6 && err == nil; i++ {
					err = s.commitTo(s.a.Context(), s.a.engine, fmt.Sprint("heavy", client), p)
				}
				return err
			}))
		}
		var most int64
		for range 30 {
			s.writeMany(s.a, 1)
			most = max(most, s.report(s.a).Storage.StoredBytes) // The packs, which are of zeros, add little.
		}
		for _, flood := range floods {
			s.must(s.wait(flood))
		}
		if most > room/2+1<<20 {
			t.Errorf("the tails took %d bytes", most)
		}
	})
}
