package sim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/remote"
	"sluice.dev/sluice/internal/sim/world"
	"sluice.dev/sluice/internal/testkit"
)

// playWilled keeps tails out of packs, and logs from being trimmed unless they are written to often.
func playWilled(t *testing.T, scene func(*script)) {
	t.Helper()
	playTuned(t, func(s *simulation) {
		s.tuning.PackBytes, s.tuning.KeptBytes, s.tuning.PackAge, s.tuning.SendRate = 1<<20, 1<<20, time.Hour, 1<<20
		s.tuning.CheckpointSlots, s.tuning.SweepGrace = 20, 15*time.Second
	}, scene)
}

// bequeath returns once the heir serves the ranges, which is before any will is made.
func (s *script) bequeath(from, to *node, ranges ...keyspace.Range) {
	s.t.Helper()
	if len(ranges) == 0 {
		ranges = whole
	}
	s.must(s.wait(s.order(from, func(n remote.Node, o control.Order) error {
		return n.Handoff(s.client.Context(), control.HandoffOrder{Order: o, Moves: []control.Move{{To: to.Node, Ranges: ranges}}, MayWill: true})
	})))
}

func (s *script) will(from, to *node) {
	s.t.Helper()
	s.bequeath(from, to)
	s.Run(time.Second)
}

// expectLease checks whom the lease resolves to, and through how many wills.
func (s *script) expectLease(holder *node, wills int) {
	s.t.Helper()
	found, err := lease.Read(context.Background(), s.truth(), keyspace.Root)
	if s.must(err); found.Value.Holder != holder.Node || found.Value.Wills != wills || found.Value.Floor != holder.Release {
		s.t.Fatalf("the lease is %+v, want it to name %s through %d wills", found.Value, holder.Name, wills)
	}
}

// failOver kills a node, and has a new one take the range from the store alone.
func (s *script) failOver(lost *node, writes int) {
	s.t.Helper()
	lost.Kill()
	taker := s.startNode("taker", "h9", lost.Release)
	s.Run(time.Second)
	s.must(s.wait(s.recover(lost, taker)))
	s.expect(taker, writes)
}

func (s *script) retire(n *node) {
	s.t.Helper()
	s.must(s.wait(s.order(n, func(n remote.Node, o control.Order) error { return n.Retire(s.client.Context(), o) })))
	if !s.RunUntil(5*time.Second, n.Dead) {
		s.t.Fatalf("%s has not left", n.Name)
	}
}

func TestAWillWritesNoPackAndSwapsNoLease(t *testing.T) {
	playWilled(t, func(s *script) {
		// The range is packed once, so that its position is far into the giver's log.
		s.writeMany(s.a, 30)
		s.erase(s.a, "x")
		s.writeMany(s.a, 3)
		heir := s.startNode("heir", "h4", 2)
		s.Run(30 * time.Second)
		packs, swaps := s.count(nil, "PUT", "packs/"), s.count(nil, "PUT", "leases/")
		s.will(s.a, heir)
		s.writeMany(heir, 1)
		s.retire(s.a)
		s.Run(20 * time.Second)
		if packs, swaps = s.count(nil, "PUT", "packs/")-packs, s.count(nil, "PUT", "leases/")-swaps; packs+swaps > 0 {
			t.Errorf("%d packs were written, and %d leases swapped", packs, swaps)
		}
		s.expectLease(heir, 1)
		if left := append(s.keys("log/a/"), s.keys("tails/a/")...); !slices.Equal(left, s.borrowedKeys(heir)) {
			t.Errorf("the giver has left %v, and the heir has borrowed %v", left, s.borrowedKeys(heir))
		}
		var stored struct{ Format int }
		s.must(json.Unmarshal(testkit.Must(s.truth().Get(context.Background(), nodelog.StateKey("a"))).Data, &stored))
		if stored.Format != record.WillFormat {
			t.Errorf("a record with a will has format %d, which a build of protocol 6 would rewrite", stored.Format)
		}
		s.failOver(heir, 34)
	})
}

