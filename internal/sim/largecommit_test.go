package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/owner"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/sim/world"
)

// slowUploads takes a time for each byte of a PUT, as S3 does on each connection. No PUT waits for another.
type slowUploads struct {
	bucket.Bucket
	clock   clock.Clock
	perByte time.Duration
}

func (b slowUploads) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	if err := clock.Sleep(ctx, b.clock, time.Duration(len(data))*b.perByte); err != nil {
		return "", err
	}
	return b.Bucket.Put(ctx, key, data, when)
}

// randomFile returns a file that does not compress, and the patch that makes it.
func randomFile(seed byte, size int) ([]byte, patch.Patch) {
	file := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(file) // It never fails.
	return file, patch.Patch{Size: int64(size), Extents: []patch.Extent{{Data: file}}}
}

// secret returns a patch that is large beyond smallLog, and whose text can be found in the store.
func secret(text string) ([]byte, patch.Patch) {
	file, p := randomFile(0, 700)
	copy(file, text)
	return file, p
}

// smallLog makes a commit of a few hundred bytes large.
func smallLog(s *simulation) { s.tuning.LoggedBytes = 500 }

func (s *script) commitLater(n *node, cell string, p patch.Patch) pending {
	return background(func() error { return s.commitTo(n.Context(), n.engine, cell, p) })
}

func (s *script) expectFile(n *node, cell string, want []byte) {
	s.t.Helper()
	unchanged := patch.Patch{Keep: int64(len(want)), Size: int64(len(want))}
	s.must(s.wait(background(func() error { return compareAndChange(n, cell, want, unchanged) })))
}

// expectRecovered kills a, and reads a cell from another host.
func (s *script) expectRecovered(cell string, want []byte) {
	s.t.Helper()
	s.a.Kill()
	s.must(s.wait(s.recover(s.a, s.b)))
	s.expectFile(s.b, cell, want)
}

// The store is slowed so that 16 MB take five seconds, as 400 MB do on S3.
func TestALargeCommitDelaysNoOtherCellNorTheHeartbeat(t *testing.T) {
	playTuned(t, func(s *simulation) {
		s.tuning = owner.DefaultTuning(2<<30, 1<<30)
		s.queue.Bucket = slowUploads{s.queue.Bucket, s.store, 300 * time.Nanosecond}
	}, func(s *script) {
		s.say(s.a, "huge", "a commit that is still in the log")
		file, backfill := randomFile(1, 16<<20)
		_, upload := randomFile(2, 3<<20)
		huge := s.commitLater(s.a, "huge", backfill)
		s.Run(100 * time.Millisecond)
		other := s.commitLater(s.a, "other", upload)
		var longest, lag time.Duration
		for otherEnded := false; len(huge) == 0; s.Run(100 * time.Millisecond) {
			if otherEnded = otherEnded || len(other) > 0; !otherEnded && s.Now() > 5*time.Second {
				t.Error("a large commit of the same range waits for a larger one")
				otherEnded = true
			}
			lag = max(lag, s.report(s.a).Storage.LogLag)
			began := s.Now()
			s.must(s.wait(s.write(s.a)))
			longest = max(longest, s.Now()-began)
		}
		s.must(errors.Join(s.wait(huge), s.wait(other)))
		if t.Logf("the longest of %d writes took %s", s.lastID, longest); longest > 100*time.Millisecond || lag > 100*time.Millisecond {
			t.Errorf("a small write took %s, and the log was %s behind", longest, lag)
		}
		s.expectRecovered("huge", file)
	})
}

