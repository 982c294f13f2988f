package pack

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/engine/patch/patchtest"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

var root = lease.Record{Value: lease.Lease{Range: keyspace.Root}}

type files map[lease.Pack][]byte

func (f files) fetch(p lease.Pack, b Block) ([]byte, error) {
	data := f[p][b.Offset:][:b.Length]
	return data, b.Verify(data)
}

func (f files) read(t *rapid.T, layers []Layer, cell string) []byte {
	pieces := Pieces(layers, cell)
	file := make([]byte, pieces[len(pieces)-1].Size)
	for number := range Blocks(int64(len(file))) {
		for _, piece := range pieces {
			window, err := piece.Window(number, f.fetch)
			if err != nil {
				t.Fatal(err)
			}
			window.ApplyWindow(file[number*BlockSize:min((number+1)*BlockSize, int64(len(file)))], number*BlockSize)
		}
	}
	return file
}

func TestCellsReadBackThroughCheckpointsAndCompactions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want, rounds := map[string][]byte{}, make([][]patch.Delta, 4)
		for c := range 3 {
			cell, round := fmt.Sprint("cell", c), 0
			patches, states := patchtest.History(t, 3*BlockSize)
			want[cell] = states[len(patches)]
			for i, p := range patches {
				round = rapid.IntRange(round, min(round+1, len(rounds)-1)).Draw(t, "round")
				rounds[round] = append(rounds[round], patch.Delta{Cell: cell, From: uint64(i), To: uint64(i + 1), Patch: p})
			}
		}
		stored, layers := files{}, []Layer(nil)
		keep := func(p lease.Pack, data []byte) {
			index, err := DecodeIndex(p, data[p.Size-p.IndexSize:])
			layer := Layer{p, index}
			if err := errors.Join(err, layer.verify(data)); err != nil {
				t.Fatal(err)
			}
			stored[p], layers = data, append(layers, layer)
		}
		for _, commits := range rounds {
			built, err := Build(root, commits)
			if err != nil {
				t.Fatal(err)
			}
			keep(built.Pack, built.Data)
			if from := rapid.IntRange(0, 2*len(layers)).Draw(t, "compact"); from < len(layers) {
				for slices.ContainsFunc(layers[from].Index, Entry.IsSequel) { // The packs of one merge stay together.
					from--
				}
				merging := slices.Clone(layers[from:])
				layers = layers[:from]
				for _, cells := range Divide(merging, keyspace.Root, rapid.Int64Range(0, 200).Draw(t, "most bytes")) {
					var data bytes.Buffer
					merged, err := Compact(&data, root, merging, cells, stored.fetch)
					if err != nil {
						t.Fatal(err)
					}
					again, err := io.ReadAll(io.NewSectionReader(Remake(merged, merging, files{merged.Pack: data.Bytes()}.evenBlocks, stored.fetch), 0, merged.Pack.Size+1))
					if err != nil || !bytes.Equal(again, data.Bytes()) {
						t.Fatalf("the pack was remade differently (%v)", err)
					}
					keep(merged.Pack, data.Bytes())
				}
			}
		}
		for cell, file := range want {
			if !bytes.Equal(stored.read(t, layers, cell), file) {
				t.Fatalf("%s read back wrong", cell)
			}
		}
	})
}

func TestASingleCommitReadsBackAndIsRemadeFromAnyPartOfItsCopy(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		patches, states := patchtest.History(t, 3*BlockSize)
		stored, layers := files{}, []Layer(nil)
		for i, p := range patches {
			single := Single{Delta: patch.Delta{Cell: "a", From: uint64(i), To: uint64(i + 1), Patch: p}}
			var data bytes.Buffer
			written, err := single.Write(&data, root)
			if err != nil {
				t.Fatal(err)
			}
			stored[written.Pack], layers = data.Bytes(), append(layers, written)
			again, err := io.ReadAll(io.NewSectionReader(single.Remake(written, stored.evenBlocks), 0, written.Pack.Size+1))
			if err != nil || !bytes.Equal(again, data.Bytes()) || !bytes.Equal(stored.read(t, layers, "a"), states[i+1]) {
				t.Fatalf("commit %d was remade or read back differently (%v)", i, err)
			}
		}
	})
}

