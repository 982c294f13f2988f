package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/remote"
	"sluice.dev/sluice/internal/sim/world"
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
		stuck, other := s.twoRanges()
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

// twoRanges splits the range, and returns the half that has the cell "large", and a cell of the other.
func (s *script) twoRanges() (keyspace.Range, string) {
	s.split(s.a, 0)
	s.Run(10 * time.Second)
	half, other := keyspace.At(keyspace.HashOf("large"), 1), "other"
	for i := 0; half.Contains(keyspace.HashOf(other)); i++ {
		other = fmt.Sprint("other", i)
	}
	return half, other
}

func TestARangeWhoseCheckpointFailsStopsOnlyItsOwnWrites(t *testing.T) {
	const heavy = 70 << 10
	for _, objects := range []string{"packs/", "leases/"} {
		t.Run(objects, func(t *testing.T) {
			playTuned(t, func(s *simulation) { s.tuning.CheckpointBytes, s.tuning.TailBytes = 256<<10, 1<<20 }, func(s *script) {
				stuck, other := s.twoRanges()
				mend := s.while(s.a.Process, "PUT", objects+stuck.String(), lost)
				for round := 0; !errors.Is(s.rewrite(s.a, "large", round, 30<<10), engine.ErrOverloaded); round++ {
					if s.Run(500 * time.Millisecond); round == 200 {
						t.Fatal("the range's tail has no limit")
					}
				}
				for round := range 80 {
					s.must(s.rewrite(s.a, other, round, heavy))
					s.Run(500 * time.Millisecond)
				}
				if named := s.report(s.a).Storage.Stuck; len(named) != 1 || named[0] != stuck {
					t.Errorf("the report names %v, want %s", named, stuck)
				}
				mend()
				s.Run(6 * time.Minute)
				s.must(s.rewrite(s.a, "large", 0, heavy))
				if named := s.report(s.a).Storage.Stuck; len(named) > 0 {
					t.Errorf("the report still names %v", named)
				}
				s.a.Kill()
				s.must(s.wait(s.recover(s.a, s.b)))
				last, _ := randomFile(79, heavy)
				s.expectFile(s.b, other, last)
			})
		})
	}
}

// cellsOf returns the names of so many cells of a range.
func cellsOf(span keyspace.Range, count int) (cells []string) {
	for i := 0; len(cells) < count; i++ {
		if name := fmt.Sprint("cell", i); span.Contains(keyspace.HashOf(name)) {
			cells = append(cells, name)
		}
	}
	return cells
}

func TestARangeThatTheStoreFailsHoldsUpNoOtherWhoeverHasItsTurn(t *testing.T) {
	const small, heavy, large = 30 << 10, 70 << 10, 110 << 10
	tune := func(s *simulation) {
		s.tuning.CheckpointBytes, s.tuning.TailBytes, s.tuning.LoggedBytes = 256<<10, 1<<20, 100<<10
	}
	commitAll := func(s *script, cells []string, size int) {
		for i, cell := range cells {
			_, p := randomFile(byte(i), size)
			s.commitLater(s.a, cell, p)
		}
		s.Run(time.Second)
	}
	fill := func(s *script, n *node, failing ...keyspace.Range) {
		for round := range 60 {
			for _, span := range failing {
				_ = s.rewrite(n, cellsOf(span, 20)[19], round, small) // The last ones are refused.
			}
			s.Run(500 * time.Millisecond)
		}
	}
	quarters := keyspace.Level(2)
	first, second, healthy := quarters[0], quarters[1], quarters[2]
	for name, fail := range map[string]func(*script) (*node, []keyspace.Range){
		"a large commit's swap": func(s *script) (*node, []keyspace.Range) {
			s.while(s.a.Process, "PUT", lease.Key(first), lost)
			commitAll(s, cellsOf(first, 1), large)
			fill(s, s.a, first)
			return s.a, quarters[:1]
		},
		"many large commits": func(s *script) (*node, []keyspace.Range) {
			s.while(s.a.Process, "PUT", lease.PackPrefix(first), lost)
			commitAll(s, cellsOf(first, 16), large)
			return s.a, quarters[:1]
		},
		"an heir": func(s *script) (*node, []keyspace.Range) {
			s.must(s.rewrite(s.a, cellsOf(first, 1)[0], 0, 100))
			s.while(s.a.Process, "PUT", lease.PackPrefix(first), lost)
			s.while(s.b.Process, "PUT", lease.PackPrefix(first), lost)
			s.must(s.wait(s.order(s.a, func(n remote.Node, o control.Order) error {
				return n.Handoff(s.client.Context(), control.HandoffOrder{Order: o, Moves: []control.Move{{To: s.b.Node, Ranges: quarters}}})
			})))
			fill(s, s.b, first)
			return s.b, quarters[:1]
		},
		"two checkpoints": func(s *script) (*node, []keyspace.Range) {
			s.while(s.a.Process, "PUT", lease.Key(first), lost)
			s.while(s.a.Process, "PUT", lease.Key(second), lost)
			fill(s, s.a, first, second)
			return s.a, quarters[:2]
		},
		"a merge's swap": func(s *script) (*node, []keyspace.Range) {
			for round := range 2 * pack.MaxLayers {
				s.must(s.rewrite(s.a, cellsOf(first, 1)[0], round, large))
			}
			s.while(s.a.Process, "PUT", lease.Key(first), lost)
			s.Run(20 * time.Second)
			fill(s, s.a, first)
			return s.a, quarters[:1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			playTuned(t, tune, func(s *script) {
				s.split(s.a, 0)
				s.split(s.a, 1)
				s.Run(10 * time.Second)
				n, failing := fail(s)
				for round := range 40 {
					s.must(s.rewrite(n, cellsOf(healthy, 1)[0], round, []int{heavy, large}[round%2]))
					s.Run(time.Second)
				}
				if named := s.report(n).Storage.Stuck; !slices.Equal(named, failing) {
					t.Errorf("the report names %v, want %v", named, failing)
				}
				s.Run(time.Minute)
				if l, err := lease.Read(context.Background(), s.truth(), healthy); err != nil || len(l.Value.Packs) > pack.MaxLayers {
					t.Errorf("the other range is left with %d packs (%v)", len(l.Value.Packs), err)
				}
			})
		})
	}
}