func TestAWillOutlivesEitherSide(t *testing.T) {
	late := func(by time.Duration) func(*world.Fate) { return func(f *world.Fate) { f.There = by } }
	for name, scene := range map[string]func(*script){
		"the heir cannot save the tail": func(s *script) {
			s.lose(s.b, "PUT", "tails/")
			s.bequeath(s.a, s.b)
			s.Run(5 * time.Second)
			s.expectLease(s.b, 0)
			s.failOver(s.b, 3)
		},
		"the heir's word is lost": func(s *script) {
			s.once(s.a, "carry", "", func(f *world.Fate) { f.LostReply = true })
			s.bequeath(s.a, s.b)
			s.Run(5 * time.Second)
			s.expectLease(s.b, 0)
			s.failOver(s.b, 3)
		},
		"the giver dies before its will": func(s *script) {
			s.lose(s.a, "PUT", "nodes/a")
			s.will(s.a, s.b)
			s.a.Kill()
			s.Run(5 * time.Second)
			s.expectLease(s.b, 0)
			s.failOver(s.b, 3)
		},
		"both die before the will": func(s *script) {
			s.lose(s.a, "PUT", "nodes/a")
			s.will(s.a, s.b)
			s.writeMany(s.b, 1)
			s.a.Kill()
			s.b.Kill()
			for _, lost := range []*node{s.b, s.a, s.b} {
				s.must(s.wait(s.recover(lost, s.c)))
				s.Run(time.Second)
			}
			s.expect(s.c, 4)
		},
		"both die before the will, and the leader completes the mark": func(s *script) {
			s.lose(s.a, "PUT", "nodes/a")
			s.will(s.a, s.b)
			s.writeMany(s.b, 1)
			s.a.Kill()
			s.b.Kill()
			s.must(s.wait(background(func() error {
				return nodelog.FenceAndDiscard(s.client.Context(), s.storeFor(s.client), "a", nodelog.Evidence{}, s.wall())
			})))
			s.expectLease(s.b, 0)
			s.expectNo("tails/a/")
			s.must(s.wait(s.rewriteFor(s.b)))
			s.failOver(s.b, 4)
		},
		"the giver dies before it tells of its will": func(s *script) {
			s.lose(s.a, "adopt", "")
			s.will(s.a, s.b)
			s.a.Kill()
			s.Run(5 * time.Second)
			s.expectLease(s.b, 1)
			s.will(s.b, s.c)
			s.failOver(s.c, 3)
		},
		"the heir trims its log, and dies before the will": func(s *script) {
			s.once(s.a, "PUT", "nodes/a", late(4*time.Second))
			s.bequeath(s.a, s.b)
			s.Run(200 * time.Millisecond)
			s.writeMany(s.b, 35)
			s.b.Kill()
			s.Run(5 * time.Second)
			s.expectLease(s.b, 1)
			s.failOver(s.b, 38)
		},
		"the heir is fenced and swept before the will": func(s *script) {
			s.once(s.a, "PUT", "nodes/a", late(4*time.Second))
			s.will(s.a, s.b)
			s.b.Kill()
			s.must(s.wait(s.order(s.c, func(n remote.Node, o control.Order) error {
				return n.Recover(s.client.Context(), control.RecoverOrder{Order: o, Lost: "b", Exited: true})
			})))
			s.Run(5 * time.Second)
			s.expectLease(s.b, 1)
			s.failOver(s.b, 3)
		},
		"the will comes after the giver was fenced": func(s *script) {
			s.once(s.a, "PUT", "nodes/a", late(500*time.Millisecond))
			s.once(s.c, "PUT", "leases/", late(3*time.Second))
			s.bequeath(s.a, s.b)
			s.lose(s.a, "PUT", "log/") // Or the giver would find its seal first.
			s.Run(200 * time.Millisecond)
			s.must(s.wait(s.recover(s.a, s.c)))
			s.Run(5 * time.Second)
			s.expectLease(s.b, 0)
			s.erase(s.b, "x")
			s.failOver(s.b, 3)
		},
		"a fencer has read the lease before the will": func(s *script) {
			s.once(s.c, "PUT", "nodes/a", late(3*time.Second))
			recovery := s.recover(s.a, s.c)
			s.Run(200 * time.Millisecond)
			s.will(s.a, s.b)
			s.retire(s.a)
			s.must(s.wait(recovery))
			s.expectLease(s.b, 1)
			s.expect(s.b, 3)
		},
		"the heir hears of the will while its own swap is on its way": func(s *script) {
			s.lose(s.b, "settled", "")
			s.once(s.a, "PUT", "nodes/a", late(3*time.Second))
			s.once(s.b, "PUT", "leases/", late(3*time.Second))
			s.bequeath(s.a, s.b)
			s.Run(10 * time.Second)
			s.expectLease(s.b, 0)
			s.erase(s.b, "x")
			s.failOver(s.b, 3)
		},
		"the heir is asked for the range before the will": func(s *script) {
			s.once(s.a, "PUT", "nodes/a", late(time.Second))
			s.bequeath(s.a, s.b)
			s.writeMany(s.b, 1)
			s.must(s.wait(s.prepare(s.b, s.c)))
			s.will(s.b, s.c)
			s.expectLease(s.c, 2)
			s.expect(s.c, 4)
			s.failOver(s.c, 4)
		},
		"the range comes back to its giver, and leaves again": func(s *script) {
			s.will(s.a, s.b)
			s.will(s.b, s.a)
			s.expectLease(s.a, 0)
			s.writeMany(s.a, 1)
			s.will(s.a, s.c)
			s.expectLease(s.c, 0)
			s.failOver(s.c, 4)
		},
		"the heir splits the range": func(s *script) {
			s.will(s.a, s.b)
			s.split(s.b, 0)
			s.failOver(s.b, 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playWilled(t, func(s *script) {
				// The heir has trimmed its log before.
				s.must(s.wait(background(func() error { return s.b.engine.Flush(s.b.Context()) })))
				s.writeMany(s.a, 3)
				s.Run(3 * time.Second)
				scene(s)
			})
		})
		t.Run(name+", with a loan", func(t *testing.T) {
			playWilled(t, func(s *script) {
				s.writeMany(s.a, 2)
				s.Run(3 * time.Second)
				s.flush(s.a)
				s.writeMany(s.a, 1)
				scene(s)
			})
		})
	}
}

