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
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
)

const corruptCellBytes = 100_000

// withCorruptCell runs a test on an engine that has taken the cell "a", of which one block is corrupt, and has not read it.
func withCorruptCell(t *testing.T, confined bool, test func(t *testing.T, e *Engine, putBack func())) {
	dirs := []string{t.TempDir(), t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		ctx, all := t.Context(), []keyspace.Range{keyspace.Root}
		first := succeed(Standalone(ctx, dirs[0]))
		commitAndWait(t, first, wholeFile(corruptCellBytes))
		succeed(0, first.Handoff(ctx, control.HandoffOrder{Order: control.Order{Target: StandaloneName}, Moves: []control.Move{{Ranges: all}}}))
		key := succeed(first.Store.List(ctx, "packs/", ""))[0].Key
		data := bytes.Clone(succeed(first.Store.Get(ctx, key)).Data)
		corrupt := bytes.Clone(data)
		corrupt[0]++
		succeed(first.Store.Bucket.Put(ctx, key, corrupt, bucket.Condition{}))
		e := succeed(Start(ctx, Config{Node: lease.Node{Name: "next", Release: 1}, Store: first.Store, Disk: shelf.Dir(dirs[1]), Confined: confined, Log: first.Log, Tuning: first.Tuning}))
		succeed(0, e.Acquire(ctx, control.AcquireOrder{Order: control.Order{Target: "next"}, Ranges: all}))
		test(t, e, func() { succeed(e.Store.Bucket.Put(ctx, key, data, bucket.Condition{})) })
	})
}

func imageOfA(t *testing.T, e *Engine) engine.Image {
	return succeed(e.Images(t.Context(), keyspace.Root, func(cellops.Info) bool { return true }))[0]
}

func wantDamage(t *testing.T, cell io.ReaderAt) {
	if _, err := cell.ReadAt(make([]byte, corruptCellBytes), 0); !errors.Is(err, record.ErrDamaged) {
		t.Fatalf("the read ended with %v", err)
	}
}

func TestDamageIsReportedUntilItIsMended(t *testing.T) {
	readers := map[string]func(*testing.T, *Engine) io.ReaderAt{
		"a request":   func(t *testing.T, e *Engine) io.ReaderAt { return succeed(e.Begin(t.Context(), "a")) },
		"a rehearsal": func(t *testing.T, e *Engine) io.ReaderAt { return e.Open(t.Context(), imageOfA(t, e)) },
	}
	mends := map[string]func(t *testing.T, e *Engine, putBack func()){
		"put back": func(_ *testing.T, _ *Engine, putBack func()) { putBack() },
		"deleted":  func(t *testing.T, e *Engine, _ func()) { commitAndWait(t, e, patch.Patch{}) },
		"replaced": func(t *testing.T, e *Engine, _ func()) { commitAndWait(t, e, wholeFile(200_000)) },
		"let go": func(t *testing.T, e *Engine, _ func()) {
			moves := []control.Move{{Ranges: []keyspace.Range{keyspace.Root}}}
			succeed(0, e.Handoff(t.Context(), control.HandoffOrder{Order: control.Order{Target: "next"}, Moves: moves}))
		},
	}
	for reader, open := range readers {
		for name, mend := range mends {
			t.Run(reader+"/"+name, func(t *testing.T) {
				withCorruptCell(t, false, func(t *testing.T, e *Engine, putBack func()) {
					wantDamage(t, open(t, e))
					for second := range 120 {
						if time.Sleep(time.Second); !strings.Contains(e.damage.recent(), "packs/") {
							t.Fatalf("after %d s the node reports %q", second+1, e.damage.recent())
						}
					}
					mend(t, e, putBack)
					if time.Sleep(damageShows + time.Second); e.damage.recent() != "" || len(e.books.failed.all()) > 0 {
						t.Errorf("the node still reports %q, and reads %v", e.damage.recent(), e.books.failed.all())
					}
				})
			})
		}
	}
}

func TestAnImageWhosePackHasBeenReplacedShowsNoDamage(t *testing.T) {
	withCorruptCell(t, false, func(t *testing.T, e *Engine, putBack func()) {
		putBack()
		stale := imageOfA(t, e)
		stale.Pieces[0].Pack.Revision += 1000
		wantDamage(t, e.Open(t.Context(), stale))
		if time.Sleep(time.Second); e.damage.recent() != "" {
			t.Errorf("the node reports %q", e.damage.recent())
		}
	})
}

func TestAPreviewsDamageLapsesSoThatItCanSleep(t *testing.T) {
	withCorruptCell(t, true, func(t *testing.T, e *Engine, _ func()) {
		wantDamage(t, succeed(e.Begin(t.Context(), "a")))
		first := e.damage.recent()
		if time.Sleep(damageShows); first == "" || e.damage.recent() != "" {
			t.Errorf("it reports %q, and then %q", first, e.damage.recent())
		}
	})
}

func TestDATA40DamageIsStillReportedAfterItsCellHasMoved(t *testing.T) {
	var reported string
	dir := t.TempDir()
	withCorruptCell(t, false, func(t *testing.T, e *Engine, _ func()) {
		ctx, all := t.Context(), []keyspace.Range{keyspace.Root}
		wantDamage(t, succeed(e.Begin(ctx, "a")))
		succeed(0, e.Handoff(ctx, control.HandoffOrder{Order: control.Order{Target: "next"}, Moves: []control.Move{{Ranges: all}}}))
		last := succeed(Start(ctx, Config{Node: lease.Node{Name: "last", Release: 1}, Store: e.Store, Disk: shelf.Dir(dir), Log: e.Log, Tuning: e.Tuning}))
		succeed(0, last.Acquire(ctx, control.AcquireOrder{Order: control.Order{Target: "last"}, Ranges: all}))
		time.Sleep(time.Minute)
		reported = last.damage.recent()
	})
	testkit.KnownIssue(t, reported == "", "a minute later the next holder reports %q", reported)
}

func TestAMergeGetsPastTheCorruptBlockOfACellThatWasDeletedOrReplaced(t *testing.T) {
	for name, mend := range map[string]patch.Patch{"deleted": {}, "replaced": wholeFile(1000)} {
		t.Run(name, func(t *testing.T) {
			withCorruptCell(t, false, func(t *testing.T, e *Engine, _ func()) {
				succeed(0, succeed(succeed(e.Begin(t.Context(), "b")).Commit(&engine.Change{Patch: wholeFile(2 * corruptCellBytes)})).Wait(t.Context()))
				e.checkpointer.checkpointAll(e.table.all(), noRest)
				if time.Sleep(time.Minute); e.damage.recent() == "" {
					t.Fatal("no merge has met the damage")
				}
				commitAndWait(t, e, mend)
				if time.Sleep(time.Minute); e.damage.recent() != "" {
					t.Errorf("a minute after the repair, the node reports %q", e.damage.recent())
				}
			})
		})
	}
}
