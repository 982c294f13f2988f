package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/remote"
	"sluice.dev/sluice/internal/sim/world"
)

func TestALeaseThatIsOlderThanItsLogIsDamage(t *testing.T) {
	for name, moveOn := range map[string]func(*script){
		"its holder packed and trimmed": func(s *script) {
			s.writeMany(s.a, 30)
			s.Run(time.Minute)
			s.a.Kill()
		},
		"its holder retired": func(s *script) {
			s.writeMany(s.a, 30)
			s.must(s.wait(s.handoff(s.a, s.b)))
			s.must(s.wait(s.order(s.a, func(n remote.Node, o control.Order) error { return n.Retire(s.client.Context(), o) })))
		},
		"its holder was recovered": func(s *script) {
			s.writeMany(s.a, 30)
			s.a.Kill()
			s.must(s.wait(s.recover(s.a, s.b)))
		},
		"its holder was recovered while it was idle": func(s *script) {
			s.a.Kill()
			s.must(s.wait(s.recover(s.a, s.b)))
			s.writeMany(s.b, 30)
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *script) {
				ctx, key := context.Background(), lease.Key(keyspace.Root)
				putBack := func(copied bucket.Object) {
					s.must(s.objects.Delete(ctx, key))
					_, err := s.objects.Put(ctx, key, copied.Data, bucket.Condition{})
					s.must(err)
				}
				older, err := s.objects.Get(ctx, key)
				s.must(err)
				moveOn(s)
				s.Run(5 * time.Second)
				s.b.Kill()
				s.Run(time.Second)
				newest, err := s.objects.Get(ctx, key)
				s.must(err)

				s.oracle.damageIsExpected = true
				putBack(older)
				if err := s.wait(s.recover(s.a, s.c)); !errors.Is(err, record.ErrDamaged) {
					t.Fatalf("the recovery ended with %v", err)
				}
				putBack(newest)
				s.must(s.wait(s.recover(s.a, s.c)))
				s.must(s.wait(s.recover(s.b, s.c)))
				s.expect(s.c, 30)
			})
		})
	}
}

func TestALaterEpochInALostLogShowsALeaseOfADeletedOneToBeOlder(t *testing.T) {
	playTuned(t, neverTrim, func(s *script) {
		check := func(live ...string) error {
			return nodelog.CheckDeleted(context.Background(), s.truth(), "a", []keyspace.Range{keyspace.Root}, live)
		}
		older := s.copyLease()
		release := s.lagging()
		s.writeMany(s.b, 3)
		s.must(check()) // The lease only lags a mark.
		release()
		s.Run(10 * time.Second)
		s.must(s.wait(s.order(s.a, func(n remote.Node, o control.Order) error { return n.Retire(s.client.Context(), o) })))
		s.Run(5 * time.Second)
		s.b.Kill()
		s.must(check())
		older()
		s.must(check("b"))
		if err := check(); !errors.Is(err, record.ErrDamaged) {
			t.Errorf("got %v", err)
		}
	})
}

func TestALeaseFromBeforeALargeCommitIsDamage(t *testing.T) {
	playTuned(t, func(s *simulation) {
		smallLog(s)
		neverTrim(s)
	}, func(s *script) {
		ctx, key := context.Background(), lease.Key(keyspace.Root)
		older, err := s.objects.Get(ctx, key)
		s.while(s.a.Process, "PUT", "nodes/", func(f *world.Fate) { f.There += time.Second })
		s.must(errors.Join(err, s.rewrite(s.a, "large", 0, 100_000)))
		s.a.Kill()
		s.oracle.damageIsExpected = true
		s.must(s.objects.Delete(ctx, key))
		s.put(key, older.Data)
		s.expectDamage()
	})
}