func TestOnlyANodeThatGivesAllItsRangesMakesAWill(t *testing.T) {
	playWilled(t, func(s *script) {
		s.split(s.a, 0)
		for i, half := range keyspace.Level(1) {
			s.bequeath(s.a, s.b, half)
			s.Run(time.Second)
			if found := testkit.Must(lease.Read(context.Background(), s.truth(), half)).Value; found.Holder != s.b.Node || found.Wills != i {
				t.Errorf("the lease of half %d is %+v", i, found)
			}
		}
	})
}

// chain wills the range to so many new nodes in turn, each of which takes a write.
func (s *script) chain(holder *node, wills int) *node {
	for range wills {
		heir := s.startNode(fmt.Sprint("n", s.lastID), "h2", 1)
		s.Run(100 * time.Millisecond)
		s.bequeath(holder, heir)
		s.Run(200 * time.Millisecond)
		s.writeMany(heir, 1)
		holder = heir
	}
	return holder
}

func TestALeaseLagsFewWills(t *testing.T) {
	t.Run("at rest", func(t *testing.T) {
		playWilled(t, func(s *script) {
			holder := s.chain(s.a, 2)
			s.Run(time.Minute)
			s.expectLease(holder, 2)
			holder = s.chain(holder, 1)
			s.Run(time.Minute)
			s.expectLease(holder, 0)
			s.failOver(holder, 3)
		})
	})
	t.Run("in a rush", func(t *testing.T) {
		playWilled(t, func(s *script) {
			holder := s.chain(s.a, lease.MostWills)
			s.expectLease(holder, lease.MostWills)
			holder = s.chain(holder, 1)
			s.expectLease(holder, 0)
			s.failOver(holder, lease.MostWills+1)
		})
	})
}

