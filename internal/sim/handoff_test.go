package sim

import (
	"errors"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/sim/world"
)

func TestHandoffReadsNothingFromTheStore(t *testing.T) {
	for name, host := range map[string]string{"in place": "h1", "to another host": "h9"} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *script) {
				s.writeMany(s.a, 30)
				next := s.startNode("next", host, 2)
				s.Run(time.Second)
				s.must(s.wait(s.prepare(s.a, next)))
				s.writeMany(s.a, 30)
				s.must(s.wait(s.handoff(s.a, next)))
				s.a.Kill()
				s.expect(next, 60)
				got := s.report(next).Storage
				// Every node checks that its own log and record are still there.
				reads := s.count(next, "GET", "") - s.count(next, "GET", "log/next/") - s.count(next, "GET", "nodes/next")
				if got.Restoring != 0 || reads != 0 || (got.CopiedBytes == 0) != (host == "h1") {
					t.Errorf("%d reads of the store, and %+v", reads, got)
				}
			})
		})
	}
}

func TestANodeSendsPacksWithinItsRateToAllPeersTogether(t *testing.T) {
	play(t, func(s *script) {
		s.tuning.SendRate = 100
		slow := s.startNode("slow", "h1", 1)
		s.Run(time.Second)
		s.must(s.wait(s.handoff(s.a, slow)))
		// Writes of one origin fold into few steps. A larger pack would take so long that the peers turned to the store.
		for range 30 {
			for originOf(s.lastID+1).Maker != cellops.ByApp {
				s.lastID++
			}
			s.writeMany(slow, 1)
		}
		s.Run(10 * time.Second)
		began := s.Now()
		toB, toC := s.prepare(slow, s.b), s.prepare(slow, s.c)
		s.must(errors.Join(s.wait(toB), s.wait(toC)))
		took := s.Now() - began
		sent := s.report(s.b).Storage.CopiedBytes + s.report(s.c).Storage.CopiedBytes
		if allowed := 100 + 102*took.Seconds(); sent < 400 || float64(sent) > allowed {
			t.Errorf("%d bytes were sent in %s", sent, took)
		}
	})
}

func TestAHandlerThatSpansAHandoffHasNoEffect(t *testing.T) {
	play(t, func(s *script) {
		slow := s.ask(s.a, request{cell: "x", id: 99, think: 5 * time.Second})
		s.Run(time.Second)
		s.must(s.wait(s.handoff(s.a, s.b)))
		if len(slow) > 0 {
			t.Error("the handoff waited for the handler")
		}
		s.writeMany(s.b, 1)
		moved, ok := errors.AsType[*engine.MovedError](s.wait(slow))
		if !ok || moved.Routes[0].Node != s.b.Node {
			t.Errorf("got %+v, want a redirect to b", moved)
		}
		s.expect(s.b, 1)
	})
}

func TestARangeStaysClosedWhileItsSwapIsUnknown(t *testing.T) {
	play(t, func(s *script) {
		s.writeMany(s.a, 2)
		s.once(s.a, "PUT", "leases/", func(f *world.Fate) {
			f.Reset, f.There = time.Millisecond, 2*time.Second
			s.Cut("h1", "store", 3*time.Second)
		})
		handoff := s.handoff(s.a, s.b)
		s.Run(time.Second)
		read := s.read(s.a)
		s.must(s.wait(handoff))
		if _, ok := errors.AsType[*engine.MovedError](s.wait(read)); !ok {
			t.Error("the closed range did not redirect")
		}
		s.expect(s.b, 2)
	})
}

func TestARangeNeverGoesBelowItsFloor(t *testing.T) {
	play(t, func(s *script) {
		next := s.startNode("next", "h1", 2)
		s.Run(time.Second)
		s.must(s.wait(s.handoff(s.a, next)))
		s.writeMany(next, 1)
		if s.wait(s.handoff(next, s.b)) == nil {
			t.Error("a handoff went to an older release")
		}
		next.Kill()
		if s.wait(s.recover(next, s.b)) == nil {
			t.Error("an older release recovered the range")
		}
		again := s.startNode("again", "h2", 2)
		s.Run(time.Second)
		s.must(s.wait(s.recover(next, again)))
		s.expect(again, 1)
	})
}

func TestACellsAgeIgnoresHowItsOwnersClocksAreSet(t *testing.T) {
	play(t, func(s *script) {
		age := func(n *node) time.Duration {
			txn, err := n.engine.Begin(n.Context(), "x")
			s.must(err)
			return txn.Age()
		}
		began, first := s.Now(), age(s.a)
		s.Run(time.Minute)
		s.must(s.wait(s.handoff(s.a, s.b)))
		s.Run(time.Minute)
		if ratio := float64(age(s.b)-first) / float64(s.Now()-began); ratio > 1+world.MaxDrift || ratio < 0.95 {
			t.Errorf("the cell aged %.3f times as fast as true time", ratio)
		}
	})
}

func TestACellThatIsOnlyReadKeepsItsAgeThroughACrash(t *testing.T) {
	for name, before := range map[string]func(*script){
		"never written": func(*script) {},
		"written once":  func(s *script) { s.writeMany(s.a, 1) },
		"split":         func(s *script) { s.split(s.a, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *script) {
				age := func(n *node) time.Duration {
					txn, err := n.engine.Begin(n.Context(), "x")
					s.must(err)
					return txn.Age()
				}
				before(s)
				// The crash comes at the worst moment: just after a trim.
				s.Run(10 * time.Minute)
				for trims := s.count(s.a, "DELETE", "log/a/"); s.count(s.a, "DELETE", "log/a/") == trims; {
					s.Run(10 * time.Millisecond)
				}
				atCrash := age(s.a)
				s.a.Kill()
				crashed := s.Now()
				s.must(s.wait(s.recover(s.a, s.b)))
				s.must(s.wait(s.read(s.b)))
				if lost := atCrash - age(s.b); lost > 12*time.Second || -lost > s.Now()-crashed {
					t.Errorf("the cell's age went from %s to %s", atCrash, age(s.b))
				}
			})
		})
	}
}
