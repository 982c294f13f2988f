package owner

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/lease"
)

// missingPast is an engine whose cell "a" was replaced while its pack was missing.
type missingPast struct {
	*Engine
	pack    lease.Pack
	putBack func()
	// putBackCorrupt puts the pack back with one byte changed.
	putBackCorrupt func()
	// isWhole reports whether the cell can be read as it was before.
	isWhole func() bool
}

func (m missingPast) compacted() bool {
	packs := m.table.all()[0].lease().Value.Packs
	return len(packs) == 0 || packs[0] != m.pack
}

func withMissingPast(t *testing.T, replacement patch.Patch, test func(*testing.T, missingPast)) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		ctx, first := t.Context(), wholeFile(100_000)
		e := succeed(Standalone(ctx, dir))
		before := commitAndWait(t, e, first)
		e.checkpointer.checkpointAll(e.table.all(), noRest)
		p := e.table.all()[0].lease().Value.Packs[0]
		data := bytes.Clone(succeed(e.Store.Get(ctx, p.Key())).Data)
		succeed(0, e.Store.Bucket.Delete(ctx, p.Key()))
		time.Sleep(time.Second)
		e.books.library.shelf.Drop(p)
		commitAndWait(t, e, replacement)
		e.checkpointer.checkpointAll(e.table.all(), noRest)
		test(t, missingPast{
			Engine: e, pack: p,
			putBack: func() { succeed(e.Store.Bucket.Put(ctx, p.Key(), data, bucket.Condition{})) },
			putBackCorrupt: func() {
				corrupt := bytes.Clone(data)
				corrupt[len(corrupt)/2]++
				succeed(e.Store.Bucket.Put(ctx, p.Key(), corrupt, bucket.Condition{}))
			},
			isWhole: func() bool {
				past, err := io.ReadAll(io.NewSectionReader(succeed(e.Past(ctx, "a", before)), 0, first.Size))
				return err == nil && bytes.Equal(past, first.Apply(nil))
			},
		})
	})
}

func TestAReplacedCellsPastIsBackOnceItsPackIs(t *testing.T) {
	for name, replacement := range map[string]patch.Patch{"deleted": {}, "overwritten": wholeFile(200_000)} {
		t.Run(name, func(t *testing.T) {
			withMissingPast(t, replacement, func(t *testing.T, m missingPast) {
				if time.Sleep(2 * time.Hour); m.compacted() || reported(m.Engine).Damage == "" {
					t.Fatalf("compacted: %v, and the node reports %+v", m.compacted(), reported(m.Engine))
				}
				m.putBack()
				if time.Sleep(time.Minute); !m.compacted() || !m.isWhole() {
					t.Errorf("compacted: %v, the past is whole: %v", m.compacted(), m.isWhole())
				}
			})
		})
	}
}

func TestAnErasureDoesNotWaitForItsOwnCellsPast(t *testing.T) {
	withMissingPast(t, patch.Patch{}, func(t *testing.T, m missingPast) {
		if err := m.Erase(t.Context(), "a"); err != nil || !m.compacted() {
			t.Errorf("compacted: %v, error: %v", m.compacted(), err)
		}
	})
}

func TestAnErasureIsRefusedByNameWhileAnotherCellsPastIsDamaged(t *testing.T) {
	withMissingPast(t, patch.Patch{}, func(t *testing.T, m missingPast) {
		for _, p := range []patch.Patch{wholeFile(100), {}} {
			succeed(0, succeed(succeed(m.Begin(t.Context(), "b")).Commit(&engine.Change{Patch: p})).Wait(t.Context()))
		}
		time.Sleep(10 * time.Minute)
		if err := m.Erase(t.Context(), "b"); !errors.Is(err, record.ErrDamaged) || !strings.Contains(err.Error(), m.pack.Key()) {
			t.Errorf("it got %v", err)
		}
		m.putBack()
		if err := m.Erase(t.Context(), "b"); err != nil || !m.isWhole() {
			t.Errorf("once the pack is back it gets %v, and the past is whole: %v", err, m.isWhole())
		}
	})
}

func TestADamagedPastThatHasExpiredHoldsNoMerge(t *testing.T) {
	withMissingPast(t, wholeFile(200_000), func(t *testing.T, m missingPast) {
		m.historian.archivist.keep.Store(int64(20 * time.Minute))
		if time.Sleep(19 * time.Minute); m.compacted() {
			t.Fatal("the past was given up early")
		}
		if time.Sleep(2 * restWhileDamaged); !m.compacted() || len(damageRecords(t, m.Engine)) > 0 {
			t.Errorf("compacted: %v, and the store has %v", m.compacted(), damageRecords(t, m.Engine))
		}
	})
}

func TestARangeThatCannotMergeRefusesOnlyLargeWritesInTheEnd(t *testing.T) {
	t.Run("its pack is missing", func(t *testing.T) { wantLargeWritesRefused(t, false) })
	t.Run("its pack is corrupt", func(t *testing.T) { wantLargeWritesRefused(t, true) })
}

func wantLargeWritesRefused(t *testing.T, corrupt bool) {
	withMissingPast(t, wholeFile(200_000), func(t *testing.T, m missingPast) {
		if corrupt {
			m.putBackCorrupt()
		}
		write := func(size int) error {
			proof, err := succeed(m.Begin(t.Context(), "b")).Commit(&engine.Change{Patch: wholeFile(size)})
			if err != nil {
				return err
			}
			return proof.Wait(t.Context())
		}
		time.Sleep(time.Minute)
		succeed(0, write(3<<20))
		for m.books.backlog(m.table.all()[0]) < 1 {
			succeed(0, write(100))
			m.checkpointer.checkpointAll(m.table.all(), noRest)
		}
		if large, small := write(3<<20), write(100); !errors.Is(large, engine.ErrOverloaded) || !strings.Contains(large.Error(), m.pack.Key()) || small != nil {
			t.Errorf("a large write gets %v, and a small one %v", large, small)
		}
		if reported(m.Engine).Damage == "" {
			t.Error("that does not count as damage")
		}
		m.putBack()
		if time.Sleep(time.Minute); write(3<<20) != nil || !m.isWhole() {
			t.Errorf("once the pack is back, the past is whole: %v", m.isWhole())
		}
	})
}
