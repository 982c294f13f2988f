package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// rewrite gives a cell new random bytes.
func (s *script) rewrite(n *node, cell string, round, size int) error {
	_, p := randomFile(byte(round), size)
	return s.wait(s.commitLater(n, cell, p))
}

func smallTails(s *simulation) { s.tuning.CheckpointBytes, s.tuning.TailBytes = 64<<10, 256<<10 }

func TestWritesGoOnWhileTheStoreDeletesNothing(t *testing.T) {
	playTuned(t, smallTails, func(s *script) {
		s.lose(s.a, "DELETE", "")
		for round := range 100 {
			s.must(s.rewrite(s.a, "large", round, 8<<10))
			s.Run(500 * time.Millisecond)
		}
	})
}

func TestARangeWhoseCompactionHangsStopsOnlyItsOwnWrites(t *testing.T) {
	playTuned(t, smallTails, func(s *script) {
		s.split(s.a, 0)
		s.Run(10 * time.Second)
		stuck, other := keyspace.At(keyspace.HashOf("large"), 1), "other"
		for i := 0; stuck.Contains(keyspace.HashOf(other)); i++ {
			other = fmt.Sprint("other", i)
		}
		s.lose(s.a, "PUT", "history/"+stuck.String())
		for round := 0; !errors.Is(s.rewrite(s.a, "large", round, 8<<10), engine.ErrOverloaded); round++ {
			if s.Run(500 * time.Millisecond); round == 200 {
				t.Fatal("the range's tail has no limit")
			}
		}
		for round := range 20 {
			s.must(s.rewrite(s.a, other, round, 100))
			s.Run(100 * time.Millisecond)
		}
	})
}

func TestATakerKeepsItsCopiesWithinItsDisk(t *testing.T) {
	const cells, size = 16, 100_000
	playTuned(t, func(s *simulation) { s.tuning.DiskBytes = 5 * size }, func(s *script) {
		for depth := range 3 {
			s.split(s.a, depth)
		}
		for i := range cells {
			s.must(s.rewrite(s.a, fmt.Sprint("cell", i), i, size))
		}
		s.Run(time.Minute)
		s.a.Kill()
		recovered := s.recover(s.a, s.b)
		for range 500 {
			if s.Run(5 * time.Millisecond); s.disk("h2").Bytes() > s.tuning.DiskBytes {
				t.Fatalf("the copies have %d bytes", s.disk("h2").Bytes())
			}
		}
		s.must(s.wait(recovered))
	})
}
