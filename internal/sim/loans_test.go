package sim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/engine/owner"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/remote"
	"sluice.dev/sluice/internal/sim/world"
	"sluice.dev/sluice/internal/testkit"
)

// lentWrites is how many writes playLent makes. All but the last few are in tail objects of node a.
const lentWrites = 50

func playLent(t *testing.T, scene func(*script)) {
	t.Helper()
	playWilled(t, func(s *script) {
		s.writeMany(s.a, lentWrites-2)
		s.Run(time.Second)
		if s.writeMany(s.a, 2); len(s.keys("tails/a/")) == 0 {
			t.Fatal("there is nothing to lend")
		}
		scene(s)
	})
}

func (s *script) recordOf(n *node) nodelog.State {
	return testkit.Must(record.Read[nodelog.State](context.Background(), s.truth(), nodelog.StateKey(n.Name))).Value
}

// expectLoans checks from whom a node has borrowed.
func (s *script) expectLoans(n *node, authors ...string) {
	s.t.Helper()
	var found []string
	for _, loan := range s.recordOf(n).Borrowed {
		found = append(found, loan.Author)
	}
	if !slices.Equal(found, authors) {
		s.t.Fatalf("%s has borrowed from %v, want %v", n.Name, found, authors)
	}
}

func (s *script) borrowedKeys(n *node) (keys []string) {
	for _, loan := range s.recordOf(n).Borrowed {
		for number := loan.From; number < loan.To; number++ {
			keys = append(keys, nodelog.TailKey(loan.Author, number))
		}
	}
	return keys
}

func (s *script) expectNo(prefix string) {
	s.t.Helper()
	if left := s.keys(prefix); len(left) > 0 {
		s.t.Fatalf("the store still has %v", left)
	}
}

func (s *script) flush(n *node) {
	s.t.Helper()
	s.must(s.wait(background(func() error { return n.engine.Flush(n.Context()) })))
}

// tailBytesOf adds up the tail objects that a node has saved, and that are still there.
func (s *script) tailBytesOf(n *node) (bytes int64) {
	for _, info := range testkit.Must(s.objects.List(context.Background(), "tails/"+n.Name+"/", "")) {
		bytes += info.Size
	}
	return bytes
}

func TestWillsInARowSaveOnlyTheLastMomentsWrites(t *testing.T) {
	for _, cells := range []int{10, 100} {
		playLent(t, func(s *script) {
			for i := range cells {
				s.say(s.a, fmt.Sprint("long ", i), strings.Repeat("n", 8000))
			}
			s.writeMany(s.a, 30)
			holder, most := s.a, int64(0)
			for range 10 {
				giver := holder
				holder = s.chain(giver, 1)
				s.retire(giver)
				most = max(most, s.tailBytesOf(holder))
			}
			if t.Logf("with a tail of %d bytes, an heir saved at most %d", 8000*cells, most); most > 4000 {
				t.Error("that is more than the last moment's writes")
			}
			s.failOver(holder, lentWrites+40)
			s.Run(time.Second)
			s.expectNo("tails/")
		})
	}
}

