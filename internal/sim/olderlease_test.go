package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/remote"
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

func TestALeaseFromBeforeALargeCommitIsDamage(t *testing.T) {
	playTuned(t, func(s *simulation) {
		smallLog(s)
		neverTrim(s)
	}, func(s *script) {
		ctx, key := context.Background(), lease.Key(keyspace.Root)
		older, err := s.objects.Get(ctx, key)
		s.must(errors.Join(err, s.rewrite(s.a, "large", 0, 100_000)))
		s.Run(100 * time.Millisecond)
		s.a.Kill()
		s.oracle.damageIsExpected = true
		s.must(s.objects.Delete(ctx, key))
		s.put(key, older.Data)
		s.expectDamage()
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