// copyLease returns a function that puts the lease back as it is now.
func (s *script) copyLease() (putBack func()) {
	ctx, key := context.Background(), lease.Key(keyspace.Root)
	copied, err := s.objects.Get(ctx, key)
	s.must(err)
	return func() {
		s.oracle.damageIsExpected = true
		s.must(s.objects.Delete(ctx, key))
		s.put(key, copied.Data)
	}
}

func (s *script) acquireAll(n *node) error {
	return s.wait(s.order(n, func(n remote.Node, o control.Order) error {
		return n.Acquire(s.client.Context(), control.AcquireOrder{Order: o, Ranges: whole})
	}))
}

func (s *script) letAllGo(n *node) {
	s.must(s.wait(s.order(n, func(n remote.Node, o control.Order) error {
		return n.Handoff(s.client.Context(), control.HandoffOrder{Order: o, Moves: []control.Move{{Ranges: whole}}})
	})))
}

func TestAnOlderLeaseThatNamesNoHolderIsDamage(t *testing.T) {
	play(t, func(s *script) {
		acquire, letGo := s.acquireAll, s.letAllGo
		s.writeMany(s.a, 1)
		letGo(s.a)
		older := s.copyLease()
		s.must(acquire(s.b))
		s.writeMany(s.b, 1)
		letGo(s.b)
		newest := s.copyLease()
		older()
		if err := acquire(s.c); !errors.Is(err, record.ErrDamaged) {
			t.Fatalf("got %v", err)
		}
		newest()
		s.must(acquire(s.c))
		s.expect(s.c, 2)
	})
}

// forgetRevisions makes a dead node's record like one of 0.2.0.
func (s *script) forgetRevisions(n *node) {
	ctx, key := context.Background(), nodelog.StateKey(n.Name)
	state, err := record.Read[nodelog.State](ctx, s.truth(), key)
	s.must(err)
	without := state.Value
	without.Leases, without.Saved = nil, 0
	_, err = record.Swap(ctx, s.truth(), key, state, without)
	s.must(err)
}

// The store then has the same objects as after a crash between the upload of a handoff or an import and its swap.
func TestALeaseFromJustBeforeTheLastPackLosesNothingThoughItsNodeRecordedNoRevisions(t *testing.T) {
	play(t, func(s *script) {
		older := s.copyLease()
		s.writeMany(s.a, 1)
		s.Run(time.Minute)
		s.a.Kill()
		s.Run(time.Second)
		s.forgetRevisions(s.a)
		older()
		s.must(s.wait(s.recover(s.a, s.c)))
		s.expect(s.c, 1)
	})
}

func TestALeaseFromJustBeforeTheLastPackIsDamageIfALaterHolderHasWritten(t *testing.T) {
	play(t, func(s *script) {
		older := s.copyLease()
		s.writeMany(s.a, 1)
		s.Run(time.Minute)
		s.while(s.b.Process, "PUT", "packs/", lost)
		s.letAllGo(s.a)
		s.must(s.acquireAll(s.b))
		s.writeMany(s.b, 1)
		s.a.Kill()
		s.b.Kill()
		s.Run(time.Second)
		s.forgetRevisions(s.a)
		s.must(s.objects.Delete(context.Background(), s.keys("reached/")...))
		newest := s.copyLease()
		older()
		if err := s.wait(s.recover(s.a, s.c)); !errors.Is(err, record.ErrDamaged) || !strings.Contains(err.Error(), "lack the writes in") {
			t.Fatalf("the recovery ended with %v", err)
		}
		newest()
		s.must(s.wait(s.recover(s.b, s.c)))
		s.expect(s.c, 2)
	})
}

// With more rounds the swap that never lands is a merge's, as well as a checkpoint's.
func TestAPackWhoseSwapNeverLandedIsNoDamageThoughItsNodeRecordedNoRevisions(t *testing.T) {
	for rounds := 1; rounds <= 12; rounds++ {
		play(t, func(s *script) {
			swaps, writes := 0, 0
			s.while(s.a.Process, "PUT", "leases/", func(f *world.Fate) {
				swaps++
				f.Lost = swaps > rounds
			})
			for swaps <= rounds {
				s.writeMany(s.a, 1)
				writes++
				s.Run(time.Minute)
			}
			s.a.Kill()
			s.forgetRevisions(s.a)
			s.must(s.wait(s.recover(s.a, s.c)))
			s.expect(s.c, writes)
		})
	}
}

