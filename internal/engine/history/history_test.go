package history

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/engine/patch/patchtest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
)

// shop is one range, in memory.
type shop struct {
	Record
	lease     lease.Record
	catalog   Catalog
	packs     map[lease.Pack][]byte
	parts     map[lease.Archive][]byte
	partBytes int
	// packBytes, unless zero, divides merges and large commits.
	packBytes int64
}

func newShop(partBytes int) *shop {
	return &shop{
		lease: lease.Record{Value: lease.Lease{Range: keyspace.Root}}, partBytes: partBytes,
		packs: map[lease.Pack][]byte{}, parts: map[lease.Archive][]byte{},
	}
}

func (s *shop) fetch(p lease.Pack, b pack.Block) ([]byte, error) {
	data := s.packs[p][b.Offset:][:b.Length]
	return data, b.Verify(data)
}

func (s *shop) read(part lease.Archive, offset, length int64) ([]byte, error) {
	data := s.parts[part]
	return data[min(offset, int64(len(data))):min(offset+length, int64(len(data)))], nil
}

// name makes a pack the lease's, from a position on.
func (s *shop) name(from int, p lease.Pack, data []byte) {
	s.packs[p], s.lease.Value.Packs = data, append(s.lease.Value.Packs[:from:from], p)
	s.Layers = append(s.Layers[:from:from], pack.Layer{Pack: p, Index: testkit.Must(pack.DecodeIndex(p, data[p.Size-p.IndexSize:]))})
	s.lease.Revision++
}

func (s *shop) checkpoint() {
	if len(s.Tail) > 0 {
		built := testkit.Must(pack.Build(s.lease, s.Tail))
		s.name(len(s.Layers), built.Pack, built.Data)
		s.Tail = nil
	}
}

func (s *shop) compact(from int) {
	if from = min(from, s.lease.Value.FirstFresh()); from == len(s.Layers) {
		return
	}
	for slices.ContainsFunc(s.Layers[from].Index, pack.Entry.IsSequel) { // The packs of one merge stay together.
		from--
	}
	after, merging := s.lease, s.Layers[from:]
	a := Archiver{After: s.lease, Layers: s.Layers, Fetch: s.fetch, PartBytes: s.partBytes, Save: func(name lease.Archive, data []byte) error {
		s.parts[name] = data
		return nil
	}}
	revision := testkit.Must(a.Extend(s.catalog, 0)).Revise(s.lease, 0, 0)
	s.catalog, s.lease.Value.History = testkit.Must(DecodeCatalog(revision.Catalog, revision.Data)), revision.History
	for i, group := range pack.Divide(merging, after.Value.Range, s.packBytes) {
		var data bytes.Buffer
		merged := testkit.Must(pack.Compact(&data, after, merging, group, s.fetch))
		s.name(from+i, merged.Pack, data.Bytes())
	}
}

// packLast saves the last commit as a large one.
func (s *shop) packLast() {
	last := s.Tail[len(s.Tail)-1]
	s.Tail = s.Tail[:len(s.Tail)-1]
	s.checkpoint()
	for _, part := range (pack.Single{Delta: last}).Divide(s.packBytes) {
		var data bytes.Buffer
		written := testkit.Must(part.Write(&data, s.lease))
		s.name(len(s.Layers), written.Pack, data.Bytes())
	}
}

func (s *shop) open(at cellops.Point) (r Record, _ error) {
	r = s.Record
	for _, v := range s.catalog.From(at) {
		parts := make([]Part, len(v.Parts))
		for i, name := range v.Parts {
			var err error
			if parts[i], err = OpenPart(name, s.read); err != nil {
				return r, err
			}
		}
		r.Volumes = append(r.Volumes, parts)
	}
	return r, nil
}

