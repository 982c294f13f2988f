package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/sim/world"
)

// losses each prepare a way for the store to lose data, and return the loss itself.
var losses = map[string]func(*script) func(){
	"emptied": func(s *script) func() {
		return func() { s.must(s.objects.Delete(context.Background(), s.keys("")...)) }
	},
	"emptied of what an earlier listing had": func(s *script) func() {
		listed := s.keys("")
		return func() { s.must(s.objects.Delete(context.Background(), listed...)) }
	},
	"put back from a backup": func(s *script) func() {
		ctx, objects, backup := context.Background(), s.objects.(*auditedBucket).Bucket, map[string][]byte{}
		for _, key := range s.keys("") {
			object, err := objects.Get(ctx, key)
			s.must(err)
			backup[key] = object.Data
		}
		return func() {
			s.must(objects.Delete(ctx, s.keys("")...))
			for key, data := range backup {
				_, err := objects.Put(ctx, key, data, bucket.Condition{})
				s.must(err)
			}
		}
	},
}

// playLosses gives scene a node that changes no record, and so cannot learn of a loss that way.
func playLosses(t *testing.T, scene func(s *script, lose func())) {
	for name, prepare := range losses {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *script) {
				s.rules = append(s.rules, func(m world.Message, f *world.Fate) { f.Lost = f.Lost || matches(m, s.a, "PUT", "packs/") })
				s.lose(s.a, "PUT", "nodes/")
				s.writeMany(s.a, 3)
				lose := prepare(s)
				s.writeMany(s.a, 3)
				s.Run(3 * time.Second)
				s.oracle.damageIsExpected = true
				scene(s, lose)
				if cause := context.Cause(s.a.engine.Context()); !errors.Is(cause, bucket.ErrBehind) {
					s.t.Errorf("the node's engine ended with %v", cause)
				}
			})
		})
	}
}

// lastAnswer writes for twice AnchorTime, and returns how long writes went on being acknowledged.
func (s *script) lastAnswer(n *node) (last time.Duration) {
	for began := s.Now(); s.Now()-began < 2*nodelog.AnchorTime; s.Run(100 * time.Millisecond) {
		if s.wait(s.write(n)) == nil {
			last = s.Now() - began
		}
	}
	return last
}

func TestANodeSoonStopsOnAStoreThatLosesItsLog(t *testing.T) {
	playLosses(t, func(s *script, lose func()) {
		lose()
		if last := s.lastAnswer(s.a); last > nodelog.Heartbeat+100*time.Millisecond {
			s.t.Errorf("a write was acknowledged %s after the loss", last)
		}
	})
}

func TestANodeThatCannotCheckTheStoreStopsAcknowledging(t *testing.T) {
	playLosses(t, func(s *script, lose func()) {
		until := s.Now() + 3*nodelog.AnchorTime
		s.rules = append(s.rules, func(m world.Message, f *world.Fate) { f.Lost = f.Lost || matches(m, s.a, "GET", "") && s.Now() < until })
		lose()
		if last := s.lastAnswer(s.a); last > nodelog.AnchorTime {
			s.t.Errorf("a write was acknowledged %s after the loss", last)
		}
		s.Run(time.Minute)
	})
}

func TestNothingIsAcknowledgedByAStoreThatComesBackWithoutTheLog(t *testing.T) {
	playLosses(t, func(s *script, lose func()) {
		s.Cut("h1", "store", nodelog.AnchorTime)
		s.Run(time.Second)
		lose()
		if last := s.lastAnswer(s.a); last > 0 {
			s.t.Errorf("a write was acknowledged %s after the loss", last)
		}
	})
}

func TestAnAppendDoesNotWaitForALateCheck(t *testing.T) {
	play(t, func(s *script) {
		s.once(s.a, "GET", "nodes/a", func(f *world.Fate) { f.Lost = true })
		for began := s.Now(); s.Now()-began < 2*nodelog.AnchorTime; s.Run(100 * time.Millisecond) {
			sent := s.Now()
			if s.must(s.wait(s.write(s.a))); s.Now()-sent > 200*time.Millisecond {
				t.Fatalf("a write took %s", s.Now()-sent)
			}
		}
	})
}

// A deleted fleet's stray node must fall silent within LastAnswer, however slow the store is.
func TestASlowStoreAcknowledgesNoWriteThatComesLongAfterTheLastCheck(t *testing.T) {
	for name, blind := range map[string]func(*script){
		"of the node": func(s *script) { s.while(s.a.Process, "GET", "nodes/", lost) },
		"of its relay": func(s *script) {
			s.while(s.relayAt("r0").Process, "GET", "relays/", lost)
			s.while(s.relayAt("r0").Process, "PUT", "relays/", lost)
			s.while(s.a.Process, "PUT", "log/", lost)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOnLanes(t, oneRelay, func(s *script) {
				checks := func() int { return s.count(nil, "PUT", "relays/") }
				if name == "of the node" {
					checks = func() int { return s.count(s.a, "GET", "nodes/") }
					s.steer()(passage{delay: 4 * time.Second}) // Its relay still saves at once.
				} else {
					s.slowStore(4 * time.Second)
				}
				s.keepWriting(s.a, 30*time.Second)
				for before := checks(); checks() == before; {
					s.keepWriting(s.a, 1)
				}
				blind(s)
				s.keepWriting(s.a, nodelog.AnchorTime+100*time.Millisecond)
				write := s.write(s.a)
				s.Run(nodelog.LastAnswer - nodelog.AnchorTime)
				if name == "of the node" && s.wait(s.ask(s.a, request{cell: "unwritten"})) == nil {
					t.Error("a read was answered")
				}
				if s.wait(write) == nil {
					t.Error("a write was acknowledged")
				}
			})
		})
	}
}