func TestAnOlderLeaseIsDamageThoughItsNodeRecordedNoRevisions(t *testing.T) {
	play(t, func(s *script) {
		older := s.copyLease()
		for range 2 {
			s.writeMany(s.a, 30)
			s.Run(time.Minute)
		}
		s.a.Kill()
		s.Run(time.Second)
		s.forgetRevisions(s.a)
		older()
		if err := s.wait(s.recover(s.a, s.c)); !errors.Is(err, record.ErrDamaged) {
			t.Errorf("the recovery ended with %v", err)
		}
	})
}

func TestALeaseFromBeforeItsSplitIsDamage(t *testing.T) {
	playTuned(t, neverTrim, func(s *script) {
		ctx, key := context.Background(), lease.Key(keyspace.Root)
		older, err := s.objects.Get(ctx, key)
		s.must(err)
		s.writeMany(s.a, 3)
		s.split(s.a, 0)
		s.a.Kill()
		s.must(s.wait(s.recover(s.a, s.b)))
		s.Run(5 * time.Second)
		s.oracle.damageIsExpected = true
		s.must(s.objects.Delete(ctx, key))
		s.put(key, older.Data)
		if err := s.wait(s.recover(s.a, s.c)); !errors.Is(err, record.ErrDamaged) {
			t.Errorf("the recovery ended with %v", err)
		}
	})
}

func TestAnUnheldLeaseIsAnOlderCopyThoughLaterWritesAreOnlyInALog(t *testing.T) {
	for name, serve := range map[string]func(*script) *node{
		"its next holder wrote them": func(s *script) *node {
			s.must(s.acquireAll(s.b))
			return s.b
		},
		"its next holder died before it served": func(s *script) *node {
			s.while(s.b.Process, "PUT", "reached/", lost)
			s.order(s.b, func(n remote.Node, o control.Order) error {
				return n.Acquire(s.client.Context(), control.AcquireOrder{Order: o, Ranges: whole})
			})
			s.Run(time.Second)
			s.b.Kill()
			s.must(s.wait(s.recover(s.b, s.a)))
			return s.a
		},
	} {
		t.Run(name, func(t *testing.T) {
			playTuned(t, neverTrim, func(s *script) {
				s.letAllGo(s.a)
				older := s.copyLease()
				last := serve(s)
				s.writeMany(last, 3)
				last.Kill()
				newest := s.copyLease()
				older()
				if err := s.acquireAll(s.c); !errors.Is(err, record.ErrDamaged) {
					t.Fatalf("got %v", err)
				}
				newest()
				s.must(s.wait(s.recover(last, s.c)))
				s.expect(s.c, 3)
			})
		})
	}
}

func TestALeaseFromBeforeItsFirstHolderIsDamage(t *testing.T) {
	playTuned(t, neverTrim, func(s *script) {
		s.writeMany(s.a, 3)
		s.a.Kill()
		s.oracle.damageIsExpected = true
		s.must(s.objects.Delete(context.Background(), lease.Key(keyspace.Root)))
		first, err := record.Encode(1, lease.Lease{Range: keyspace.Root})
		s.must(err)
		s.put(lease.Key(keyspace.Root), first)
		if err := s.acquireAll(s.c); !errors.Is(err, record.ErrDamaged) {
			t.Fatalf("got %v", err)
		}
	})
}

