package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

func TestThePastIsBackOnceItsCatalogIs(t *testing.T) {
	play(t, func(s *script) {
		ctx := context.Background()
		s.Run(10 * time.Second)
		before := s.say(s.a, "y", "early")
		s.say(s.a, "y", "late")
		s.writeMany(s.a, 60)
		want, err := s.past(s.a, "y", before)
		s.must(err)
		s.pass(s.a, s.b, false)
		s.Run(time.Second)
		key := s.archivesOf(s.leases(0)[0])[0]
		saved, err := s.objects.Get(ctx, key)
		s.must(errors.Join(err, s.objects.Delete(ctx, key)))

		compactAndSweep := func() {
			s.Run(10 * time.Second)
			s.writeMany(s.b, 100)
			s.Run(20 * time.Second)
		}
		compactAndSweep()
		if _, err := s.past(s.b, "y", before); !errors.Is(err, record.ErrDamaged) {
			t.Fatalf("without its catalog, the past is read with %v", err)
		}
		_, err = s.objects.Put(ctx, key, saved.Data, bucket.Condition{})
		s.must(err)
		for range 2 {
			if got, err := s.past(s.b, "y", before); err != nil || string(got) != string(want) {
				t.Fatalf("got %q and %v, want %q", got, err, want)
			}
			compactAndSweep()
		}
	})
}

func TestAPurgeSparesTheNextLifeThatALostCatalogHides(t *testing.T) {
	play(t, func(s *script) {
		ctx := context.Background()
		s.Run(10 * time.Second)
		s.say(s.a, "y", "private")
		s.say(s.a, "y", "")
		reborn := s.say(s.a, "y", "second life")
		s.say(s.a, "y", "later")
		s.writeMany(s.a, 60)
		s.pass(s.a, s.b, false)
		s.Run(time.Second)
		key := s.archivesOf(s.leases(0)[0])[0]
		saved, err := s.objects.Get(ctx, key)
		s.must(errors.Join(err, s.objects.Delete(ctx, key)))
		s.Run(10 * time.Second)
		s.writeMany(s.b, 100)
		s.Run(20 * time.Second)

		s.erase(s.b, "y")
		s.erase(s.b, "y")
		s.must(s.wait(background(func() error { return s.b.engine.SweepPacks(s.b.Context(), keyspace.HashOf("y")) })))
		if left := s.mentions("private"); len(left) > 0 {
			t.Errorf("the first life is in %v", left)
		}
		_, err = s.objects.Put(ctx, key, saved.Data, bucket.Condition{})
		s.must(err)
		s.expectPast(s.b, "y", reborn, "second life")
	})
}