func TestARangeMovesOrSplitsWithoutWaitingForALargeCommit(t *testing.T) {
	for name, change := range map[string]func(*script) *node{
		"handoff": func(s *script) *node { s.must(s.wait(s.handoff(s.a, s.b))); return s.b },
		"split":   func(s *script) *node { s.split(s.a, 0); return s.a },
	} {
		t.Run(name, func(t *testing.T) {
			playTuned(t, smallLog, func(s *script) {
				s.say(s.a, "large", "before")
				s.once(s.a, "PUT", "packs/", func(f *world.Fate) { f.There = 1500 * time.Millisecond })
				_, p := secret("never")
				began, commit := s.Now(), s.commitLater(s.a, "large", p)
				s.Run(10 * time.Millisecond)
				holder := change(s)
				if _, moved := errors.AsType[*engine.MovedError](s.wait(commit)); !moved || s.Now()-began > time.Second {
					t.Errorf("after %s, moved is %t", s.Now()-began, moved)
				}
				s.Run(2 * time.Second)
				s.expectFile(holder, "large", []byte("before"))
				s.must(s.awaitTidy(0, tidyWithin))
			})
		})
	}
}

// slowToAnswer starts a large commit whose pack is in the store long before its node hears so.
func (s *script) slowToAnswer(cell string, p patch.Patch) pending {
	s.once(s.a, "PUT", "packs/", func(f *world.Fate) { f.Back = 1900 * time.Millisecond })
	defer s.Run(50 * time.Millisecond)
	return s.commitLater(s.a, cell, p)
}

func TestAnErasureBesideALargeCommitSparesItsPack(t *testing.T) {
	playTuned(t, smallLog, func(s *script) {
		s.say(s.a, "victim", "private")
		s.say(s.a, "victim", "")
		file, p := secret("kept")
		commit := s.slowToAnswer("large", p)
		s.must(s.wait(background(func() error { return s.a.engine.Erase(s.a.Context(), "victim") })))
		if len(commit) > 0 {
			t.Error("the erasure has waited for the upload")
		}
		for _, key := range s.mentions("private") {
			if strings.HasPrefix(key, "packs/") {
				t.Errorf("the erased bytes are in %s", key)
			}
		}
		s.must(s.wait(commit))
		s.expectRecovered("large", file)
	})
}

func TestASweepThatBeganEarlierSparesALargeCommit(t *testing.T) {
	playTuned(t, smallLog, func(s *script) {
		s.once(s.a, "LIST", "packs/", func(f *world.Fate) { f.There = time.Second })
		sweep := background(func() error { return s.a.engine.SweepPacks(s.a.Context(), keyspace.HashOf("large")) })
		s.Run(10 * time.Millisecond)
		file, p := secret("kept")
		s.must(errors.Join(s.wait(s.commitLater(s.a, "large", p)), s.wait(sweep)))
		s.expectRecovered("large", file)
	})
}

// refusesWhatItSaves stands for an upload whose first attempt lands unheard, and whose second is refused.
type refusesWhatItSaves struct{ bucket.Bucket }

func (b refusesWhatItSaves) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	etag, err := b.Bucket.Put(ctx, key, data, when)
	if strings.HasPrefix(key, "packs/") {
		return "", bucket.ErrRefused
	}
	return etag, err
}

func TestAnErasureTakesThePackOfALargeCommitThatFailed(t *testing.T) {
	playTuned(t, func(s *simulation) {
		smallLog(s)
		s.queue.Bucket = refusesWhatItSaves{s.queue.Bucket}
	}, func(s *script) {
		_, p := secret("private")
		if err := s.wait(s.commitLater(s.a, "victim", p)); !errors.Is(err, engine.ErrOverloaded) || len(s.mentions("private")) == 0 {
			t.Fatalf("got %v, and the bytes are in %v", err, s.mentions("private"))
		}
		s.erase(s.a, "victim")
		if keys := s.mentions("private"); len(keys) > 0 {
			t.Errorf("the bytes are in %v", keys)
		}
	})
}

func TestNoCommitPassesALargeOneOfItsCell(t *testing.T) {
	playTuned(t, smallLog, func(s *script) {
		file, p := secret("first")
		commit := s.slowToAnswer("large", p)
		if s.wait(s.commitLater(s.a, "large", patch.Patch{Size: 1})) == nil {
			t.Error("a second transaction has committed")
		}
		s.must(s.wait(commit))
		s.expectRecovered("large", file)
	})
}