func TestALeaseFromBeforeATakeoverIsDamageThoughItsRecoveryNeverEnded(t *testing.T) {
	playTuned(t, neverTrim, func(s *script) {
		s.writeMany(s.a, 3)
		s.split(s.a, 0)
		s.Run(nodelog.AgeEvery + time.Second)
		s.a.Kill()
		halves := keyspace.Root.Halves()
		older, err := s.objects.Get(context.Background(), lease.Key(halves[0]))
		s.must(err)
		s.while(s.b.Process, "PUT", lease.Key(halves[1]), lost)
		s.recover(s.a, s.b)
		s.Run(5 * time.Second)
		s.b.Kill()
		s.oracle.damageIsExpected = true
		s.must(s.objects.Delete(context.Background(), lease.Key(halves[0])))
		s.put(lease.Key(halves[0]), older.Data)
		if err := s.wait(s.recover(s.a, s.c)); !errors.Is(err, record.ErrDamaged) {
			t.Errorf("the recovery ended with %v", err)
		}
	})
}

func TestALeaseFromBeforeATakeoverIsDamageWhileTheLostLogIsKept(t *testing.T) {
	playTuned(t, neverTrim, func(s *script) {
		s.writeMany(s.a, 3)
		s.split(s.a, 0)
		s.Run(nodelog.AgeEvery + time.Second)
		s.a.Kill()
		half := keyspace.Root.Halves()[0]
		recoverHalf := func(to *node) error {
			return s.wait(s.order(to, func(n remote.Node, o control.Order) error {
				moves := []control.Move{{To: to.Node, Ranges: []keyspace.Range{half}}}
				return n.Recover(s.client.Context(), control.RecoverOrder{Order: o, Lost: "a", Moves: moves})
			}))
		}
		older, err := s.objects.Get(context.Background(), lease.Key(half))
		s.must(errors.Join(err, recoverHalf(s.b)))
		s.Run(5 * time.Second)
		s.b.Kill()
		s.oracle.damageIsExpected = true
		s.must(s.objects.Delete(context.Background(), lease.Key(half)))
		s.put(lease.Key(half), older.Data)
		if err := recoverHalf(s.c); !errors.Is(err, record.ErrDamaged) {
			t.Errorf("the recovery ended with %v", err)
		}
	})
}

func TestANewLeaderRefusesOlderLeasesOfANodeThatRecordedNoRevisions(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		ctx, prefix := context.Background(), cluster.DataPrefix("id")
		data := record.Store{Bucket: bucket.Within(b.objects, prefix), Clock: b.store}
		b.serve(1, "")
		b.withoutWills() // No node that makes one has ever left its revisions out.
		first, copies := b.holders()[0], map[string][]byte{}
		for _, l := range b.leases() {
			key := prefix + lease.Key(l.Range)
			copies[key] = b.remove(key)
			b.put(key, copies[key])
		}
		b.deploy("good", fleet.Options{})
		b.awaitDone("notes", time.Minute)
		b.await("a deleted log", time.Minute, func() bool { return nodelog.Ended(ctx, data, first.Name) })
		(&script{simulation: b.simulation, t: t, client: b.Spawn("client", "client")}).writeMany(b.holders()[0], 3)
		state, err := record.Read[nodelog.State](ctx, data, nodelog.StateKey(first.Name))
		without := state.Value
		without.Leases = nil
		if _, failure := record.Swap(ctx, data, nodelog.StateKey(first.Name), state, without); err != nil || failure != nil {
			t.Fatal(err, failure)
		}
		b.holders()[0].kill()
		b.oracle.damageIsExpected = true
		for key, older := range copies {
			b.remove(key)
			b.put(key, older)
		}
		b.replaceControllers()
		b.await("refusal", time.Minute, func() bool { return strings.Contains(fmt.Sprint(b.status("notes")), "is an older copy") })
	})
}