func TestALoanOutlivesEitherSide(t *testing.T) {
	late := func(by time.Duration) func(*world.Fate) { return func(f *world.Fate) { f.There = by } }
	for name, scene := range map[string]func(*script){
		"the giver retires": func(s *script) {
			s.will(s.a, s.b)
			s.retire(s.a)
			s.expectLoans(s.b, "a")
			s.failOver(s.b, lentWrites)
		},
		"the giver trims and dies": func(s *script) {
			s.will(s.a, s.b)
			s.flush(s.a)
			s.a.Kill()
			s.must(s.wait(s.recover(s.a, s.c)))
			s.Run(10 * time.Minute)
			s.failOver(s.b, lentWrites)
		},
		"the giver is told to end its loans while its heir is asked": func(s *script) {
			s.will(s.a, s.b)
			s.retire(s.a)
			s.once(s.b, "carry", "", late(time.Second))
			s.bequeath(s.b, s.c)
			s.Run(100 * time.Millisecond)
			s.orderLoansEnded(s.b)
			s.Run(3 * time.Second)
			s.expectLease(s.c, 2)
			s.failOver(s.c, lentWrites)
		},
		"the heir drops the loan, and both die before the will": func(s *script) {
			s.lose(s.a, "PUT", "nodes/a")
			s.will(s.a, s.b)
			s.expectLoans(s.b, "a")
			s.flush(s.b)
			s.a.Kill()
			s.b.Kill()
			for _, lost := range []*node{s.b, s.a, s.b} {
				s.must(s.wait(s.recover(lost, s.c)))
				s.Run(time.Second)
			}
			s.expect(s.c, lentWrites)
		},
		"the giver packs after all, and deletes what it offered": func(s *script) {
			s.once(s.a, "carry", "", func(f *world.Fate) { f.LostReply = true })
			s.will(s.a, s.b)
			s.RunUntil(5*time.Second, func() bool { return len(s.keys("packs/")) > 0 })
			s.retire(s.a)
			s.expectLoans(s.b, "a")
			s.expectNo("tails/a/")
			s.failOver(s.b, lentWrites)
		},
		"the loan is offered again once it has been deleted": func(s *script) {
			s.lose(s.a, "adopt", "")
			s.will(s.a, s.b)
			offered := s.recordOf(s.b).Borrowed
			s.offerAgain(s.b, nil) // Any carrying begins afresh.
			s.retire(s.a)
			s.expectNo("tails/a/")
			s.offerAgain(s.b, offered)
			s.failOver(s.b, lentWrites)
		},
		"the heir lends it on": func(s *script) {
			s.will(s.a, s.b)
			s.writeMany(s.b, 30)
			s.will(s.b, s.c)
			s.retire(s.b)
			s.retire(s.a)
			s.expectLoans(s.c, "a", "b")
			s.Run(10 * time.Minute)
			s.failOver(s.c, lentWrites+30)
		},
		"the heir splits the range, and lends it on": func(s *script) {
			s.will(s.a, s.b)
			s.split(s.b, 0)
			s.bequeath(s.b, s.c, keyspace.Level(1)...)
			s.Run(time.Second)
			s.expectLoans(s.c, "a", "b")
			s.failOver(s.c, lentWrites)
		},
		"the heir hands over with packs": func(s *script) {
			s.will(s.a, s.b)
			s.retire(s.a)
			s.must(s.wait(s.handoff(s.b, s.c)))
			s.retire(s.b)
			s.expectNo("tails/")
			s.failOver(s.c, lentWrites)
		},
		"the last to name it dies before deleting it": func(s *script) {
			s.will(s.a, s.b)
			s.retire(s.a)
			s.lose(s.b, "DELETE", "")
			background(func() error { return s.b.engine.Flush(s.b.Context()) })
			s.Run(time.Second)
			s.failOver(s.b, lentWrites)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playLent(t, func(s *script) {
				scene(s)
				s.RunUntil(10*time.Minute, func() bool { return len(s.keys("tails/a/")) == 0 })
				s.expectNo("tails/a/")
			})
		})
	}
}

// offerAgain repeats a giver's call to an heir that has yet to hear of the will.
func (s *script) offerAgain(heir *node, loans []nodelog.Loan) {
	s.t.Helper()
	stored := testkit.Must(lease.ReadStored(context.Background(), s.truth(), keyspace.Root)).Value
	burden := owner.Burden{Tail: owner.Tail{Range: stored.Range, Epoch: stored.Epoch, LogFrom: stored.LogFrom}, Lent: 1}
	estate := owner.Estate{Burdens: []owner.Burden{burden}, Loans: loans, ExactIn: time.Hour}
	s.must(s.wait(background(func() error { return heir.engine.Carry(heir.Context(), estate) })))
}

// A giver's objects also have commits that are in packs by now, and those of tenures that have ended.
func TestALoanGivesNoCommitThatIsInAPack(t *testing.T) {
	halves := keyspace.Level(1)
	ofX := keyspace.At(keyspace.HashOf("x"), 1)
	// An erasure packs its range first.
	packX := func(s *script, n *node) {
		s.say(n, cellIn(ofX), "passing")
		s.say(n, cellIn(ofX), "")
		s.must(s.wait(background(func() error { return n.engine.Erase(n.Context(), cellIn(ofX)) })))
	}
	for name, scene := range map[string]func(*script) *node{
		"the giver has packed one range": func(s *script) *node {
			packX(s, s.a)
			s.bequeath(s.a, s.c, halves...)
			return s.c
		},
		"one range has left the giver, and come back": func(s *script) *node {
			for _, move := range [][2]*node{{s.a, s.b}, {s.b, s.a}} {
				s.must(s.wait(s.order(move[0], func(n remote.Node, o control.Order) error {
					return n.Handoff(s.client.Context(), control.HandoffOrder{Order: o, Moves: []control.Move{{To: move[1].Node, Ranges: []keyspace.Range{ofX}}}})
				})))
				s.Run(time.Second)
			}
			s.bequeath(s.a, s.c, halves...)
			return s.c
		},
		"the first heir has packed one range": func(s *script) *node {
			s.bequeath(s.a, s.b, halves...)
			s.Run(time.Second)
			packX(s, s.b)
			s.bequeath(s.b, s.c, halves...)
			return s.c
		},
	} {
		t.Run(name, func(t *testing.T) {
			playWilled(t, func(s *script) {
				s.split(s.a, 0)
				s.say(s.a, cellIn(ofX^1), "stays in a tail")
				// The commit that makes a cell may be applied again without harm.
				s.writeMany(s.a, 1)
				packX(s, s.a)
				s.writeMany(s.a, lentWrites-1)
				s.Run(time.Second)
				holder := scene(s)
				if s.Run(time.Second); len(s.recordOf(holder).Borrowed) == 0 || len(s.keys("packs/")) == 0 {
					t.Fatalf("the record is %+v, beside %v", s.recordOf(holder), s.keys("packs/"))
				}
				s.failOver(holder, lentWrites)
			})
		})
	}
}

