package owner

import (
	"bytes"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// badDisk takes writes, and then does something wrong as it opens or reads their files.
type badDisk struct {
	shelf.Disk
	opening func()
	reading func(data []byte) (int, error)
}

func (d badDisk) Open(name string) (sparse.File, error) {
	d.opening()
	file, err := d.Disk.Open(name)
	return badFile{file, d}, err
}

type badFile struct {
	sparse.File
	disk badDisk
}

func (f badFile) ReadAt(p []byte, offset int64) (int, error) {
	_, _ = f.File.ReadAt(p, offset) // reading decides the outcome.
	return f.disk.reading(p)
}

func TestAMergeSavesTheRightBytesSoonWhateverItsDiskDoes(t *testing.T) {
	hang, sound := func() { time.Sleep(time.Hour) }, func(p []byte) (int, error) { return len(p), nil }
	for name, disk := range map[string]badDisk{
		"it hangs as it opens":   {opening: hang, reading: sound},
		"it hangs as it reads":   {opening: func() {}, reading: func(p []byte) (int, error) { hang(); return sound(p) }},
		"it has cut the file":    {opening: func() {}, reading: func([]byte) (int, error) { return 1, io.EOF }},
		"it has changed a byte ": {opening: func() {}, reading: func(p []byte) (int, error) { p[3]++; return sound(p) }},
	} {
		disk.Disk = shelf.Dir(t.TempDir())
		synctest.Test(t, func(t *testing.T) {
			l := &life{clock: clock.System(), Config: Config{Log: slog.New(slog.DiscardHandler), Store: record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}}}
			c, root := &compactor{life: l, library: newLibrary(l, shelf.New(disk, l.clock, 1<<20), nil)}, lease.Record{Value: lease.Lease{Range: keyspace.Root}}
			fresh := succeed(pack.Build(root, []patch.Delta{{Cell: "a", To: 1, Patch: patch.Patch{Size: 7, Extents: []patch.Extent{{Data: []byte("content")}}}}}))
			fetch := func(_ lease.Pack, b pack.Block) ([]byte, error) { return fresh.Data[b.Offset:][:b.Length], nil }
			layers, began := []pack.Layer{{Pack: fresh.Pack, Index: fresh.Index}}, time.Now()
			m := merge{after: root, layers: layers, cells: pack.Divide(layers, keyspace.Root, 0)[0], fetch: fetch, waits: &storeWaits{clock: l.clock}}
			merged, took := succeed(c.merge(t.Context(), m)), time.Since(began)
			var want bytes.Buffer
			succeed(pack.Compact(&want, root, layers, m.cells, fetch))
			if stored := succeed(l.Store.Get(t.Context(), merged.Pack.Key())); !bytes.Equal(stored.Data, want.Bytes()) || took > 5*time.Second {
				t.Errorf("%s: after %s the store has %q", name, took, stored.Data)
			}
			time.Sleep(3 * time.Hour)
		})
	}
}

func TestTheTurnIsTakenOnlyOnceACompactionHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHolding(&life{ctx: t.Context(), clock: clock.System()}, lease.Record{}, lease.Node{})
		defer h.end()
		h.takeTurn(h.tenure, forCompactionStart)
		taken := make(chan bool, 1)
		go func() { taken <- h.takeTurn(t.Context(), forHandoff) }()
		synctest.Wait()
		job := h.beginCompaction() // It has missed the interruption.
		h.endTurn()
		if synctest.Wait(); len(taken) > 0 || job.ctx.Err() == nil {
			t.Error("the turn was taken beside the compaction, or that was not told to stop")
		}
		if job.end(h); !<-taken {
			t.Error("the turn was not taken")
		}
	})
}
