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

func reported(e *Engine) control.Storage { return e.reporter.report(control.ReportOrder{}).Storage }

func damageRecords(t *testing.T, e *Engine) (keys []string) {
	for _, object := range succeed(e.Store.List(t.Context(), "damage/", "")) {
		keys = append(keys, object.Key)
	}
	return keys
}

// moveOn gives all of an engine's ranges to a new one, whose local files go in dir.
func moveOn(t *testing.T, e *Engine, name, dir string) *Engine {
	var all []keyspace.Range
	for _, h := range e.table.all() {
		all = append(all, h.span)
	}
	succeed(0, e.Handoff(t.Context(), control.HandoffOrder{Order: control.Order{Target: e.Node.Name}, Moves: []control.Move{{Ranges: all}}}))
	next := succeed(Start(t.Context(), Config{Node: lease.Node{Name: name, Release: 1}, Store: e.Store, Disk: shelf.Dir(dir), Log: e.Log, Tuning: e.Tuning}))
	succeed(0, next.Acquire(t.Context(), control.AcquireOrder{Order: control.Order{Target: name}, Ranges: all}))
	return next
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
	}
	for reader, open := range readers {
		for name, mend := range mends {
			for _, preview := range []bool{false, true} {
				t.Run(reader+"/"+name, func(t *testing.T) {
					withCorruptCell(t, preview, func(t *testing.T, e *Engine, putBack func()) {
						wantDamage(t, open(t, e))
						for second := range 120 {
							if time.Sleep(time.Second); !strings.Contains(reported(e).Damage, "packs/") {
								t.Fatalf("after %d s the node reports %q", second+1, reported(e).Damage)
							}
						}
						mend(t, e, putBack)
						time.Sleep(lookEvery + time.Second)
						s, pastIsDamaged := reported(e), name != "put back"
						if s.Damage != "" || (s.DamagedPast != "") != pastIsDamaged || (len(damageRecords(t, e)) > 0) != pastIsDamaged {
							t.Errorf("the node reports %q and %q, and the store has %v", s.Damage, s.DamagedPast, damageRecords(t, e))
						}
					})
				})
			}
		}
	}
}

func TestAnImageWhosePackHasBeenReplacedShowsNoDamage(t *testing.T) {
	withCorruptCell(t, false, func(t *testing.T, e *Engine, putBack func()) {
		putBack()
		stale := imageOfA(t, e)
		stale.Pieces[0].Pack.Revision += 1000
		wantDamage(t, e.Open(t.Context(), stale))
		if time.Sleep(time.Second); reported(e).Damage != "" || len(damageRecords(t, e)) > 0 {
			t.Errorf("the node reports %q", reported(e).Damage)
		}
	})
}

func TestDamageIsStillReportedAfterItsCellHasMoved(t *testing.T) {
	dir := t.TempDir()
	withCorruptCell(t, false, func(t *testing.T, e *Engine, putBack func()) {
		wantDamage(t, succeed(e.Begin(t.Context(), "a")))
		met := reported(e).DamageMet
		last := moveOn(t, e, "last", dir)
		if time.Sleep(time.Second); !strings.Contains(reported(last).Damage, "packs/") || !reported(last).DamageMet.Equal(met) || reported(e).Damage != "" {
			t.Errorf("the next holder reports %+v, and the last %q", reported(last), reported(e).Damage)
		}
		putBack()
		if time.Sleep(time.Minute); reported(last).Damage != "" || len(damageRecords(t, e)) > 0 {
			t.Errorf("once the pack is back it reports %q, and the store has %v", reported(last).Damage, damageRecords(t, e))
		}
	})
}

