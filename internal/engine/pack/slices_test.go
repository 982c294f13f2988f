package pack

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
)

func noise(seed byte, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // It never fails.
	return data
}

// packOf returns a pack with one cell, as it is read back.
func packOf(size int64, extents ...patch.Extent) (Piece, []byte) {
	built := testkit.Must(Build(root, []patch.Delta{{Cell: "a", To: 1, Patch: patch.Patch{Size: size, Extents: extents}}}))
	index := testkit.Must(DecodeIndex(built.Pack, built.Data[built.Pack.Size-built.Pack.IndexSize:]))
	return Piece{built.Pack, index[0]}, built.Data
}

func TestAnySlicesOfABlockAreReadWithoutTheOthers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		extents := []patch.Extent{{Offset: BlockSize + rapid.Int64Range(0, 2*SliceSize).Draw(t, "start"), Data: noise(1, MostUnsliced+1)}}
		extents = patch.Clear(extents, extents[0].End()+1, rapid.Int64Range(1, 2*SliceSize).Draw(t, "zeros"))
		extents = append(extents, patch.Extent{Offset: 2*BlockSize - rapid.Int64Range(100, 3*SliceSize).Draw(t, "last"), Data: noise(2, 100)})
		piece, data := packOf(2*BlockSize, extents...)
		wanted, fetched := SliceSet(rapid.Uint64Range(0, uint64(AllSlices)).Draw(t, "wanted")), 0
		read := testkit.Must(piece.Read(1, wanted, func(p lease.Pack, b Block) ([]byte, error) {
			fetched += int(b.Length)
			return files{p: data}.fetch(p, b)
		}))
		old := noise(3, 2*BlockSize)
		got := patch.Patch{Keep: 2 * BlockSize, Size: 2 * BlockSize, Extents: read.Extents}.Apply(bytes.Clone(old))
		want := patch.Patch{Keep: 2 * BlockSize, Size: 2 * BlockSize, Extents: extents}.Apply(old)
		for from := int64(BlockSize); from < 2*BlockSize; from += SliceSize {
			if wanted&SlicesOf(from, from+SliceSize) == 0 {
				continue
			}
			fetched -= SliceSize + 32
			if !bytes.Equal(got[from:from+SliceSize], want[from:from+SliceSize]) {
				t.Fatalf("the slice at %d is wrong", from)
			}
		}
		if fetched > 0 {
			t.Fatalf("%d bytes more were fetched than the slices have", fetched)
		}
	})
}

func TestOnlyTheRightSlicePassesForIt(t *testing.T) {
	slice := func(seed byte, place int) (Block, []byte) {
		piece, data := packOf(BlockSize, patch.Extent{Data: noise(seed, BlockSize)})
		part := slices.Collect(piece.Parts(0, 1<<place))[0]
		return part, data[part.Offset:][:part.Length]
	}
	part, right := slice(1, 5)
	_, neighbour := slice(1, 6)
	_, otherVersion := slice(2, 5)
	if err := part.Verify(right); err != nil || len(neighbour) != len(right) || len(otherVersion) != len(right) {
		t.Fatalf("the slice gets %v, or the others differ in length", err)
	}
	wrong := [][]byte{neighbour, otherVersion, make([]byte, len(right)), right[1:], nil}
	for i := 0; i < len(right); i += 1 + (len(right)-i)/100 {
		flipped := bytes.Clone(right)
		flipped[i] ^= 4
		wrong = append(wrong, flipped)
	}
	for i, data := range wrong {
		if err := part.Verify(data); !errors.Is(err, record.ErrDamaged) {
			t.Errorf("case %d: %v", i, err)
		}
	}
}

func TestAMergeSlicesABlockOfAnOlderFormat(t *testing.T) {
	var old, merged bytes.Buffer
	file, w := noise(1, BlockSize), writer{to: &old}
	w.beginCell(Entry{Delta: patch.Delta{Cell: "a", To: 1, Patch: patch.Patch{Size: BlockSize}}, Hash: keyspace.HashOf("a")})
	if err := w.addBlock(0, unsliced(patch.AppendExtents([]byte{plain}, []patch.Extent{{Data: file}}))); err != nil {
		t.Fatal(err)
	}
	p, index, _ := w.finish(root) // A buffer takes every write.
	layer := testkit.Must(Compact(&merged, root, []Layer{{p, index}}, Group{Cells: []string{"a"}}, files{p: old.Bytes()}.fetch))
	read := testkit.Must(Piece{layer.Pack, layer.Index[0]}.Read(0, 1, files{layer.Pack: merged.Bytes()}.fetch))
	if len(read.Extents) != 1 || !bytes.Equal(read.Extents[0].Data, file[:SliceSize]) {
		t.Errorf("a read of the first slice has %d bytes, or the wrong ones", read.Bytes())
	}
}
