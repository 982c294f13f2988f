package owner

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// withEngine runs f on a fake clock, with an engine that holds every cell. A commit of over 4 KiB is large.
func withEngine(t *testing.T, cacheBytes int64, f func(*testing.T, *Engine)) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		store, tuning := record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}, DefaultTuning(2<<30, 16<<30)
		tuning.CacheBytes, tuning.LoggedBytes = cacheBytes, 4<<10
		succeed(0, lease.Provision(t.Context(), store, 0))
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Hour)
		defer stop()
		e := succeed(Start(ctx, Config{Node: lease.Node{Name: "n", Release: 1}, Store: store, Disk: shelf.Dir(dir), Log: slog.New(slog.DiscardHandler), Tuning: tuning}))
		succeed(0, e.Acquire(ctx, control.AcquireOrder{Order: control.Order{Target: "n"}, Ranges: []keyspace.Range{keyspace.Root}}))
		f(t, e)
	})
}

func commitTo(ctx context.Context, e *Engine, change engine.Change) {
	succeed(0, succeed(succeed(e.Begin(ctx, "a")).Commit(&change)).Wait(ctx))
}

func mergeAll(ctx context.Context, e *Engine) {
	e.checkpointer.checkpointAll(e.table.all(), noRest)
	h := e.table.find(keyspace.HashOf("a"))
	h.takeTurn(ctx, forErasure)
	defer h.endTurn()
	succeed(0, e.eraser.compactor.compactAll(ctx, h, &compaction{}))
}

func TestASnapshotShowsItsCellAsItWasWhateverFollows(t *testing.T) {
	for _, cacheBytes := range []int64{1 << 30, 5 * pack.BlockSize, 0} {
		withEngine(t, cacheBytes, func(t *testing.T, e *Engine) {
			ctx, random := t.Context(), rand.New(rand.NewPCG(1, 2))
			type opened struct {
				engine.Snapshot
				want []byte
			}
			var open []opened
			var file []byte
			for step := range 300 {
				open = append(open, opened{succeed(e.Snapshot(ctx, "a")), bytes.Clone(file)})
				p := scribble(random, int64(len(file)))
				if size := int64(len(file)); random.IntN(3) > 0 && p.Extents[len(p.Extents)-1].End() <= size {
					p.Keep, p.Size = size, size
				}
				change := engine.Change{Patch: p}
				switch random.IntN(20) {
				case 0, 1, 2:
					change.Extents = []patch.Extent{{Data: bytes.Repeat([]byte{byte(step)}, 4096)}}
				case 3:
					change.File = io.NewSectionReader(bytes.NewReader(p.Apply(bytes.Clone(file))), 0, p.Size)
				case 4:
					mergeAll(ctx, e)
					time.Sleep(2 * e.SweepGrace)
				}
				if step%100 == 50 {
					succeed(0, e.splitter.split(ctx, e.table.find(keyspace.HashOf("a"))))
				}
				commitTo(ctx, e, change)
				file = change.Apply(file)
				i := random.IntN(len(open))
				if !bytes.Equal(contentOf(open[i]), open[i].want) {
					t.Fatalf("with a cache of %d, commit %d is wrong at step %d", cacheBytes, open[i].Info().Commit, step)
				}
				if step%2 == 0 && !bytes.Equal(contentOf(succeed(e.Begin(ctx, "a"))), file) {
					t.Fatalf("with a cache of %d, the cell is wrong at step %d", cacheBytes, step)
				}
				if kept := e.table.snapshots.keptBytes.Load(); kept > cacheBytes/4 {
					t.Fatalf("%d bytes are kept beside a cache of %d", kept, cacheBytes)
				}
				if len(open) > 6 {
					succeed(0, succeed(open[i].Commit(nil)).Wait(ctx))
					open[i].Close()
					open = slices.Delete(open, i, i+1)
				}
			}
			for _, s := range open {
				s.Close()
			}
			if all := &e.table.snapshots; all.keptBytes.Load() != 0 || all.count.Load() != 0 {
				t.Errorf("%d bytes are left of closed snapshots", all.keptBytes.Load())
			}
		})
	}
}

// stripes writes one byte all over a file of three blocks.
func stripes(fill byte) engine.Change {
	p := patch.Patch{Keep: 3 * pack.BlockSize, Size: 3 * pack.BlockSize}
	for at := int64(0); at < p.Size; at += pack.BlockSize / 2 {
		p.Extents = append(p.Extents, patch.Extent{Offset: at, Data: []byte{fill}})
	}
	return engine.Change{Patch: p}
}

func TestSnapshotsAreWholeBesideAWriter(t *testing.T) {
	withEngine(t, 2*pack.BlockSize+1000, func(t *testing.T, e *Engine) {
		ctx := t.Context()
		commitTo(ctx, e, stripes(1))
		var all sync.WaitGroup
		for range 4 {
			all.Go(func() {
				for range 50 {
					s := succeed(e.Snapshot(ctx, "a"))
					if want := stripes(byte(s.Info().Commit)); !bytes.Equal(contentOf(s), want.Apply(nil)) {
						t.Errorf("commit %d is torn", s.Info().Commit)
					}
					s.Close()
				}
			})
		}
		for fill := byte(2); fill < 100; fill++ {
			txn := succeed(e.Begin(ctx, "a"))
			if was := stripes(fill - 1); !bytes.Equal(contentOf(txn), was.Apply(nil)) {
				t.Errorf("the writer finds commit %d torn", fill-1)
			}
			succeed(txn.Commit(new(stripes(fill))))
		}
		all.Wait()
	})
}

// commitsMeanwhile is a context that makes a commit when a block is first fetched under it.
type commitsMeanwhile struct {
	context.Context
	commit *func()
}

func (c commitsMeanwhile) Err() error {
	if commit := *c.commit; commit != nil {
		*c.commit = nil
		commit()
	}
	return nil
}

func TestABlockThatChangesAsASnapshotLoadsItIsNotCached(t *testing.T) {
	withEngine(t, 1<<30, func(t *testing.T, e *Engine) {
		ctx := t.Context()
		first, second := stripes(1), stripes(2)
		commitTo(ctx, e, first)
		mergeAll(ctx, e)
		var meanwhile func()
		s := succeed(e.Snapshot(commitsMeanwhile{ctx, &meanwhile}, "a"))
		defer s.Close()
		meanwhile = func() { commitTo(ctx, e, second) }
		if !bytes.Equal(contentOf(s), first.Apply(nil)) || !bytes.Equal(contentOf(succeed(e.Begin(ctx, "a"))), second.Apply(nil)) {
			t.Error("the snapshot and the writer do not each have their own commit")
		}
	})
}

func TestAPurgeEndsItsCellsSnapshots(t *testing.T) {
	withEngine(t, 1<<30, func(t *testing.T, e *Engine) {
		ctx := t.Context()
		commitTo(ctx, e, stripes(1))
		s := succeed(e.Snapshot(ctx, "a"))
		defer s.Close()
		contentOf(s)
		commitTo(ctx, e, stripes(2))
		commitTo(ctx, e, engine.Change{Patch: patch.Patch{Size: 1}, Afresh: true})
		_, reading := s.ReadAt(make([]byte, 1), 0)
		_, ending := s.Commit(nil)
		if kept := e.table.snapshots.keptBytes.Load(); !errors.Is(reading, engine.ErrOutdated) || !errors.Is(ending, engine.ErrOutdated) || kept > 0 {
			t.Errorf("a read gets %v and the end %v, and %d bytes are kept", reading, ending, kept)
		}
	})
}