// The next holder meets it by itself, as it loads the range.
func TestALostPackIsNoNewsToItsNextHolder(t *testing.T) {
	dirs := []string{t.TempDir(), t.TempDir()}
	withCorruptCell(t, false, func(t *testing.T, e *Engine, _ func()) {
		succeed(0, e.Store.Bucket.Delete(t.Context(), e.table.packs()[0].Key()))
		first := moveOn(t, e, "first", dirs[0])
		time.Sleep(time.Minute)
		met := reported(first).DamageMet
		last := moveOn(t, first, "last", dirs[1])
		synctest.Wait()
		for range 2 {
			if got := reported(last).DamageMet; met.IsZero() || !got.Equal(met) {
				t.Errorf("it was met at %v, and the next holder says %v", met, got)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestOnlyTheHalfThatHasTheFlawInheritsIt(t *testing.T) {
	withCorruptCell(t, false, func(t *testing.T, e *Engine, _ func()) {
		wantDamage(t, succeed(e.Begin(t.Context(), "a")))
		succeed(0, e.splitter.splitAll(t.Context(), []keyspace.Range{keyspace.Root}))
		time.Sleep(2 * time.Second)
		if keys := damageRecords(t, e); len(keys) != 1 || keys[0] != "damage/"+keyspace.At(keyspace.HashOf("a"), 1).String() {
			t.Errorf("the store has %v", keys)
		}
	})
}

func TestARangeThatHasLostAPackSplitsAndIsNotRestoring(t *testing.T) {
	dir := t.TempDir()
	withCorruptCell(t, false, func(t *testing.T, e *Engine, putBack func()) {
		succeed(0, e.Store.Bucket.Delete(t.Context(), e.table.packs()[0].Key()))
		last := moveOn(t, e, "last", dir)
		succeed(0, last.splitter.splitAll(t.Context(), []keyspace.Range{keyspace.Root}))
		time.Sleep(2 * time.Second)
		for range 100 {
			if time.Sleep(tick); reported(last).Restoring > 0 || len(damageRecords(t, e)) != 2 {
				t.Fatalf("it reports %+v, and the store has %v", reported(last), damageRecords(t, e))
			}
		}
		putBack()
		time.Sleep(time.Minute)
		if cells, ranges, err := last.Cells(t.Context()); len(cells) != 1 || len(ranges) != 2 || err != nil || len(damageRecords(t, e)) > 0 {
			t.Errorf("once it is back the node has %v in %v: %v", cells, ranges, err)
		}
	})
}

func TestAHolderPutsAPackBackFromItsDisk(t *testing.T) {
	withCorruptCell(t, false, func(t *testing.T, e *Engine, _ func()) {
		ctx, p := t.Context(), e.table.packs()[0]
		wantDamage(t, succeed(e.Begin(ctx, "a")))
		whole := bytes.Clone(succeed(e.Store.Get(ctx, p.Key())).Data)
		whole[0]--
		if time.Sleep(2 * time.Second); reported(e).Damage == "" { // By now it has found the block to be lost.
			t.Fatal("the node reports no damage")
		}
		e.books.library.shelf.Drop(p)
		e.books.library.shelf.Put(p, whole)
		if time.Sleep(lookEvery); reported(e).Damage != "" || !bytes.Equal(succeed(e.Store.Get(ctx, p.Key())).Data, whole) {
			t.Errorf("the node reports %q", reported(e).Damage)
		}
	})
}

func TestAPackThatAPurgeHasDeletedIsNotPutBack(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		e := succeed(Standalone(ctx, dir))
		commitAndWait(t, e, wholeFile(1000))
		e.checkpointer.checkpointAll(e.table.all(), noRest)
		h, p := e.table.all()[0], e.table.packs()[0]
		commitAndWait(t, e, patch.Patch{})
		h.takeTurn(ctx, forErasure)
		upload := startTask(func() error {
			if (&inspector{e.life, e.table, e.books.library}).putBack(ctx, p) {
				return errors.New("the pack was put back")
			}
			return nil
		})
		synctest.Wait()
		e.books.checkpoint(h)
		succeed(0, e.eraser.compactor.compactAll(ctx, h, &compaction{erased: []string{"a"}}))
		h.endTurn()
		if err := upload.wait(ctx); err != nil {
			t.Error(err)
		}
	})
}

func TestANodeThatHasLetADamagedRangeGoReportsNoDamage(t *testing.T) {
	dir := t.TempDir()
	withCorruptCell(t, false, func(t *testing.T, e *Engine, _ func()) {
		wantDamage(t, succeed(e.Begin(t.Context(), "a")))
		moveOn(t, e, "last", dir)
		time.Sleep(lookEvery + time.Second)
		if s := reported(e); s.Damage+s.DamagedPast != "" || len(e.damage.forgetUnnamed()) > 0 {
			t.Errorf("it still reports %q and %q", s.Damage, s.DamagedPast)
		}
	})
}