func TestLeasesAreRewrittenForProcessesThatKnowNoWills(t *testing.T) {
	t.Run("by their holder", func(t *testing.T) {
		playWilled(t, func(s *script) {
			holder := s.chain(s.a, 2)
			if willed := s.report(holder).Storage.Willed; willed != 1 {
				t.Errorf("%d leases are said to lag", willed)
			}
			s.must(s.wait(s.order(holder, func(n remote.Node, o control.Order) error {
				_, err := n.Report(s.client.Context(), control.ReportOrder{Order: o, RewriteLeases: true})
				return err
			})))
			s.Run(500 * time.Millisecond)
			s.expectLease(holder, 0)
			s.failOver(holder, 2)
		})
	})
	t.Run("for a lost holder", func(t *testing.T) {
		playWilled(t, func(s *script) {
			holder := s.chain(s.a, 2)
			s.must(s.wait(background(func() error {
				return nodelog.RewriteLeases(s.client.Context(), s.storeFor(s.client), holder.Name, whole)
			})))
			s.expectLease(holder, 0)
			s.failOver(holder, 2)
		})
	})
}

func TestAnErasureReachesWhatAWillHasLeft(t *testing.T) {
	for name, leave := range map[string]func(*script){
		"a carried tail": func(s *script) { s.say(s.a, "victim", "private") },
		"the giver's abandoned upload": func(s *script) {
			next := testkit.Must(lease.Read(context.Background(), s.truth(), keyspace.Root)).Revision + 1
			s.put(lease.Pack{Range: keyspace.Root, Revision: next}.Key(), []byte("private"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			playWilled(t, func(s *script) {
				s.writeMany(s.a, 1)
				leave(s)
				s.will(s.a, s.b)
				s.retire(s.a)
				if s.expectLease(s.b, 1); len(s.mentions("private")) == 0 {
					t.Fatal("there is nothing to erase")
				}
				if name == "a carried tail" {
					s.say(s.b, "victim", "")
				}
				if s.erase(s.b, "victim"); len(s.mentions("private")) > 0 {
					t.Errorf("the cell is in %v", s.mentions("private"))
				}
				s.failOver(s.b, 1)
			})
		})
	}
}

func TestALeaseThatLagsAWillIsDamagedWithoutItsEvidence(t *testing.T) {
	for name, harm := range map[string]func(s *script, older []byte){
		"the carried tail is lost": func(s *script, _ []byte) { s.must(s.truth().DeleteAll(context.Background(), "tails/b/")) },
		"the will is lost":         func(s *script, _ []byte) { s.must(s.objects.Delete(context.Background(), nodelog.StateKey("a"))) },
		"an older lease is put back": func(s *script, older []byte) {
			s.must(s.objects.Delete(context.Background(), lease.Key(keyspace.Root)))
			s.put(lease.Key(keyspace.Root), older)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playWilled(t, func(s *script) {
				older := testkit.Must(s.objects.Get(context.Background(), lease.Key(keyspace.Root))).Data
				s.writeMany(s.a, 2)
				s.erase(s.a, "x")
				s.writeMany(s.a, 2)
				s.will(s.a, s.b)
				s.retire(s.a)
				s.b.Kill()
				s.oracle.damageIsExpected = true
				harm(s, older)
				err := errors.Join(s.wait(s.recover(s.b, s.c)), s.wait(s.recover(s.a, s.c)))
				if s.Run(10 * time.Second); !errors.Is(err, record.ErrDamaged) || s.wait(s.read(s.c)) == nil || len(s.keys("log/b/")) < 2 {
					t.Errorf("the recoveries gave %v, and left %v", err, s.keys("log/b/"))
				}
			})
		})
	}
}

func TestAWillDoesNotBringARangesSweepForward(t *testing.T) {
	playWilled(t, func(s *script) {
		s.Run(6 * time.Minute)
		s.will(s.a, s.b)
		if s.Run(6 * time.Minute); s.count(s.b, "LIST", "packs/") > 0 {
			t.Error("the heir has listed packs that the giver had just swept")
		}
		if s.Run(time.Hour); s.count(s.b, "LIST", "packs/") != 1 {
			t.Errorf("the heir has listed the packs %d times in an hour", s.count(s.b, "LIST", "packs/"))
		}
	})
}