func (s *shop) past(cell string, at cellops.Point) ([]byte, error) {
	r, err := s.open(at)
	if err != nil {
		return nil, err
	}
	story, err := r.Story(cell)
	if err != nil {
		return nil, err
	}
	past, err := story.At(at)
	if err != nil {
		return nil, err
	}
	file := make([]byte, past.Info.Bytes)
	for number := range pack.Blocks(past.Info.Bytes) {
		window := file[number*pack.BlockSize : min((number+1)*pack.BlockSize, past.Info.Bytes)]
		for _, p := range past.Pieces {
			testkit.Must(p.Window(number, s.fetch)).ApplyWindow(window, number*pack.BlockSize)
		}
		if err := past.Finish(window, number, s.fetch, s.read); err != nil {
			return nil, err
		}
	}
	return file, nil
}

func (s *shop) historyBytes() (n int) {
	for _, data := range s.parts {
		n += len(data)
	}
	return n
}

// life is a cell's commits, and its file before each and after the last.
type life struct {
	stamps []cellops.Stamp
	files  [][]byte
}

func (l life) at(p cellops.Point) (file []byte, changed bool) {
	i := slices.IndexFunc(l.stamps, p.Precedes)
	if i < 0 {
		return l.files[len(l.stamps)], false
	}
	return l.files[i], true
}

// live writes to some cells, among checkpoints and compactions. Its clock sometimes steps back.
func live(t *rapid.T) (*shop, map[string]*life, []cellops.Point) {
	s, lives := newShop(rapid.SampledFrom([]int{1, 1000, 1 << 30}).Draw(t, "part")), map[string]*life{}
	todo, size := map[string][]patch.Patch{}, rapid.SampledFrom([]int{100, 5 * pack.BlockSize / 2}).Draw(t, "size")
	s.packBytes = rapid.SampledFrom([]int64{0, 1, pack.BlockSize}).Draw(t, "pack")
	var turns []string
	for _, cell := range []string{"a", "b"} {
		lives[cell] = &life{files: [][]byte{nil}}
		for n := range rapid.IntRange(1, 2).Draw(t, "lives") {
			patches, files := patchtest.History(t, size)
			if n > 0 {
				patches, files = append([]patch.Patch{{}}, patches...), append([][]byte{nil}, files...)
			}
			todo[cell], lives[cell].files = append(todo[cell], patches...), append(lives[cell].files, files[1:]...)
		}
		turns = append(turns, slices.Repeat([]string{cell}, len(todo[cell]))...)
	}
	now, points := cellops.Stamp{At: 100, Release: 1}, []cellops.Point{{BeforeRelease: 1}}
	for _, cell := range rapid.Permutation(turns).Draw(t, "turns") {
		l := lives[cell]
		n := uint64(len(l.stamps))
		s.Tail, l.stamps = append(s.Tail, patch.Delta{Cell: cell, From: n, To: n + 1, Stamp: now, Patch: todo[cell][n]}), append(l.stamps, now)
		now.At += rapid.SampledFrom([]int64{0, 1, 1, 1, -1}).Draw(t, "seconds")
		now.Release += rapid.SampledFrom([]int{0, 0, 0, 1}).Draw(t, "releases")
		points = append(points, cellops.Point{At: now.Time()}, cellops.Point{BeforeRelease: now.Release})
		if rapid.IntRange(0, 3).Draw(t, "large") == 3 {
			s.packLast()
		}
		if rapid.IntRange(0, 3).Draw(t, "checkpoint") == 3 {
			s.checkpoint()
			if from := rapid.IntRange(0, 2*len(s.Layers)).Draw(t, "compact"); from < len(s.Layers) {
				s.compact(from)
			}
		}
	}
	return s, lives, slices.Compact(points)
}