func TestALargeCommitEmptiesItsCellOnlyIfItIsSaved(t *testing.T) {
	for _, saved := range []bool{false, true} {
		t.Run(fmt.Sprint(saved), func(t *testing.T) {
			playTuned(t, smallLog, func(s *script) {
				s.say(s.a, "large", "private")
				file, p := secret("afresh")
				if !saved {
					file = []byte("private")
					s.once(s.a, "PUT", "leases/", func(f *world.Fate) { f.Lost = true })
				}
				background(func() error {
					txn, err := s.a.engine.Begin(s.a.Context(), "large")
					if err == nil {
						_, err = txn.Commit(&engine.Change{Patch: p, Afresh: true, Origin: cellops.Origin{Maker: cellops.ByApp}})
					}
					return err
				})
				s.Run(time.Second)
				s.expectRecovered("large", file)
				s.erase(s.b, "large") // It stops where the cell was last emptied.
				s.must(s.awaitTidy(0, tidyWithin))
				if keys := s.mentions("private"); saved != (len(keys) == 0) {
					t.Errorf("the earlier bytes are in %v", keys)
				}
			})
		})
	}
}

// A merge takes longer than the time between two commits, each of which would interrupt it.
func TestAStreamOfLargeCommitsDoesNotStarveCompaction(t *testing.T) {
	playTuned(t, func(s *simulation) {
		smallLog(s)
		s.tuning.PartBytes = 1 << 20
		s.queue.Bucket = slowUploads{s.queue.Bucket, s.store, 10 * time.Microsecond}
	}, func(s *script) {
		s.Run(10 * time.Second)
		const writers = 4
		for w := range writers {
			go func() {
				for i := 0; s.a.Context().Err() == nil; i++ {
					_, p := randomFile(byte(i), 2000)
					_ = s.commitTo(s.a.Context(), s.a.engine, fmt.Sprint("cell", w, "-", i%8), p) // The lease shows how many were made.
				}
			}()
		}
		most := 0
		for range 100 {
			s.Run(100 * time.Millisecond)
			most = max(most, len(s.leases(0)[0].Packs))
		}
		l, err := s.findLease(keyspace.Root, 0)
		if s.must(err); most > 32+3*writers || l.Revision < 100 {
			t.Errorf("the range had up to %d packs, in %d revisions", most, l.Revision)
		}
	})
}

func TestLargeCommitsAreRefusedOnceMemoryIsFull(t *testing.T) {
	playTuned(t, func(s *simulation) {
		smallLog(s)
		s.tuning.TailBytes = 20_000
		s.queue.Bucket = slowUploads{s.queue.Bucket, s.store, 10 * time.Microsecond}
	}, func(s *script) {
		for range 2 {
			var commits []pending
			for i, size := range []int{100_000, 4000, 4000, 4000} { // The largest takes no room, and two more fit.
				_, p := randomFile(byte(i), size)
				commits = append(commits, s.commitLater(s.a, fmt.Sprint("cell", i), p))
				s.Run(5 * time.Millisecond)
			}
			s.must(s.wait(s.write(s.a)))
			if err := s.wait(commits[3]); !errors.Is(err, engine.ErrOverloaded) {
				t.Errorf("got %v", err)
			}
			s.must(errors.Join(s.wait(commits[0]), s.wait(commits[1]), s.wait(commits[2])))
		}
	})
}

func TestALargeCommitIsReadAtOnceThroughTheCache(t *testing.T) {
	playTuned(t, func(s *simulation) { s.tuning.LoggedBytes, s.tuning.CacheBytes = 500, 1<<30 }, func(s *script) {
		file, p := randomFile(0, 4*pack.BlockSize)
		s.must(s.wait(s.commitLater(s.a, "large", p)))
		written, _ := randomFile(1, 1000)
		for _, p := range []patch.Patch{
			{Keep: p.Size, Size: p.Size, Extents: []patch.Extent{{Offset: pack.BlockSize - 1, Data: written}}},
			{Keep: 3*pack.BlockSize - 1, Size: p.Size, Extents: []patch.Extent{{Data: written}}},
		} {
			s.must(s.wait(background(func() error { return compareAndChange(s.a, "large", file, p) })))
			file = p.Apply(slices.Clone(file))
		}
		s.expectFile(s.a, "large", file)
	})
}

