package sim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/sim/remote"
	"sluice.dev/sluice/internal/sim/world"
)

func TestEveryConditionalWriteSurvivesALostReply(t *testing.T) {
	troubles := map[string]func(*world.Fate){
		"reply lost":            func(f *world.Fate) { f.LostReply, f.Reset = true, 30*time.Millisecond },
		"lands after the retry": func(f *world.Fate) { f.Reset, f.There = time.Millisecond, 2*time.Second },
	}
	for name, trouble := range troubles {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *script) {
				// Every other attempt at each key is hit: appends, trims, seals, checkpoints, compactions and grants.
				attempts := map[string]int{}
				s.rules = append(s.rules, func(m world.Message, f *world.Fate) {
					if m.Verb == "PUT" {
						if attempts[m.Subject]++; attempts[m.Subject]%2 == 1 {
							trouble(f)
						}
					}
				})
				s.writeMany(s.a, 80)
				s.must(s.wait(s.handoff(s.a, s.b)))
				s.writeMany(s.b, 3)
				s.b.Kill()
				s.must(s.wait(s.recover(s.b, s.c)))
				s.Run(5 * time.Second)
				s.expect(s.c, 83)
			})
		})
	}
}

func TestAPausedOwnerAcknowledgesNothingAfterItsLogIsDeleted(t *testing.T) {
	play(t, func(s *script) {
		s.writeMany(s.a, 20)
		s.a.Pause(12 * time.Second)
		lateRead, lateWrite := s.read(s.a), s.write(s.a)
		s.must(s.wait(s.recover(s.a, s.b)))
		s.writeMany(s.b, 80)
		if left := s.keys("log/a/"); len(left) != 1 {
			t.Fatalf("of the old log, %v is left; want only its seal", left)
		}
		if s.wait(lateRead) == nil || s.wait(lateWrite) == nil {
			t.Error("the woken node answered")
		}
		s.expect(s.b, 100)
	})
}

func TestASealDoesNotProveAWriteRefused(t *testing.T) {
	play(t, func(s *script) {
		s.once(s.a, "PUT", "log/a/", func(f *world.Fate) {
			f.LostReply, f.Reset = true, time.Second
			s.a.Pause(10 * time.Second)
		})
		write := s.write(s.a)
		s.Run(100 * time.Millisecond)
		s.must(s.wait(s.recover(s.a, s.b)))
		if err := s.wait(write); errors.Is(err, errNoEffect) {
			t.Errorf("a write that landed was called refused: %v", err)
		}
		s.expect(s.b, 1)
	})
}

func TestAPausedFencerCannotShortenTheLog(t *testing.T) {
	play(t, func(s *script) {
		s.writeMany(s.a, 3)
		s.a.Kill()
		s.once(s.b, "LIST", "log/a/", func(f *world.Fate) { f.There = 1500 * time.Millisecond })
		slow := s.recover(s.a, s.b)
		s.Run(100 * time.Millisecond)
		s.must(s.wait(s.recover(s.a, s.c)))
		s.writeMany(s.c, 2)
		s.must(s.wait(slow))
		if held := s.report(s.b).Storage.Ranges; len(held) > 0 {
			t.Errorf("the late fencer holds %v", held)
		}
		s.expect(s.c, 5)
	})
}

// The log is deleted between the stalled fencer's reading of the record and its listing, so it finds no batch.
func TestAStalledFencerTakesNoDeletedLogForAShortOne(t *testing.T) {
	play(t, func(s *script) {
		s.writeMany(s.a, 3)
		s.a.Kill()
		held := s.leases(0)[0]
		resume := s.while(s.client, "LIST", "log/a/", func(f *world.Fate) { f.Lost, f.Reset = true, 100*time.Millisecond })
		stalled := background(func() error {
			remains, err := nodelog.Fence(s.client.Context(), s.storeFor(s.client), "a", nodelog.Evidence{})
			if err == nil {
				_, err = remains.Tail(held)
			}
			return err
		})
		s.Run(time.Second)
		s.must(s.wait(s.recover(s.a, s.b)))
		if !s.RunUntil(5*time.Minute, func() bool { return s.onlySealLeft("a") }) {
			t.Fatal("the log was not deleted")
		}
		resume()
		s.must(s.wait(stalled))
	})
}

func TestARetriedAppendDoesNotRenewTheReadLease(t *testing.T) {
	play(t, func(s *script) {
		s.writeMany(s.a, 1)
		// a's next heartbeat lands, but it hears so only after b has taken over.
		s.Cut("store", "h1", 6*time.Second)
		s.Run(1500 * time.Millisecond)
		s.must(s.wait(s.recover(s.a, s.b)))
		s.writeMany(s.b, 1)
		for range 2000 {
			s.read(s.a)
			s.Run(5 * time.Millisecond)
		}
		s.expect(s.b, 2)
	})
}