// cellIn returns the name of some cell of a range.
func cellIn(span keyspace.Range) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("cell ", i); span.Contains(keyspace.HashOf(name)) {
			return name
		}
	}
}

func TestALostLoanIsDamageUntilItIsPutBack(t *testing.T) {
	playLent(t, func(s *script) {
		s.will(s.a, s.b)
		s.retire(s.a)
		s.b.Kill()
		s.oracle.damageIsExpected = true
		key := s.keys("tails/a/")[0]
		lost := testkit.Must(s.objects.Get(context.Background(), key)).Data
		s.must(s.objects.Delete(context.Background(), key))
		for _, attempt := range []pending{s.rewriteFor(s.b), s.recover(s.b, s.c)} {
			if err := s.wait(attempt); !errors.Is(err, record.ErrDamaged) || !strings.Contains(err.Error(), key) {
				t.Fatalf("without %s: %v", key, err)
			}
		}
		s.Run(10 * time.Minute)
		s.put(key, lost)
		s.failOver(s.b, lentWrites)
	})
}

func (s *script) orderLoansEnded(borrower *node) {
	s.t.Helper()
	s.must(s.wait(s.order(borrower, func(n remote.Node, o control.Order) error {
		_, err := n.Report(s.client.Context(), control.ReportOrder{Order: o, RewriteLeases: true})
		return err
	})))
}

func (s *script) rewriteFor(lost *node) pending {
	return background(func() error {
		return nodelog.RewriteLeases(s.client.Context(), s.storeFor(s.client), lost.Name, whole)
	})
}

func TestLoansEndForProcessesThatKnowNone(t *testing.T) {
	expectFormat := func(s *script, n *node, want int) {
		s.t.Helper()
		var stored struct{ Format int }
		if s.must(json.Unmarshal(testkit.Must(s.truth().Get(context.Background(), nodelog.StateKey(n.Name))).Data, &stored)); stored.Format != want {
			s.t.Fatalf("the record of %s has format %d, want %d", n.Name, stored.Format, want)
		}
	}
	for name, end := range map[string]func(*script){
		"by the borrower": func(s *script) {
			s.orderLoansEnded(s.b)
			s.Run(time.Second)
		},
		"for a lost borrower": func(s *script) { s.must(s.wait(s.rewriteFor(s.b))) },
		"for a lost borrower whose upload lands late": func(s *script) {
			next := nodelog.TailKey("b", s.recordOf(s.b).Tails.To)
			s.must(s.wait(s.rewriteFor(s.b)))
			s.must(s.objects.Delete(context.Background(), next))
			s.put(next, nodelog.EncodeTail(s.recordOf(s.b).Tails.From-1, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			playLent(t, func(s *script) {
				s.will(s.a, s.b)
				s.retire(s.a)
				expectFormat(s, s.b, record.WillFormat)
				end(s)
				expectFormat(s, s.b, record.SharedFormat)
				s.expectNo("tails/a/")
				s.failOver(s.b, lentWrites)
			})
		})
	}
	t.Run("for a lost borrower whose giver has packed", func(t *testing.T) {
		playLent(t, func(s *script) {
			s.once(s.a, "carry", "", func(f *world.Fate) { f.LostReply = true })
			s.will(s.a, s.b)
			s.retire(s.a)
			s.expectLoans(s.b, "a")
			s.must(s.wait(s.rewriteFor(s.b)))
			expectFormat(s, s.b, record.SharedFormat)
			s.failOver(s.b, lentWrites)
		})
	})
}

func TestAnErasureReachesWhatIsLent(t *testing.T) {
	for name, scene := range map[string]func(*script){
		"after the will": func(s *script) {
			s.will(s.a, s.b)
			s.retire(s.a)
			s.expectLoans(s.b, "a")
			s.say(s.b, "victim", "")
			s.erase(s.b, "victim")
		},
		"when the heir is flushed before the will, and the giver after it": func(s *script) {
			s.say(s.a, "victim", "")
			s.must(s.wait(background(func() error { return s.a.engine.Erase(s.a.Context(), "victim") })))
			s.flush(s.b)
			s.writeMany(s.a, 1)
			s.will(s.a, s.b)
			s.expectLoans(s.b)
			s.flush(s.a)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playLent(t, func(s *script) {
				s.say(s.a, "victim", "private")
				s.writeMany(s.a, 30)
				if scene(s); len(s.mentions("private")) > 0 {
					t.Errorf("the cell is in %v", s.mentions("private"))
				}
			})
		})
	}
}

func TestRolloutsDoNotKeepALentObjectForOverAnHour(t *testing.T) {
	playLent(t, func(s *script) {
		s.Run(50 * time.Minute)
		s.will(s.a, s.b)
		s.retire(s.a)
		s.expectLoans(s.b, "a")
		s.Run(10*time.Minute - 2*time.Second)
		s.expectNo("tails/a/")
	})
}