// A large commit is stamped before its upload, so the seconds that pass meanwhile are already after it.
func TestThePastWaitsForALargeCommitThatIsStampedInIt(t *testing.T) {
	for name, check := range map[string]func(s *script, before cellops.Point, file []byte){
		"its cell's state": func(s *script, _ cellops.Point, file []byte) {
			if got, err := s.past(s.a, "large", cellops.Point{At: s.wall()}); err != nil || !slices.Equal(got, file) {
				s.t.Errorf("the cell had %.20q (%v), and a later read of that second will show the commit", got, err)
			}
		},
		"its range's steps": func(s *script, before cellops.Point, _ []byte) {
			var written []cellops.CellSteps
			s.must(s.wait(background(func() (err error) {
				written, err = s.a.engine.StepsIn(s.a.Context(), keyspace.Root, before)
				return err
			})))
			if len(written) != 1 {
				s.t.Errorf("a restore would find %v, and leave the commit", written)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			playTuned(t, smallLog, func(s *script) {
				before := s.say(s.a, "large", "before")
				file, p := secret("after")
				commit := s.slowToAnswer("large", p)
				s.Run(1100 * time.Millisecond)
				if s.expectPast(s.a, "other", before, ""); len(commit) > 0 {
					t.Fatal("another cell's past has waited for the upload")
				}
				check(s, before, file)
				s.must(s.wait(commit))
			})
		})
	}
}

// The large commits queue for the range's turn, so the checkpointer seldom finds it free.
func TestAStreamOfLargeCommitsDoesNotStarveCheckpoints(t *testing.T) {
	playTuned(t, func(s *simulation) {
		s.tuning = owner.DefaultTuning(256<<20, 1<<30)
		s.tuning.LoggedBytes, s.tuning.CheckpointBytes, s.tuning.TailBytes = 5000, 100_000, 400_000
		s.queue.Bucket = slowUploads{s.queue.Bucket, s.store, time.Microsecond}
	}, func(s *script) {
		s.Run(10 * time.Second)
		var made atomic.Int64
		for w := range 12 {
			go func() {
				for i := 0; s.a.Context().Err() == nil; i++ {
					_, p := randomFile(byte(i), 6000)
					if s.commitTo(s.a.Context(), s.a.engine, fmt.Sprint("cell", w, "-", i%8), p) == nil {
						made.Add(1)
					}
				}
			}()
		}
		var file []byte
		for i := range 1000 {
			var p patch.Patch
			file, p = randomFile(byte(i), 1000)
			s.must(s.wait(s.commitLater(s.a, "small", p)))
			s.Run(10 * time.Millisecond)
		}
		if made.Load() < 300 {
			t.Errorf("only %d large commits were made", made.Load())
		}
		s.expectRecovered("small", file)
	})
}

// While the deletion is only in the log, a merge frees nothing, and is due again after each large commit.
func TestLargeCommitsAfterADeletionDoNotMergeTheSameBytesAgain(t *testing.T) {
	playTuned(t, func(s *simulation) {
		s.tuning = owner.DefaultTuning(2<<30, 1<<30)
		smallLog(s)
	}, func(s *script) {
		_, deleted := randomFile(0, 1<<20)
		s.must(s.wait(s.commitLater(s.a, "deleted", deleted)))
		s.say(s.a, "deleted", "")
		file, p := secret("kept")
		s.must(s.wait(s.commitLater(s.a, "large", p)))
		s.Run(10 * time.Second)
		for _, left := range s.leases(0)[0].Packs {
			if left.Size >= deleted.Size {
				t.Errorf("a pack of revision %d still has %d bytes", left.Revision, left.Size)
			}
		}
		s.expectRecovered("large", file)
	})
}
