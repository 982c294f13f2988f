package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/plan"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/sim/remote"
	"sluice.dev/sluice/internal/sim/world"
	"sluice.dev/sluice/internal/testkit"
)

// A heavy fleet has ten times as much data as a node's disk takes, in eight ranges.
const heavyCells, heavyCellBytes, heavyDisk, heavyDepth = 40, 512 << 10, 2 << 20, 3

// heavyFleet is a script whose node a holds such a fleet.
type heavyFleet struct {
	*script
	files [heavyCells][]byte
}

func heavyCell(i int) string { return fmt.Sprint("cell", i) }

func playHeavy(t *testing.T, cacheBytes int64, scene func(*heavyFleet)) {
	t.Helper()
	playTuned(t, func(s *simulation) {
		s.tuning.DiskBytes, s.tuning.CacheBytes, s.tuning.SendRate = heavyDisk, cacheBytes, 1<<30
	}, func(s *script) {
		f := &heavyFleet{script: s}
		for depth := range heavyDepth {
			s.split(s.a, depth)
		}
		for i := range f.files {
			var p patch.Patch
			f.files[i], p = randomFile(byte(i), heavyCellBytes)
			f.files[i] = bytes.Clone(f.files[i])
			s.must(s.wait(s.commitLater(s.a, heavyCell(i), p)))
		}
		s.Run(time.Minute)
		scene(f)
	})
}

// readRow checks a few bytes of a cell.
func (f *heavyFleet) readRow(n *node, cell int, offset int64) {
	f.t.Helper()
	f.must(f.wait(background(func() error {
		got := make([]byte, 1024)
		txn, err := n.engine.Begin(n.Context(), heavyCell(cell))
		if err == nil {
			_, err = txn.ReadAt(got, offset)
		}
		if err == nil && !bytes.Equal(got, f.files[cell][offset:][:len(got)]) {
			err = errors.New("the row is wrong")
		}
		return err
	})))
}

const hotRow = 300 << 10

// readHot reads one row of each cell, and returns how many bytes the node fetched from the store for that.
func (f *heavyFleet) readHot(n *node) int64 {
	f.t.Helper()
	before := f.fetched(n)
	for cell := range f.files {
		f.readRow(n, cell, hotRow)
	}
	return f.fetched(n) - before
}

func (f *heavyFleet) fetched(n *node) int64 { return f.report(n).Storage.RestoredBytes }

// moveByRanges moves one range at a time, as a rollout's stages do.
func (f *heavyFleet) moveByRanges(from, to *node) {
	f.must(f.wait(f.order(to, func(n remote.Node, o control.Order) error {
		return n.Prepare(f.client.Context(), control.PrepareOrder{Order: o, From: from.Node, Ranges: keyspace.Level(heavyDepth), Dir: from.name()})
	})))
	for _, span := range keyspace.Level(heavyDepth) {
		f.must(f.wait(f.order(from, func(n remote.Node, o control.Order) error {
			return n.Handoff(f.client.Context(), control.HandoffOrder{Order: o, Moves: []control.Move{{To: to.Node, Ranges: []keyspace.Range{span}}}})
		})))
		f.Run(time.Second)
		if restoring := f.report(from).Storage.Restoring + f.report(to).Storage.Restoring; restoring > 0 {
			f.t.Errorf("%d cells are restoring", restoring)
		}
		f.Run(10 * time.Second)
	}
}

func TestAMoveTakesTheWorkingSetAndReadsNothingFromTheStore(t *testing.T) {
	for _, host := range []string{"h1", "h2"} {
		playHeavy(t, 0, func(f *heavyFleet) {
			if cold := f.readHot(f.a); cold == 0 || cold > heavyCells*40<<10 {
				t.Errorf("%d cold rows took %d bytes", heavyCells, cold)
			}
			f.readHot(f.a)
			next, before := f.startNode("next", host, 1), f.fetched(f.a)
			f.Run(time.Second)
			f.moveByRanges(f.a, next)
			f.readHot(next)
			got := f.report(next).Storage
			if got.RestoredBytes > 0 || f.fetched(f.a) > before || (got.CopiedBytes == 0) != (host == "h1") || got.CopiedBytes > heavyDisk {
				t.Errorf("on %s, the giver has fetched %d bytes, and the taker has fetched %d and copied %d", host, f.fetched(f.a)-before, got.RestoredBytes, got.CopiedBytes)
			}
		})
	}
}