func TestALeaseFromBeforeATakeoverIsDamageThoughItsTakerDiedAtOnce(t *testing.T) {
	playTuned(t, neverTrim, func(s *script) {
		s.writeMany(s.a, 3)
		older := s.copyLease()
		s.a.Kill()
		s.recover(s.a, s.b)
		for s.leases(0)[0].Holder.Name != "b" {
			s.Run(time.Millisecond)
		}
		s.while(s.b.Process, "PUT", nodelog.StateKey("a"), lost)
		s.Run(100 * time.Millisecond)
		s.must(s.wait(s.write(s.b)))
		s.b.Kill()
		newest := s.copyLease()
		older()
		if err := s.wait(s.recover(s.a, s.c)); !errors.Is(err, record.ErrDamaged) {
			t.Fatalf("the recovery ended with %v", err)
		}
		newest()
		s.must(s.wait(s.recover(s.b, s.c)))
		s.expect(s.c, 4)
	})
}

func TestATakerAnswersReadsButNoWriteUntilItsTakeoverIsNoted(t *testing.T) {
	playTuned(t, neverTrim, func(s *script) {
		s.writeMany(s.a, 3)
		s.a.Kill()
		stop := s.while(s.b.Process, "PUT", "reached/", lost)
		s.must(s.wait(s.recover(s.a, s.b)))
		s.expect(s.b, 3)
		write, handoff := s.write(s.b), s.handoff(s.b, s.c)
		if s.Run(time.Second); len(write) > 0 || s.leases(0)[0].Holder.Name != "b" {
			t.Fatal("a write was answered, or the range has moved on")
		}
		stop()
		s.must(errors.Join(s.wait(write), s.wait(handoff)))
		s.expect(s.c, 4)
	})
}

func TestALeaseFromBeforeATakeoverIsDamageThoughItsTakerSavedNoNote(t *testing.T) {
	playTuned(t, neverTrim, func(s *script) {
		s.writeMany(s.a, 3)
		older := s.copyLease()
		s.a.Kill()
		s.while(s.b.Process, "PUT", "reached/", lost)
		s.recover(s.a, s.b)
		for s.leases(0)[0].Holder.Name != "b" {
			s.Run(time.Millisecond)
		}
		s.b.Kill()
		s.must(s.wait(s.recover(s.b, s.c)))
		s.must(s.wait(s.write(s.c)))
		s.c.Kill()
		d := s.startNode("d", "h4", 1)
		older()
		if err := s.wait(s.recover(s.a, d)); !errors.Is(err, record.ErrDamaged) {
			t.Fatalf("the recovery ended with %v", err)
		}
	})
}

func TestALeaseFromBeforeItsHolderLetItGoIsDamage(t *testing.T) {
	playTuned(t, neverTrim, func(s *script) {
		s.writeMany(s.a, 3)
		older := s.copyLease()
		s.letAllGo(s.a)
		s.a.Kill()
		s.must(s.acquireAll(s.b))
		s.must(s.wait(s.write(s.b)))
		s.b.Kill()
		older()
		if err := s.wait(s.recover(s.a, s.c)); !errors.Is(err, record.ErrDamaged) {
			t.Fatalf("the recovery ended with %v", err)
		}
	})
}

func TestAFailoversNotesTakeAFewRequestsHoweverManyRangesMove(t *testing.T) {
	playTuned(t, neverTrim, func(s *script) {
		for depth := range 6 {
			s.split(s.a, depth)
		}
		before := s.count(nil, "PUT", "reached/") + s.count(nil, "GET", "reached/")
		for _, pair := range [][2]*node{{s.a, s.b}, {s.b, s.c}} {
			pair[0].Kill()
			s.must(s.wait(s.recoverWith(pair[0], pair[1], func(o *control.RecoverOrder) { o.Moves[0].Ranges = keyspace.Level(6) })))
			s.Run(time.Second)
		}
		if calls := s.count(nil, "PUT", "reached/") + s.count(nil, "GET", "reached/") + s.count(nil, "LIST", "reached/") - before; calls > 16 {
			t.Errorf("two failovers of 64 ranges made %d requests for notes", calls)
		}
	})
}