func TestAHandoffThatWaitsForAFailingRangeHoldsUpNoOther(t *testing.T) {
	playTuned(t, smallLog, func(s *script) {
		s.split(s.a, 0)
		halves := keyspace.Root.Halves()
		s.while(s.a.Process, "PUT", lease.Key(halves[1]), lost)
		_, p := randomFile(0, 1000)
		s.commitLater(s.a, cellsOf(halves[1], 1)[0], p)
		s.Run(10 * time.Second)
		s.order(s.a, func(n remote.Node, o control.Order) error {
			return n.Handoff(s.client.Context(), control.HandoffOrder{Order: o, Moves: []control.Move{{To: s.b.Node, Ranges: halves[:]}}})
		})
		s.Run(time.Second)
		s.must(s.rewrite(s.a, cellsOf(halves[0], 1)[0], 0, 1000))
	})
}

// The store begins to fail one range's lease just before a handoff of that range and another, or during it.
func TestAHandoffThatMeetsAFailingRangeLetsTheOthersGoOn(t *testing.T) {
	halves := keyspace.Root.Halves()
	for name, begin := range map[string]func(*script) lease.Node{
		"a large commit has the turn": func(s *script) lease.Node {
			_, p := randomFile(0, 1000)
			s.commitLater(s.a, cellsOf(halves[1], 1)[0], p)
			s.Run(time.Second)
			return s.b.Node
		},
		"the handoff packs the tail": func(s *script) lease.Node {
			s.must(s.rewrite(s.a, cellsOf(halves[1], 1)[0], 0, 10))
			return lease.Node{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			playTuned(t, func(s *simulation) {
				smallLog(s)
				neverTrim(s)
				s.tuning.ShortTail = 1
			}, func(s *script) {
				s.split(s.a, 0)
				mend := s.while(s.a.Process, "PUT", lease.Key(halves[1]), lost)
				to := begin(s)
				handoff := s.order(s.a, func(n remote.Node, o control.Order) error {
					return n.Handoff(s.client.Context(), control.HandoffOrder{Order: o, Moves: []control.Move{{To: to, Ranges: halves[:]}}})
				})
				s.Run(10 * time.Second)
				s.must(s.rewrite(s.a, cellsOf(halves[0], 1)[0], 0, 1000))
				mend()
				s.must(s.wait(handoff))
				s.Run(time.Second)
				for _, l := range s.leases(0) {
					if l.Holder != to {
						t.Errorf("range %s is left with %q", l.Range, l.Holder.Name)
					}
				}
			})
		})
	}
}

func TestALargeCommitThatTheStoreKeepsFailingIsRefused(t *testing.T) {
	playTuned(t, smallLog, func(s *script) {
		mend := s.while(s.a.Process, "PUT", "packs/", func(f *world.Fate) { f.Lost, f.Reset = true, time.Millisecond })
		if err := s.rewrite(s.a, "large", 0, 1000); !errors.Is(err, engine.ErrOverloaded) {
			t.Errorf("got %v", err)
		}
		mend()
		s.must(s.rewrite(s.a, "large", 1, 1000))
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