func TestEveryPastStateReadsAsItWas(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, lives, points := live(t)
		for _, at := range points {
			var written []cellops.CellSteps
			for c, err := range testkit.Must(s.open(at)).StepsIn(keyspace.Root, at) {
				written = append(written, testkit.Must(c, err))
			}
			for cell, l := range lives {
				want, changed := l.at(at)
				if got, err := s.past(cell, at); err != nil || !bytes.Equal(got, want) {
					t.Fatalf("%s is wrong at %s (%v)", cell, at, err)
				}
				if listed := slices.ContainsFunc(written, func(w cellops.CellSteps) bool { return w.Cell == cell }); listed != changed {
					t.Fatalf("since %s the written cells are %v", at, written)
				}
			}
		}
		for cell, l := range lives {
			var commits uint64
			for _, w := range testkit.Must(testkit.Must(s.open(points[0])).Story(cell)).Steps(points[0]).Writers(1) {
				if first := l.stamps[commits]; w.Release != first.Release || w.First != first.Time() {
					t.Fatalf("commit %d of %s is %+v, and not %+v", commits, cell, first, w)
				}
				commits += w.Commits
			}
			if commits != uint64(len(l.stamps)) {
				t.Fatalf("%s has %d of its %d commits", cell, commits, len(l.stamps))
			}
		}
	})
}

func TestAnErasureLeavesOtherCellsAndTheLastLife(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, lives, points := live(t)
		s.checkpoint()
		s.compact(0)
		older := false
		for _, v := range slices.Backward(s.catalog) {
			emptied := false
			for _, name := range v.Parts {
				emptied = emptied || testkit.Must(testkit.Must(OpenPart(name, s.read)).Outline("a")).Empties
				if erased := testkit.Must(Erase(name, s.parts[name], "a", !older)); erased != nil {
					s.parts[name] = erased
				}
			}
			older = older || emptied
		}
		born := 0
		for i, file := range lives["a"].files {
			if len(file) == 0 {
				born = i
			}
		}
		lives["a"] = &life{lives["a"].stamps[born:], lives["a"].files[born:]}
		for _, at := range points {
			for cell, l := range lives {
				want, _ := l.at(at)
				if got, err := s.past(cell, at); err != nil || !bytes.Equal(got, want) {
					t.Fatalf("%s is wrong at %s (%v)", cell, at, err)
				}
			}
		}
	})
}

func TestHistoryFollowsTheBytesOverwrittenAndNotTheCompactions(t *testing.T) {
	const size, commits, changed = 1 << 20, 200, 100
	for _, every := range []int{1, 20} {
		s, noise := newShop(1<<20), make([]byte, size+commits*changed)
		rand.Read(noise)
		s.Tail = []patch.Delta{{Cell: "a", To: 1, Patch: patch.Patch{Size: size, Extents: []patch.Extent{{Data: noise[:size]}}}}}
		for i := range commits {
			s.Tail = append(s.Tail, patch.Delta{
				Cell: "a", From: uint64(i + 1), To: uint64(i + 2), Stamp: cellops.Stamp{At: int64(i + 1), Release: 1},
				Patch: patch.Patch{Keep: size, Size: size, Extents: []patch.Extent{{Offset: int64(i * 5000), Data: noise[size+i*changed:][:changed]}}},
			})
			if (i+1)%every == 0 {
				s.checkpoint()
				s.compact(0)
			}
		}
		if got := s.historyBytes(); got < commits*changed*9/10 || got > 2*commits*changed {
			t.Errorf("with a compaction every %d commits, changes of %d bytes have a history of %d", every, commits*changed, got)
		}
	}
}

func TestEveryDamagedByteOfAPartIsNoticed(t *testing.T) {
	s, at := newShop(1<<20), cellops.Point{At: time.Unix(2, 0)}
	for i := range uint64(3) {
		change := patch.Patch{Keep: min(int64(i), 1) * 8, Size: 8, Extents: []patch.Extent{{Data: fmt.Appendf(nil, "state %d", i)}}}
		s.Tail = append(s.Tail, patch.Delta{Cell: "a", From: i, To: i + 1, Stamp: cellops.Stamp{At: int64(i + 1)}, Patch: change})
	}
	s.checkpoint()
	s.compact(0)
	data := s.parts[s.catalog[0].Parts[0]]
	for i := range data {
		data[i] ^= 4
		if _, err := s.past("a", at); !errors.Is(err, record.ErrDamaged) {
			t.Errorf("byte %d: %v", i, err)
		}
		data[i] ^= 4
	}
}