func TestALargerDiskIsFilledWhileTheFleetIsAtRest(t *testing.T) {
	playHeavy(t, 0, func(f *heavyFleet) {
		const all = heavyCells * heavyCellBytes
		f.tuning.DiskBytes = 2 * all
		next := f.startNode("next", "h2", 1)
		f.Run(time.Second)
		f.moveByRanges(f.a, next)
		tell := func(atRest bool) (r control.Report) {
			f.must(f.wait(f.order(next, func(n remote.Node, o control.Order) (err error) {
				o.BytesPerSecond = 1 << 20
				r, err = n.Report(f.client.Context(), control.ReportOrder{Order: o, AtRest: atRest, WithLoads: true})
				return err
			})))
			return r
		}
		tell(true)
		if f.Run(3 * time.Second); tell(false).Storage.Restoring == 0 {
			t.Error("the node takes no share of the budget")
		}
		f.Run(100 * time.Millisecond)
		if got := tell(false).Storage; got.Restoring > 0 || got.DiskBytes > all/2 {
			t.Errorf("once a step is wanted, %d cells are restoring, and the disk has %d bytes", got.Restoring, got.DiskBytes)
		}
		tell(true)
		f.Run(30 * time.Second)
		got := tell(true).Storage
		if got.Restoring > 0 || got.DiskBytes < all || slices.ContainsFunc(got.Loads, func(l control.RangeLoad) bool { return l.WorkingSet != 0 }) {
			t.Errorf("at rest, the node reports %+v", got)
		}
	})
}

func TestAHeavyNodeThatIsLostWithItsDiskIsReadOnDemand(t *testing.T) {
	playHeavy(t, 0, func(f *heavyFleet) {
		f.a.Kill()
		f.must(f.wait(f.recover(f.a, f.b)))
		if f.Run(2 * time.Second); f.report(f.b).Storage.Restoring > 0 || f.fetched(f.b) > heavyDisk/2 {
			t.Errorf("the taker reports %+v", f.report(f.b).Storage)
		}
		if first, second := f.readHot(f.b), f.readHot(f.b); first == 0 || second > 0 {
			t.Errorf("the rows took %d bytes, and then %d", first, second)
		}
	})
}

func TestAWorkingSetOutlastsTheMergeOfItsPacks(t *testing.T) {
	testkit.Slow(t)
	playHeavy(t, 0, func(f *heavyFleet) {
		f.readHot(f.a)
		for _, span := range keyspace.Level(heavyDepth) { // Both halves of a split rewrite their packs.
			f.must(f.wait(f.order(f.a, func(n remote.Node, o control.Order) error {
				return n.Split(f.client.Context(), control.SplitOrder{Order: o, Ranges: []keyspace.Range{span}})
			})))
			f.readHot(f.a)
			before := f.fetched(f.a)
			if f.Run(time.Minute); f.fetched(f.a) == before {
				t.Fatalf("range %s has not been merged", span)
			}
			if again := f.readHot(f.a); again > 0 || f.disk("h1").Bytes() > heavyDisk {
				t.Fatalf("the rows took %d bytes again, and the disk has %d", again, f.disk("h1").Bytes())
			}
		}
	})
}

func TestWhatIsReadFromMemoryStaysOnTheDisk(t *testing.T) {
	testkit.Slow(t)
	playHeavy(t, heavyDisk, func(f *heavyFleet) {
		for offset := int64(0); offset < hotRow-32<<10; offset += 16 << 10 {
			for cell := range f.files {
				if f.readRow(f.a, cell, offset); cell%10 == 0 {
					f.readHot(f.a)
					f.Run(time.Second / 2)
				}
			}
		}
		next := f.startNode("next", "h1", 1)
		f.Run(time.Second)
		f.moveByRanges(f.a, next)
		if cold := f.readHot(next); cold > 0 {
			t.Errorf("the busiest rows took %d bytes after the move", cold)
		}
	})
}

func TestAHarmedCacheOfPagesCostsOnlyTime(t *testing.T) {
	playHeavy(t, 0, func(f *heavyFleet) {
		for _, harm := range []func(*world.Disk){
			func(d *world.Disk) { d.Corrupt(hotRow, false) }, func(d *world.Disk) { d.Corrupt(hotRow, true) },
			(*world.Disk).Wipe, func(d *world.Disk) { d.SetFull(true) }, func(d *world.Disk) { d.SetFull(false) },
		} {
			f.readHot(f.a)
			harm(f.disk("h1"))
			f.readHot(f.a)
			f.Run(time.Minute)
		}
		if f.readHot(f.a); f.readHot(f.a) > 0 {
			t.Error("the disk has not become a cache again")
		}
	})
}

