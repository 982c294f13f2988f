package owner

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// commitAndWait returns a point just after its commit to the cell "a".
func commitAndWait(t *testing.T, e *Engine, p patch.Patch) cellops.Point {
	succeed(0, succeed(succeed(e.Begin(t.Context(), "a")).Commit(&engine.Change{Patch: p})).Wait(t.Context()))
	time.Sleep(time.Second)
	return cellops.Point{At: time.Now().Truncate(time.Second)}
}

func wholeFile(size int) patch.Patch {
	data := make([]byte, size)
	rand.Read(data)
	return patch.Patch{Size: int64(size), Extents: []patch.Extent{{Data: data}}}
}

func giveUp(t *testing.T, e *Engine) {
	loss := succeed(e.Loss(t.Context(), keyspace.Root))
	if len(loss.Cells) > 0 || len(loss.Pasts) != 1 {
		t.Errorf("the loss is %+v", loss)
	}
	succeed(0, succeed(e.BeginRepair(t.Context(), keyspace.Root, loss.Objects)).Finish(t.Context()))
}

func onlyImage(t *testing.T, e *Engine) engine.Image {
	return succeed(e.Images(t.Context(), keyspace.Root, func(cellops.Info) bool { return true }))[0]
}

func TestDamageToWhatWasReplacedHarmsOnlyThePastBeforeThat(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		const size = 20_000
		ctx := t.Context()
		e := succeed(Standalone(ctx, dir))
		h := e.table.all()[0]
		before := commitAndWait(t, e, wholeFile(size))
		e.checkpointer.checkpointAll(e.table.all(), noRest)
		time.Sleep(time.Second)
		damaged := h.lease().Value.Packs[0]
		data := bytes.Clone(succeed(e.Store.Get(ctx, damaged.Key())).Data)
		data[size/2]++
		succeed(e.Store.Bucket.Put(ctx, damaged.Key(), data, bucket.Condition{}))
		succeed(0, filepath.WalkDir(dir, func(path string, entry os.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return os.Truncate(path, 0)
		}))
		if _, err := e.Open(ctx, onlyImage(t, e)).ReadAt(make([]byte, size), 0); !errors.Is(err, record.ErrDamaged) {
			t.Fatalf("a read of the damaged cell got %v", err)
		}

		mended := wholeFile(5 * size)
		after := commitAndWait(t, e, mended)
		last := patch.Patch{Keep: mended.Size, Size: mended.Size, Extents: []patch.Extent{{Data: []byte("later")}}}
		commitAndWait(t, e, last)
		for _, goOn := range []func(){func() {}, func() { e.checkpointer.checkpointAll(e.table.all(), noRest) }, func() { time.Sleep(5 * time.Minute) }, func() { giveUp(t, e) }} {
			if goOn(); !bytes.Equal(contentOf(e.Open(ctx, onlyImage(t, e))), last.Apply(mended.Apply(nil))) {
				t.Fatal("the mended cell is wrong")
			}
			if !bytes.Equal(contentOf(succeed(e.Past(ctx, "a", after))), mended.Apply(nil)) {
				t.Error("the mended cell's past is wrong")
			}
		}
		if h.lease().Value.Packs[0] == damaged {
			t.Error("the range has not been compacted")
		}
		if _, err := io.ReadAll(io.NewSectionReader(succeed(e.Past(ctx, "a", before)), 0, size)); !errors.Is(err, record.ErrDamaged) {
			t.Errorf("a read of the damaged past got %v", err)
		}
	})
}

func TestAnImageSaysWhetherItsCellWasMadeAgainSinceAnother(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		e := succeed(Standalone(t.Context(), dir))
		commitAndWait(t, e, wholeFile(100))
		first := onlyImage(t, e)
		if commitAndWait(t, e, patch.Patch{Keep: 100, Size: 200}); onlyImage(t, e).Begun > first.Stamped {
			t.Error("a write counts as a new cell")
		}
		commitAndWait(t, e, patch.Patch{})
		if commitAndWait(t, e, wholeFile(100)); onlyImage(t, e).Begun <= first.Stamped {
			t.Error("a new cell counts as the old one")
		}
	})
}