func sample(t testing.TB) Built {
	built, err := Build(root, []patch.Delta{
		{Cell: "a", To: 1, Patch: patch.Patch{Size: 900, Extents: []patch.Extent{{Offset: 3, Data: bytes.Repeat([]byte("ab"), 400)}}}},
		{Cell: "b", To: 2, Wake: 7, Patch: patch.Patch{Size: 2 * BlockSize, Extents: []patch.Extent{{Offset: BlockSize - 1, Data: []byte("xy")}}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return built
}

func TestEveryDamagedByteIsNoticed(t *testing.T) {
	built := sample(t)
	for i := range built.Data {
		data := bytes.Clone(built.Data)
		data[i] ^= 4
		if err := (Layer{built.Pack, built.Index}).verify(data); !errors.Is(err, record.ErrDamaged) {
			t.Errorf("byte %d: %v", i, err)
		}
	}
}

func TestCompactionBoundsLayersSizeAndRewrites(t *testing.T) {
	const live, checkpoint, checkpoints = 20 << 20, 100 << 10, 2000
	l := lease.Lease{Range: keyspace.Root, Packs: []lease.Pack{{Range: keyspace.Root, Size: live}}}
	var rewritten int64
	for i := range uint64(checkpoints) {
		l = l.Checkpoint(lease.Pack{Range: keyspace.Root, Size: checkpoint, Fresh: true}, 0)
		if from, due := CompactFrom(l, live, false); due {
			size := min(sizeOf(l.Packs[from:]), live)
			l.Packs, rewritten = append(l.Packs[:from], lease.Pack{Range: keyspace.Root, Revision: i + 1, Size: size}), rewritten+size
		}
		if len(l.Packs) > MaxLayers || sizeOf(l.Packs) > 2*live {
			t.Fatalf("%d packs of %d bytes for %d live bytes", len(l.Packs), sizeOf(l.Packs), live)
		}
	}
	if times := rewritten / (checkpoint * checkpoints); times > 6 {
		t.Errorf("each byte was rewritten %d times", times)
	}
}

func TestAFloodPutsOffCompactionWithinBounds(t *testing.T) {
	const checkpoint, checkpoints = 1 << 20, 200
	// load returns how many bytes are rewritten while each checkpoint adds growth to the live bytes.
	load := func(flood bool, growth int64) (rewritten int64) {
		l, live := lease.Lease{Range: keyspace.Root}, int64(checkpoint)
		for i := range uint64(checkpoints) {
			l, live = l.Checkpoint(lease.Pack{Range: keyspace.Root, Size: checkpoint, Fresh: true}, 0), live+growth
			if from, due := CompactFrom(l, live, flood); due {
				size := min(sizeOf(l.Packs[from:]), live)
				l.Packs, rewritten = append(l.Packs[:from], lease.Pack{Range: keyspace.Root, Revision: i + 1, Size: size}), rewritten+size
			}
			if len(l.Packs) > floodLayers || sizeOf(l.Packs) > 2*live+worthRewriting {
				t.Fatalf("%d packs of %d bytes for %d live bytes", len(l.Packs), sizeOf(l.Packs), live)
			}
		}
		return rewritten
	}
	load(true, 0)
	if usual, flooded := load(false, checkpoint), load(true, checkpoint); flooded >= usual {
		t.Errorf("%d bytes were rewritten in a flood, and %d otherwise", flooded, usual)
	}
}

func FuzzIndex(f *testing.F) {
	built := sample(f)
	f.Add(built.Data[built.Pack.Size-built.Pack.IndexSize:], built.Pack.Size)
	f.Fuzz(func(t *testing.T, data []byte, size int64) {
		p := lease.Pack{Sum: xxhash.Sum64(data), Size: size, IndexSize: int64(len(data))}
		index, err := DecodeIndex(p, data)
		if err != nil {
			return
		}
		for _, e := range index {
			if found, ok := index.Find(e.Cell); !ok || found.To != e.To {
				t.Fatalf("an accepted index cannot find %q", e.Cell)
			}
		}
	})
}

func FuzzBlock(f *testing.F) {
	built := sample(f)
	for _, e := range built.Index {
		for _, b := range e.Blocks {
			f.Add(built.Data[b.Offset:][:b.Length])
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) == 0 {
			return
		}
		if extents, err := (Block{}).Decode(data); err == nil {
			if err := (patch.Patch{Size: BlockSize, Extents: extents}).Check(); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestAMergeIsOverdueBeforeOverwritesFillAQuota(t *testing.T) {
	for cellBytes, want := range map[int64]int{4 << 20: floodLayers + 1, 64 << 20: 6, 400 << 20: 3} {
		l := lease.Lease{Range: keyspace.Root}
		for !(Backlog(l, cellBytes, true) >= 1) {
			l = l.Checkpoint(lease.Pack{Range: keyspace.Root, Size: cellBytes, Fresh: true}, 0)
		}
		if len(l.Packs) != want {
			t.Errorf("a cell of %d bytes is stored %d times before it must be merged, want %d", cellBytes, len(l.Packs), want)
		}
	}
}

// verify checks every byte of a copy of the layer's pack.
func (l Layer) verify(data []byte) error {
	_, err := DecodeIndex(l.Pack, data[l.Pack.Size-l.Pack.IndexSize:])
	for _, e := range l.Index {
		for _, block := range e.Stored() {
			err = errors.Join(err, block.Verify(data[block.Offset:][:block.Length]))
		}
	}
	return err
}

// evenBlocks fails to fetch the others.
func (f files) evenBlocks(p lease.Pack, b Block) ([]byte, error) {
	if b.Number%2 == 1 {
		return nil, io.ErrUnexpectedEOF
	}
	return f.fetch(p, b)
}
