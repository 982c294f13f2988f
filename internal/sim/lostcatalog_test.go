package sim

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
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

// purge deletes a cell as a purge does, which leaves a remnant.
func (s *script) purge(n *node, cell string) {
	s.t.Helper()
	s.must(s.wait(background(func() error {
		txn, err := n.engine.Begin(n.Context(), cell)
		if err != nil {
			return err
		}
		remnant := patch.Patch{Size: 4, Extents: []patch.Extent{{Data: []byte("mark")}}}
		proof, err := txn.Commit(&engine.Change{Patch: remnant, Afresh: true, Schema: cellops.NoSchema, Origin: cellops.Origin{Maker: cellops.ByOperator, Impact: cellops.Replaced}})
		if err != nil {
			return err
		}
		return proof.Wait(n.Context())
	})))
}

// hideHistory moves the range from a to b, and has b hide all its history behind a stand-in. It returns what puts the catalog back.
func (s *script) hideHistory() (putBack func()) {
	s.t.Helper()
	ctx := context.Background()
	s.Run(10 * time.Second)
	s.writeMany(s.a, 60)
	s.pass(s.a, s.b, false)
	s.Run(time.Second)
	key := s.archivesOf(s.leases(0)[0])[0]
	saved, err := s.objects.Get(ctx, key)
	s.must(errors.Join(err, s.objects.Delete(ctx, key)))
	s.Run(10 * time.Second)
	s.writeMany(s.b, 100)
	s.Run(20 * time.Second)
	return func() {
		_, err = s.objects.Put(ctx, key, saved.Data, bucket.Condition{})
		s.must(err)
	}
}

func (s *script) sweepFor(n *node, cell string) {
	s.t.Helper()
	s.must(s.wait(background(func() error { return n.engine.SweepPacks(n.Context(), keyspace.HashOf(cell)) })))
}

func TestAPurgeSparesANextLifeThatHasEndedBehindALostCatalog(t *testing.T) {
	for name, step := range map[string]func(*script){
		"its last erasure": func(s *script) { s.erase(s.b, "y") },
		"a late sweep":     func(s *script) { s.sweepFor(s.b, "y") },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *script) {
				s.Run(10 * time.Second)
				s.say(s.a, "y", "private")
				s.purge(s.a, "y")
				s.erase(s.a, "y")
				reborn := s.say(s.a, "y", "second life")
				s.say(s.a, "y", "")
				putBack := s.hideHistory()
				step(s)
				putBack()
				s.expectPast(s.b, "y", reborn, "second life")
			})
		})
	}
}

func TestAPartThatLandsLateAmongHiddenOnesDoesNotOutlastAPurge(t *testing.T) {
	for _, then := range []string{"used again at once", "erased and used again", "used again and deleted", "erased"} {
		t.Run(then, func(t *testing.T) {
			play(t, func(s *script) {
				ctx := context.Background()
				s.Run(10 * time.Second)
				s.say(s.a, "y", "private")
				s.say(s.a, "y", "changed")
				s.writeMany(s.a, 60)
				s.Run(10 * time.Second)
				s.purge(s.a, "y")
				// The parts as they are now land once more, under the names of abandoned compactions.
				late := map[string][]byte{}
				for _, key := range s.archivesOf(s.leases(0)[0])[1:] {
					object, err := s.objects.Get(ctx, key)
					s.must(err)
					name, _ := lease.ParseArchive(key)
					name.Sum++
					late[name.Key()] = renamedPart(object.Data, name.Sum)
				}
				s.erase(s.a, "y")
				if then != "used again at once" {
					s.say(s.a, "y", "")
					s.erase(s.a, "y")
				}
				var reborn cellops.Point
				if then != "erased" {
					reborn = s.say(s.a, "y", "second life")
					s.say(s.a, "y", "later")
				}
				if then == "used again and deleted" {
					s.say(s.a, "y", "")
				}
				putBack := s.hideHistory()
				for key, data := range late {
					s.put(key, data)
				}
				if len(s.mentions("private")) == 0 {
					t.Fatal("no late part has the first life")
				}
				s.sweepFor(s.b, "y")
				if left := s.mentions("private"); len(left) > 0 {
					t.Errorf("the first life is in %v", left)
				}
				if putBack(); then != "erased" {
					s.expectPast(s.b, "y", reborn, "second life")
				}
			})
		})
	}
}

func TestAHiddenPartThatLandsAfterAPurgesLastSweepGoesWithinTheHour(t *testing.T) {
	t.Run("the name stays unused", func(t *testing.T) { landHiddenPartLate(t, false) })
	t.Run("the name is used again", func(t *testing.T) { landHiddenPartLate(t, true) })
}

func landHiddenPartLate(t *testing.T, usedAgain bool) {
	play(t, func(s *script) {
		s.Run(10 * time.Second)
		s.say(s.a, "y", "private")
		s.say(s.a, "y", "changed")
		s.writeMany(s.a, 60)
		s.Run(10 * time.Second)
		late := map[string][]byte{}
		for _, key := range s.archivesOf(s.leases(0)[0])[1:] {
			object, err := s.objects.Get(context.Background(), key)
			s.must(err)
			name, _ := lease.ParseArchive(key)
			name.Sum++
			late[name.Key()] = renamedPart(object.Data, name.Sum)
		}
		s.say(s.a, "y", "")
		s.erase(s.a, "y")
		expectSecondLife := func() {}
		if usedAgain {
			reborn := s.say(s.a, "y", "second life")
			s.say(s.a, "y", "later")
			expectSecondLife = func() { s.expectPast(s.b, "y", reborn, "second life") }
		}
		putBack := s.hideHistory()
		s.sweepFor(s.b, "y")
		for key, data := range late {
			s.put(key, data)
		}
		s.writeMany(s.b, 100)
		for _, more := range []time.Duration{time.Hour + time.Minute, time.Hour} {
			s.Run(more)
			if left := s.mentions("private"); len(left) > 0 {
				t.Errorf("at %v, the purged cell is in %v", s.Now(), left)
			}
		}
		putBack()
		expectSecondLife()
	})
}

func TestAStandInSparesOnlyWhatItMayHide(t *testing.T) {
	testkit.Slow(t)
	play(t, func(s *script) {
		before := s.say(s.a, "y", "early")
		s.say(s.a, "y", "late")
		putBack := s.hideHistory()
		late, _ := lease.ParseArchive(s.archivesOf(s.leases(0)[0])[0])
		late.IsCatalog = false
		s.put(late.Key(), []byte("abandoned"))
		s.writeMany(s.b, 100)
		s.Run(2 * time.Hour)
		if left := s.mentions("abandoned"); len(left) > 0 {
			t.Errorf("%v is not swept", left)
		}
		putBack()
		s.expectPast(s.b, "y", before, "early")
	})
}

// renamedPart returns a part whose head has another sum.
func renamedPart(data []byte, sum uint64) []byte {
	const atSum, atLength, atChecksum, atIndex = 1, 9, 13, 17
	data = slices.Clone(data)
	binary.BigEndian.PutUint64(data[atSum:], sum)
	index := data[atIndex:][:binary.BigEndian.Uint32(data[atLength:])]
	binary.BigEndian.PutUint32(data[atChecksum:], crc32.ChecksumIEEE(slices.Concat(data[:atChecksum], index)))
	return data
}
