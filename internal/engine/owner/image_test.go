package owner

import (
	"bytes"
	"encoding/gob"
	"io"
	"math/rand/v2"
	"testing"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

func succeed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// scribble cuts or grows a file of up to three blocks, writes some of it and clears some.
func scribble(random *rand.Rand, size int64) patch.Patch {
	p := patch.Patch{Size: 4096 + random.Int64N(3*pack.BlockSize)}
	p.Keep = min(size, p.Size)
	at := random.Int64N(p.Size - 2048)
	p.Extents = patch.Clear([]patch.Extent{{Offset: at, Data: bytes.Repeat([]byte{byte(1 + random.IntN(255))}, 1024)}}, at+1024, 1024)
	return p
}

func contentOf(r engine.Reading) []byte {
	return succeed(io.ReadAll(io.NewSectionReader(r, 0, r.Info().Bytes)))
}

func TestACopyIsTheCellAsOfItsImage(t *testing.T) {
	ctx, random := t.Context(), rand.New(rand.NewPCG(1, 2))
	e := succeed(Standalone(ctx, t.TempDir()))
	var file []byte
	var images []engine.Image
	var files [][]byte
	for i := range 30 {
		txn := succeed(e.Begin(ctx, "a"))
		image, _ := txn.Image()
		images, files = append(images, image), append(files, bytes.Clone(file))
		p := scribble(random, int64(len(file)))
		succeed(0, succeed(txn.Commit(&engine.Change{Patch: p})).Wait(ctx))
		if _, ok := txn.Image(); ok {
			t.Fatal("a transaction has an image after its commit")
		}
		if file = p.Apply(file); i%8 == 3 {
			e.checkpointer.checkpointAll(e.table.all(), noRest)
		}
	}
	images = append(images, succeed(e.Images(ctx, keyspace.Root, func(cellops.Info) bool { return true }))...)
	for i, want := range append(files, bytes.Clone(file)) {
		var wire bytes.Buffer
		var sent engine.Image
		images[i].Tail = images[i].Tail.Merged()
		succeed(0, gob.NewEncoder(&wire).Encode(images[i]))
		succeed(0, gob.NewDecoder(&wire).Decode(&sent))
		c := e.Open(ctx, sent)
		for change := range 3 {
			if !bytes.Equal(contentOf(c), want) {
				t.Fatalf("the copy as of commit %d is wrong after %d changes of its own", i, change)
			}
			p := scribble(random, int64(len(want)))
			c.Apply(p)
			want = p.Apply(want)
		}
	}
	if txn := succeed(e.Begin(ctx, "a")); txn.Info().Commit != 30 || !bytes.Equal(contentOf(txn), file) {
		t.Error("the copies have changed the cell")
	}
}

func TestACopyKeepsLittleOfALargeCell(t *testing.T) {
	const size = 4 * maxCopyBlocks * pack.BlockSize
	e := succeed(Standalone(t.Context(), t.TempDir()))
	c := e.Open(t.Context(), engine.Image{Info: cellops.Info{Bytes: size}, Tail: engine.Tail{{Size: size}}})
	if read := succeed(io.Copy(io.Discard, io.NewSectionReader(c, 0, size))); read != size || len(c.(*copyOfCell).blocks) > maxCopyBlocks {
		t.Errorf("after reading %d bytes, it keeps %d blocks", read, len(c.(*copyOfCell).blocks))
	}
}