// A node that reads its record stops, which would hide a wrongly renewed lease.
func TestARetriedAppendDoesNotRenewTheReadLeaseOfANodeThatCannotReadItsRecord(t *testing.T) {
	play(t, func(s *script) {
		s.writeMany(s.a, 1)
		next, deaf := s.report(s.a).Storage.LogNext, true
		s.rules = append(s.rules, func(m world.Message, f *world.Fate) {
			f.LostReply = f.LostReply || deaf && matches(m, s.a, "PUT", "log/a/")
		})
		s.RunUntil(time.Minute, func() bool { return len(s.keys(nodelog.SlotKey("a", next))) > 0 })
		quiet := control.Quiet{Next: next + 1, For: nodelog.RoomyLease + nodelog.Margin}
		s.Run(quiet.For)
		s.lose(s.a, "GET", "nodes/a")
		s.Run(100 * time.Millisecond)
		s.must(s.wait(s.recoverWith(s.a, s.b, func(o *control.RecoverOrder) { o.Quiet = quiet })))
		s.writeMany(s.b, 1)
		deaf = false
		for range 600 {
			s.read(s.a)
			s.Run(5 * time.Millisecond)
		}
		s.expect(s.b, 2)
	})
}

func TestReadsWaitForUnsavedCommitsAndOtherwiseTouchNoStore(t *testing.T) {
	play(t, func(s *script) {
		s.writeMany(s.a, 1)
		s.store.Pause(time.Second)
		s.must(s.wait(s.read(s.a)))
		write := s.write(s.a)
		s.Run(10 * time.Millisecond)
		read := s.read(s.a)
		if s.Run(500 * time.Millisecond); len(read) > 0 || len(write) > 0 {
			t.Fatal("an answer left before the write was saved")
		}
		s.must(errors.Join(s.wait(write), s.wait(read)))
	})
}

func TestABusyNodeCanBeFenced(t *testing.T) {
	play(t, func(s *script) {
		go s.traffic(s.client, []string{"x"}, 0, 2*time.Millisecond)
		s.Run(time.Second)
		began := s.Now()
		s.must(s.wait(s.recover(s.a, s.b)))
		if took := s.Now() - began; took > nodelog.ShortestLease+time.Second {
			t.Errorf("fencing took %s", took)
		}
	})
}

func TestAStoreOutageCostsNoRestore(t *testing.T) {
	play(t, func(s *script) {
		s.writeMany(s.a, 20)
		s.Cut("h1", "store", time.Minute)
		s.Run(5 * time.Second)
		if s.wait(s.read(s.a)) == nil {
			t.Error("a read was answered without a read lease")
		}
		s.Run(40 * time.Second)
		healed := s.Now()
		if s.writeMany(s.a, 1); s.Now()-healed > 2*time.Second {
			t.Errorf("the first write took %s", s.Now()-healed)
		}
		if n := s.count(s.a, "GET", "packs/"); n > 0 {
			t.Errorf("%d reads of packs", n)
		}
		s.expect(s.a, 21)
	})
}

func TestStaleOrdersAreRefused(t *testing.T) {
	play(t, func(s *script) {
		handoff := func(o control.Order) error {
			return s.wait(s.order(s.a, func(n remote.Node, _ control.Order) error {
				return n.Handoff(s.client.Context(), control.HandoffOrder{Order: o, Moves: []control.Move{{To: s.b.Node, Ranges: whole}}})
			}))
		}
		if s.wait(s.order(s.a, func(n remote.Node, _ control.Order) error {
			return n.Retire(s.client.Context(), control.Order{LeaderEpoch: 2, Target: "a"})
		})) == nil {
			t.Error("a node with a lease retired")
		}
		if handoff(control.Order{LeaderEpoch: 1, Target: "a"}) == nil || handoff(control.Order{LeaderEpoch: 2, Target: "z"}) == nil {
			t.Error("a stale order was obeyed")
		}
		s.expect(s.a, 0)
		s.must(handoff(control.Order{LeaderEpoch: 2, Target: "a"}))
		s.expect(s.b, 0)
	})
}

func TestAQuietTimeCountsOnlyIfTheLogHasNotGrownSince(t *testing.T) {
	play(t, func(s *script) {
		quiet := control.Quiet{Next: s.report(s.a).Storage.LogNext, For: 4 * time.Second}
		s.Run(quiet.For)
		s.writeMany(s.a, 1)
		s.Cut("store", "h1", 10*time.Second)
		s.must(s.wait(s.order(s.b, func(n remote.Node, o control.Order) error {
			return n.Recover(s.client.Context(), control.RecoverOrder{Order: o, Lost: "a", Quiet: quiet, Moves: []control.Move{{To: s.b.Node, Ranges: whole}}})
		})))
		s.writeMany(s.b, 1)
		if s.wait(s.read(s.a)) == nil {
			t.Error("the fenced node answered a read")
		}
	})
}

func TestASuspendedNodeAnswersNoStaleRead(t *testing.T) {
	play(t, func(s *script) {
		s.writeMany(s.a, 3)
		s.a.Suspend(12 * time.Second)
		s.must(s.wait(s.recover(s.a, s.b)))
		s.writeMany(s.b, 3)
		if s.wait(s.read(s.a)) == nil {
			t.Error("the resumed node answered a read")
		}
	})
}