func TestAnErasureTakesACellsPagesOffTheDisk(t *testing.T) {
	playHeavy(t, 0, func(f *heavyFleet) {
		row := string(f.files[0][hotRow:][:32])
		if f.readHot(f.a); !f.disk("h1").Mentions(row) {
			t.Fatal("the row is not on the disk")
		}
		f.must(f.wait(f.commitLater(f.a, heavyCell(0), patch.Patch{})))
		f.must(f.wait(background(func() error {
			return errors.Join(f.a.engine.Erase(f.a.Context(), heavyCell(0)), f.a.engine.Flush(f.a.Context(), keyspace.HashOf(heavyCell(0))))
		})))
		if f.disk("h1").Mentions(row) {
			t.Error("the row is still on the disk")
		}
	})
}

func TestNewCellsDoNotMakeColdOnesBeMergedAgain(t *testing.T) {
	playTuned(t, func(s *simulation) { s.tuning.DiskBytes = 50_000 }, func(s *script) {
		for i := range 6 {
			s.must(s.rewrite(s.a, heavyCell(i), i, 100_000))
			s.Run(20 * time.Second)
		}
		if reads := s.count(s.a, "GET", "packs/"); reads > 0 {
			t.Errorf("the node has read packs %d times", reads)
		}
	})
}

func TestTheHeadsOfLargeCellsStayOnTheDisk(t *testing.T) {
	playTuned(t, func(s *simulation) { s.tuning.DiskBytes = heavyDisk }, func(s *script) {
		f := &heavyFleet{script: s}
		for i := range 8 {
			f.files[i], _ = randomFile(byte(i), 1<<20)
			s.must(s.rewrite(s.a, heavyCell(i), i, 1<<20))
			s.Run(20 * time.Second)
		}
		for i := range 8 {
			f.readRow(s.a, i, 0)
		}
		if fetched := f.fetched(s.a); fetched > 0 {
			t.Errorf("the heads took %d bytes", fetched)
		}
	})
}

func TestOneNodesRefillHoldsARolloutButNotGrowth(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serve(4, "")
		holders := b.holders()
		refill := func(nodes ...*node) {
			b.set(func() {
				b.tamper = func(n *node, r *control.Report) error {
					if slices.Contains(nodes, n) {
						r.Storage.Restoring = 412
					}
					return nil
				}
			})
			b.Run(3 * time.Second)
		}
		refill(holders[:2]...)
		b.apply("nodes: 5\nrollout: {watch: 0s}")
		if b.Run(20 * time.Second); len(b.holders()) != 4 {
			t.Fatal("the fleet has grown while two nodes were restoring")
		}
		refill(holders[0])
		b.await("fifth node", 10*time.Second, func() bool { return len(b.holders()) == 5 })
		b.deploy("good", fleet.Options{})
		b.Run(20 * time.Second)
		b.expectShare(2, 0)
		b.awaitReason(plan.NoCellsRestoring, time.Second)
		refill()
		b.awaitDone("notes", time.Minute)
	})
}

func TestAScanOfAColdCellTakesFewRoundTrips(t *testing.T) {
	const size = 64 * pack.BlockSize
	playTuned(t, func(s *simulation) {
		smallLog(s)
		s.tuning.DiskBytes, s.tuning.TailBytes = size-1, 1<<30
	}, func(s *script) {
		file, p := randomFile(1, size)
		s.must(s.wait(s.commitLater(s.a, "large", p)))
		s.expectRecovered("large", file)
		if reads, bytes := s.count(s.b, "GET", "packs/"), s.report(s.b).Storage.RestoredBytes; reads > 20 || bytes > size+size/4 {
			t.Errorf("64 blocks took %d reads of %d bytes", reads, bytes)
		}
	})
}

func TestTrialsOfOneCellOnAnotherNodeFetchItOnce(t *testing.T) {
	playHeavy(t, 16<<20, func(f *heavyFleet) {
		var images []engine.Image
		f.must(f.wait(background(func() (err error) {
			span := keyspace.At(keyspace.HashOf(heavyCell(0)), heavyDepth)
			images, err = f.a.engine.Images(f.a.Context(), span, func(c cellops.Info) bool { return c.Name == heavyCell(0) })
			return err
		})))
		try := func() (fetched int64) {
			got, before := make([]byte, 1024), f.fetched(f.b)
			f.must(f.wait(background(func() error {
				_, err := f.b.engine.Open(f.b.Context(), images[0]).ReadAt(got, hotRow)
				return err
			})))
			if !bytes.Equal(got, f.files[0][hotRow:][:len(got)]) {
				t.Error("the row is wrong")
			}
			return f.fetched(f.b) - before
		}
		first, second := try(), try()
		if f.Run(time.Minute); first == 0 || second > 0 || try() != first {
			t.Errorf("two trials fetched %d and %d bytes, or a much later one did not fetch them again", first, second)
		}
	})
}
