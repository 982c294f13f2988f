package owner

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/history"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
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
				time.Sleep(10 * time.Minute)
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

func TestAnErasureWaitsOnlyMinutesForAnotherCellsPast(t *testing.T) {
	withMissingPast(t, patch.Patch{}, func(t *testing.T, m missingPast) {
		for _, p := range []patch.Patch{wholeFile(100), {}} {
			succeed(0, succeed(succeed(m.Begin(t.Context(), "b")).Commit(&engine.Change{Patch: p})).Wait(t.Context()))
		}
		if err := m.Erase(t.Context(), "b"); !errors.Is(err, engine.ErrAgain) {
			t.Errorf("at first it got %v", err)
		}
		time.Sleep(5 * time.Minute)
		if err := m.Erase(t.Context(), "b"); err != nil {
			t.Error(err)
		}
	})
}

func TestWritesWaitOnlyMinutesForAPast(t *testing.T) {
	now := time.Unix(1_000_000, 0)
	lose := mayLose(history.Retention{Now: now, Keep: history.Forever}, true, nil)
	if early, late := lose("a", now.Unix()-60), lose("a", now.Unix()-300); early || !late {
		t.Errorf("given up after one minute: %v, after five: %v", early, late)
	}
}

func TestARangeWhoseWritesWaitIsMergedWithinFiveMinutes(t *testing.T) {
	t.Run("its pack is missing", func(t *testing.T) { wantMergeWhileWritesWait(t, false) })
	t.Run("its pack is corrupt", func(t *testing.T) { wantMergeWhileWritesWait(t, true) })
}

func wantMergeWhileWritesWait(t *testing.T, corrupt bool) {
	withMissingPast(t, wholeFile(200_000), func(t *testing.T, m missingPast) {
		replaced := time.Now()
		if corrupt {
			m.putBackCorrupt()
		}
		for m.books.backlog(m.table.all()[0]) < 1 {
			if time.Since(replaced) > putBackSoon {
				t.Fatal("the writes never had to wait")
			}
			succeed(0, succeed(succeed(m.Begin(t.Context(), "b")).Commit(&engine.Change{Patch: wholeFile(100)})).Wait(t.Context()))
			m.checkpointer.checkpointAll(m.table.all(), noRest)
		}
		if time.Sleep(time.Until(replaced.Add(5 * time.Minute))); !m.compacted() || m.isWhole() {
			t.Errorf("compacted: %v, the past is whole: %v", m.compacted(), m.isWhole())
		}
	})
}

func TestPAST1APackThatIsPutBackAfterAnHourBringsAReplacedCellsPastBack(t *testing.T) {
	var whole bool
	withMissingPast(t, patch.Patch{}, func(_ *testing.T, m missingPast) {
		time.Sleep(putBackWithin + time.Minute)
		m.putBack()
		whole = m.isWhole()
	})
	testkit.KnownIssue(t, !whole, "the past is whole: %v", whole)
}