func TestAStepOfTheWallClockNeitherFailsARequestNorShortensAFence(t *testing.T) {
	play(t, func(s *script) {
		s.writeMany(s.a, 3)
		s.a.StepWall(time.Hour)
		s.expect(s.a, 3)
		s.Cut("store", "h1", 10*time.Second)
		began, recovery := s.Now(), s.recover(s.a, s.b)
		s.Run(50 * time.Millisecond)
		s.b.StepWall(time.Hour)
		if s.must(s.wait(recovery)); s.Now()-began < nodelog.ShortestLease {
			t.Errorf("the fence took only %s", s.Now()-began)
		}
	})
}

// recoverWith has by take over from lost, on an order that change has edited.
func (s *script) recoverWith(lost, by *node, change func(*control.RecoverOrder)) pending {
	return s.order(by, func(n remote.Node, o control.Order) error {
		order := control.RecoverOrder{Order: o, Lost: lost.Name, Exited: lost.Dead(), Moves: []control.Move{{To: by.Node, Ranges: whole}}}
		change(&order)
		return n.Recover(s.client.Context(), order)
	})
}

func TestAWronglyReportedExitLosesNoWriteAndAllowsNoStaleRead(t *testing.T) {
	for name, hide := range map[string]func(*script, *node){
		"running":                func(*script, *node) {},
		"deaf to the store":      func(s *script, _ *node) { s.Cut("store", "h1", 2*time.Second) },
		"paused":                 func(_ *script, n *node) { n.Pause(time.Second) },
		"hidden from its fencer": func(s *script, _ *node) { s.Cut("h2", "h1", time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *script) {
				s.tuning.CheckpointSlots = 1000 // A trim would show the node that it has been fenced.
				d := s.startNode("d", "h1", 1)
				s.Run(time.Second)
				s.must(s.wait(s.handoff(s.a, d)))
				s.writeMany(d, 3)
				hide(s, d)
				s.must(s.wait(s.recoverWith(d, s.b, func(o *control.RecoverOrder) { o.Exited = true })))
				s.writeMany(s.b, 3)
				if s.wait(s.read(d)) == nil {
					t.Error("the fenced node answered a read")
				}
				if s.lastAnswer(d) > 0 {
					t.Error("the fenced node acknowledged writes")
				}
				s.expect(s.b, 6)
			})
		})
	}
}

func TestANodeStopsOnceItsRecordIsNotOpenEvenWithoutItsSeal(t *testing.T) {
	play(t, func(s *script) {
		s.tuning.CheckpointSlots = 1000
		d := s.startNode("d", "h1", 1)
		s.Run(time.Second)
		s.lose(s.b, "PUT", "log/d/")
		s.recover(d, s.b)
		s.Run(nodelog.Heartbeat + 200*time.Millisecond)
		if cause := context.Cause(d.engine.Context()); !errors.Is(cause, engine.ErrFenced) {
			t.Errorf("the node's engine ended with %v", cause)
		}
	})
}

func TestAKilledNodeIsRecoveredWithoutWaitingForItsReadLease(t *testing.T) {
	play(t, func(s *script) {
		s.writeMany(s.a, 3)
		s.a.Kill()
		began := s.Now()
		if s.must(s.wait(s.recover(s.a, s.b))); s.Now()-began > 250*time.Millisecond {
			t.Errorf("recovery took %s", s.Now()-began)
		}
	})
}

func TestALeaseThatChangesDuringItsFenceIsNoDamage(t *testing.T) {
	play(t, func(s *script) {
		s.tuning.CheckpointSlots = 1000 // The log keeps all that the stale lease points to.
		d := s.startNode("d", "h1", 1)
		s.Run(time.Second)
		s.must(s.wait(s.handoff(s.a, d)))
		s.writeMany(d, 2)
		s.once(s.b, "GET", "nodes/d", func(f *world.Fate) { f.There = 1500 * time.Millisecond })
		recovery := s.recover(d, s.b)
		s.Run(100 * time.Millisecond)
		// A whole file is a commit that is in no slot.
		s.change(d, "x", func(txn engine.Txn) *engine.Change {
			file, err := io.ReadAll(io.NewSectionReader(txn, 0, txn.Info().Bytes))
			if err != nil {
				t.Error(err)
			}
			return &engine.Change{File: io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file)))}
		})
		s.writeMany(d, 2)
		s.must(s.wait(recovery))
		s.expect(s.b, 4)
	})
}

func TestHoldsNeedsTheRangeAndTheReadLease(t *testing.T) {
	play(t, func(s *script) {
		holds := func(n *node) error {
			return s.wait(background(func() error { return n.engine.Holds(n.Context(), "x") }))
		}
		s.must(holds(s.a))
		if _, moved := errors.AsType[*engine.MovedError](holds(s.b)); !moved {
			t.Error("a node without the range did not redirect")
		}
		s.Cut("store", "h1", 10*time.Second)
		s.must(s.wait(s.recover(s.a, s.b)))
		if holds(s.a) == nil {
			t.Error("a fenced node holds the cell")
		}
		s.must(holds(s.b))
	})
}
