package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
)

func TestACellThatIsTooLargeForOneObjectSpansPacks(t *testing.T) {
	const objectBytes, size = 3 * pack.BlockSize, 7*pack.BlockSize + 100
	for _, disk := range []int64{1 << 30, 2 * pack.BlockSize} {
		playTuned(t, func(s *simulation) {
			s.queue.Bucket = smallObjects{s.queue.Bucket, objectBytes}
			s.tuning.MergedBytes, s.tuning.DiskBytes, s.tuning.LoggedBytes, s.tuning.TailBytes = 2*pack.BlockSize, disk, 100_000, 64<<20
			s.tuning.ExpiryLag, s.tuning.SendRate = 20*time.Second, 1<<30
		}, func(s *script) {
			var file []byte
			past := map[cellops.Point][]byte{}
			var points []cellops.Point
			check := func(n *node) {
				t.Helper()
				s.expectFile(n, "huge", file)
				for i, at := range points {
					if got, err := s.past(n, "huge", at); err != nil || !bytes.Equal(got, past[at]) {
						t.Fatalf("state %d of %d is wrong on %s, with %d bytes (%v)", i, len(points), n.name(), len(got), err)
					}
				}
			}
			noise := func(seed byte, offset, length int64) patch.Extent {
				data, _ := randomFile(seed, int(length))
				return patch.Extent{Offset: offset, Data: data}
			}
			for i, p := range []patch.Patch{
				{Size: size, Extents: []patch.Extent{noise(1, 0, size)}},
				{Keep: size, Size: size, Extents: []patch.Extent{noise(2, 2*pack.BlockSize-5, 10), noise(3, size-10, 10)}},
				{Keep: size, Size: size, Extents: []patch.Extent{noise(4, 1000, 5*pack.BlockSize)}},
				{Keep: 3*pack.BlockSize + 1, Size: size, Extents: []patch.Extent{noise(5, 4*pack.BlockSize, 3*pack.BlockSize)}},
			} {
				s.must(s.wait(s.commitLater(s.a, "huge", p)))
				at := s.say(s.a, heavyCell(i), "a neighbour")
				file, points = p.Apply(bytes.Clone(file)), append(points, at)
				past[at] = file
				var steps cellops.Steps
				s.must(s.wait(background(func() (err error) {
					steps, err = s.a.engine.Steps(s.a.Context(), "huge", cellops.Point{BeforeRelease: 1})
					return err
				})))
				if commits := steps[len(steps)-1].To; steps.Commits() != commits {
					t.Fatalf("%d commits have the steps %+v", commits, steps)
				}
				check(s.a)
				if s.Run(time.Minute); slices.ContainsFunc(s.leases(0)[0].Packs, func(p lease.Pack) bool { return p.Fresh }) {
					t.Fatalf("commit %d has not been merged", i)
				}
			}
			s.say(s.a, heavyCell(0), "")
			s.erase(s.a, heavyCell(0))
			s.must(s.wait(s.handoff(s.a, s.b)))
			check(s.b)
			s.b.Kill()
			s.must(s.wait(s.recover(s.b, s.c)))
			s.split(s.c, 0)
			s.Run(time.Minute)
			check(s.c)
			s.expectFile(s.c, heavyCell(1), []byte("a neighbour"))
			s.say(s.c, "huge", "")
			if s.erase(s.c, "huge"); len(s.mentions(string(file[6*pack.BlockSize:][:32]))) > 0 {
				t.Error("the cell's last pack has outlasted its erasure")
			}
		})
	}
}

// The store is slowed so that a merge of some megabytes takes as long as one of gigabytes does.
func TestWritesAndSweepsGoOnBesideALongCompaction(t *testing.T) {
	testkit.Slow(t)
	const size, grown = 48 << 20, 2000
	playTuned(t, func(s *simulation) {
		smallLog(s)
		s.queue.Bucket = slowUploads{s.queue.Bucket, s.store, 200 * time.Nanosecond}
		s.tuning.MergedBytes, s.tuning.DiskBytes, s.tuning.TailBytes, s.tuning.ExpiryLag = 4<<20, 1<<30, 1<<30, 30*time.Second
	}, func(s *script) {
		file, first := randomFile(1, size)
		s.must(s.wait(s.commitLater(s.a, "huge", first)))
		uploads := s.count(s.a, "PUT", "packs/")
		if !s.RunUntil(time.Minute, func() bool { return s.count(s.a, "PUT", "packs/") > uploads }) {
			t.Fatal("no merge has begun")
		}
		commits := 0
		for ; s.leases(0)[0].Packs[0].Fresh && commits < 30; commits++ {
			more, _ := randomFile(byte(commits), grown)
			end, began := int64(len(file)), s.Now()
			s.must(s.wait(s.commitLater(s.a, "huge", patch.Patch{Keep: end, Size: end + grown, Extents: []patch.Extent{{Offset: end, Data: more}}})))
			if file = append(file, more...); s.Now()-began > time.Second {
				t.Fatalf("a commit has waited for %s", s.Now()-began)
			}
			s.must(s.wait(s.write(s.a)))
			s.must(s.wait(background(func() error { return s.a.engine.SweepPacks(s.a.Context(), keyspace.HashOf("huge")) })))
			s.Run(time.Second / 2)
		}
		if commits < 10 || commits == 30 {
			t.Errorf("the merge has lasted for %d commits", commits)
		}
		s.Run(time.Second)
		s.expectRecovered("huge", file)
		s.expect(s.b, commits)
	})
}
