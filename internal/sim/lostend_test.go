package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
)

// loseEnd has node a make 30 writes and die after some time, and the store lose the slots under a prefix that came after the first ten.
func (s *script) loseEnd(prefix string, after time.Duration, die func()) {
	s.writeMany(s.a, 10)
	s.Run(3 * time.Second)
	kept := s.keys(prefix)
	s.writeMany(s.a, 20)
	s.Run(after)
	die()
	s.Run(time.Second)
	s.oracle.damageIsExpected = true
	lost := slices.DeleteFunc(s.keys(prefix), func(key string) bool { return slices.Contains(kept, key) })
	s.must(s.objects.Delete(context.Background(), lost...))
}

// expectDamage has node a recovered as by a leader that has never had a report from it.
func (s *script) expectDamage() {
	s.t.Helper()
	if err := s.wait(s.recover(s.a, s.b)); !errors.Is(err, record.ErrDamaged) || s.wait(s.read(s.b)) == nil {
		s.t.Errorf("the recovery ended with %v, and the cell is served without its last writes", err)
	}
}

func neverTrim(s *simulation) { s.tuning.CheckpointSlots = 1000 }

func TestALostEndIsNoticedWithoutAnyReport(t *testing.T) {
	t.Run("in the node's own slots", func(t *testing.T) {
		playTuned(t, neverTrim, func(s *script) {
			s.loseEnd("log/a/", 2*time.Second, s.a.Kill)
			s.expectDamage()
		})
	})
	t.Run("in a lane whose relay died too", func(t *testing.T) {
		playOnLanes(t, oneRelay, func(s *script) {
			s.loseEnd("lanes/", 2*time.Second, func() {
				s.a.Kill()
				s.relayAt("r0").Kill()
			})
			s.expectDamage()
		})
	})
	// With few writes, the lease also shows how far the log went. With many, the trim mark has passed it.
	for _, writes := range []int{10, 100} {
		t.Run(fmt.Sprintf("of a log whose record has only a trim mark, %d writes after its last pack", writes), func(t *testing.T) {
			play(t, func(s *script) {
				s.writeMany(s.a, 20)
				s.lose(s.a, "PUT", "packs/")
				s.writeMany(s.a, writes)
				s.a.Kill()
				s.Run(time.Second)
				s.oracle.damageIsExpected = true
				ctx, key := context.Background(), nodelog.StateKey("a")
				state, err := record.Read[nodelog.State](ctx, s.truth(), key)
				s.must(err)
				state.Value.Saved = 0 // An earlier build does not write it.
				_, err = record.Swap(ctx, s.truth(), key, state, state.Value)
				s.must(errors.Join(err, s.objects.Delete(ctx, s.keys("log/a/")...)))
				s.expectDamage()
			})
		})
	}
}

// The node is still writing when it dies, so its newest writes may go unnoticed, but no older ones.
func TestALostEndIsNoticedWhileWritesGoOn(t *testing.T) {
	playTuned(t, neverTrim, func(s *script) {
		s.writeMany(s.a, 100)
		kept := s.keys("log/a/")
		for began := s.Now(); s.Now()-began < 2*time.Second; {
			s.writeMany(s.a, 1)
		}
		s.a.Kill()
		s.Run(time.Second)
		s.oracle.damageIsExpected = true
		s.must(s.objects.Delete(context.Background(), s.keys("log/a/")[len(kept):]...))
		s.expectDamage()
	})
}

func TestRecordingALogsEndCostsLittle(t *testing.T) {
	const span = time.Minute
	swaps := func(s *script, prefix string, pause time.Duration) (count int) {
		sent := len(s.sent)
		for began := s.Now(); s.Now()-began < span; s.Run(min(pause, span)) {
			if pause < span {
				s.must(s.wait(s.write(s.a)))
			}
		}
		for _, m := range s.sent[sent:] {
			if m.Verb == "PUT" && strings.HasPrefix(m.Subject, prefix) {
				count++
			}
		}
		s.t.Logf("%d PUTs to %s in a minute, with %s between writes", count, prefix, pause)
		return count
	}
	t.Run("own slots", func(t *testing.T) {
		playTuned(t, func(s *simulation) { s.tuning.CheckpointSlots, s.tuning.CheckpointBytes = 100_000, 1<<30 }, func(s *script) {
			idle := swaps(s, "nodes/a", span)
			swaps(s, "nodes/a", time.Second)
			if busy := swaps(s, "nodes/a", 100*time.Millisecond); idle > 2 || busy > 41 {
				t.Errorf("an idle node swapped its record %d times, and a busy one %d", idle, busy)
			}
		})
	})
	t.Run("a lane", func(t *testing.T) {
		playOnLanes(t, oneRelay, func(s *script) {
			idle, busy := swaps(s, "relays/", span), swaps(s, "relays/", 100*time.Millisecond)
			if node := swaps(s, "nodes/a", time.Second); idle > 15 || busy > 61 || node > 10 {
				t.Errorf("an idle lane's record was swapped %d times, a busy one's %d, and its node's %d", idle, busy, node)
			}
		})
	})
}

func TestANodeThatFindsItsRecordLostInASwapSaysThatTheStoreIsBehind(t *testing.T) {
	for name, prepare := range losses {
		t.Run(name, func(t *testing.T) {
			playTuned(t, neverTrim, func(s *script) {
				lose := prepare(s)
				s.writeMany(s.a, 3)
				s.Run(3 * time.Second)
				s.oracle.damageIsExpected = true
				s.lose(s.a, "GET", "log/") // Its other checks hang.
				lose()
				s.lastAnswer(s.a)
				if cause := context.Cause(s.a.engine.Context()); !errors.Is(cause, bucket.ErrBehind) || !errors.Is(cause, record.ErrLost) {
					t.Errorf("the node's engine ended with %v", cause)
				}
			})
		})
	}
}

// The record and the last report are behind the log's true end, so a fencer cannot tell where that is until the slots are back.
func TestEveryWriteIsBackOnceALostEndIs(t *testing.T) {
	scene := func(prefix string, die func(*script)) func(*script) {
		return func(s *script) {
			ctx, objects, lost := context.Background(), s.objects.(*auditedBucket).Bucket, map[string][]byte{}
			s.writeMany(s.a, 10)
			kept := s.keys(prefix)
			s.writeMany(s.a, 47)
			die(s)
			s.Run(time.Second)
			s.oracle.damageIsExpected = true
			for _, key := range slices.DeleteFunc(s.keys(prefix), func(key string) bool { return slices.Contains(kept, key) }) {
				object, err := objects.Get(ctx, key)
				s.must(errors.Join(err, objects.Delete(ctx, key)))
				lost[key] = object.Data
			}
			s.expectDamage()
			for key, data := range lost {
				_, err := objects.Put(ctx, key, data, bucket.Condition{})
				s.must(err)
			}
			s.Run(31 * time.Second) // A lane that has been read stays in memory for so long.
			s.must(s.wait(s.recover(s.a, s.b)))
			s.must(s.wait(s.read(s.b))) // The oracle checks what it returns.
		}
	}
	t.Run("in the node's own slots", func(t *testing.T) {
		playTuned(t, neverTrim, scene("log/a/", func(s *script) { s.a.Kill() }))
	})
	t.Run("in a lane", func(t *testing.T) {
		playOnLanes(t, oneRelay, scene("lanes/", func(s *script) {
			s.a.Kill()
			s.relayAt("r0").Kill()
		}))
	})
}
