// Package pack is the format of the immutable files that hold cells, in the store and on local disks.
//
// A pack has one delta for each of its cells. It is a run of blocks, each with the
// extents that lie in one BlockSize window of one cell, followed by an index. A large block can be read in slices.
// A fresh pack also has the trails by which history tells its commits apart.
package pack

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	// Format is the first byte of an index.
	Format = record.CommitFormat
	// BlockSize is the most of a cell that one read fetches.
	BlockSize = 256 << 10
)

// An index is its format, a list of its own fields, and its entries. An entry is a head, a list of fields, and its blocks.
// The numbers of the fields are stored.
const (
	// fieldBlockSize is that of the pack's windows. This build reads only BlockSize.
	fieldBlockSize codec.Field = iota + 1
)

// The fields of an entry.
const (
	fieldCommits codec.Field = iota + 1
	fieldSteps
	fieldSlices
	fieldFirstWindow
)

// In an entry that has a trail, each block says which kind it is.
const (
	ofExtents uint64 = iota
	ofTrail
)

// Index lists a pack's cells by hash, then by name.
type Index []Entry

// Entry is a delta whose extents are in Blocks.
type Entry struct {
	patch.Delta
	Hash   keyspace.Hash
	Blocks []Block // by ascending Number
	// Commits counts those of a fresh pack's entry.
	Commits uint64
	Trail   *Trail
	// FirstWindow is above zero in a sequel. That is an entry with more blocks of the delta that the pack before
	// it has, from this window on. Its head is the same, but for a Keep that cuts nothing.
	FirstWindow int64
}

// Block locates the extents in the window that begins at Number*BlockSize.
type Block struct {
	Number   int64
	Offset   int64
	Length   uint32
	Checksum uint32
	// Slices is nil for a block that is stored in one piece.
	Slices *SliceLengths
	// firstSlice is the place of the slice at Offset, in a result of Parts.
	firstSlice uint8
}

// IsSequel reports whether the entry only goes on with a delta that was too large for one pack.
func (e Entry) IsSequel() bool { return e.FirstWindow > 0 }

// from returns the entry for a delta's blocks from some window on.
func (e Entry) from(window int64) Entry {
	// Safeguard: a sequel that cuts nothing.
	if e.FirstWindow = window; e.IsSequel() {
		e.Keep = e.Size
	}
	return e
}

func (e Entry) compare(hash keyspace.Hash, cell string) int {
	return cmp.Or(cmp.Compare(e.Hash, hash), strings.Compare(e.Cell, cell))
}

// Find returns a cell's entry.
func (x Index) Find(cell string) (Entry, bool) {
	hash := keyspace.HashOf(cell)
	// Each probe is likely to miss the processor's cache, so it copies no entry and reads no name that it need not.
	i := sort.Search(len(x), func(i int) bool { return x[i].Hash > hash || x[i].Hash == hash && x[i].Cell >= cell })
	if i == len(x) || x[i].Hash != hash || x[i].Cell != cell {
		return Entry{}, false
	}
	return x[i], true
}

// Within returns the entries of the cells in r. A pack has others too if r is the result of a split.
func (x Index) Within(r keyspace.Range) Index {
	return keyspace.Within(x, r, func(e Entry) keyspace.Hash { return e.Hash })
}

// Block returns the block with the given number, if the delta wrote anything there.
func (e Entry) Block(number int64) (Block, bool) {
	i, ok := slices.BinarySearchFunc(e.Blocks, number, func(b Block, n int64) int { return cmp.Compare(b.Number, n) })
	if !ok {
		return Block{}, false
	}
	return e.Blocks[i], true
}

// OfWindow returns those of blocks, which are by ascending Number, that have the given one.
func OfWindow(blocks []Block, number int64) []Block {
	blocks = blocks[sort.Search(len(blocks), func(i int) bool { return blocks[i].Number >= number }):]
	return blocks[:sort.Search(len(blocks), func(i int) bool { return blocks[i].Number > number })]
}

// Stored returns all the entry's blocks, its trail's included, in the order of the pack.
func (e Entry) Stored() []Block {
	if e.Trail == nil {
		return e.Blocks
	}
	return slices.SortedFunc(slices.Values(slices.Concat(e.Blocks, e.Trail.Blocks)), func(a, b Block) int { return cmp.Compare(a.Offset, b.Offset) })
}

// Append encodes all of the block but its offset.
func (b Block) Append(to []byte) []byte {
	return codec.AppendInt(codec.AppendInt(codec.AppendInt(to, b.Number), b.Length), b.Checksum)
}

// ReadBlock decodes what Append wrote of the block at *offset, which it moves past it.
func ReadBlock(r *codec.Reader, offset *int64) Block {
	number, length, checksum := r.Int(), r.Int(), r.Int()
	r.Require(number < math.MaxInt64/BlockSize && length <= maxEncodedBlock && checksum <= math.MaxUint32)
	*offset += length
	return Block{Number: number, Offset: *offset - length, Length: uint32(length), Checksum: uint32(checksum)}
}

func (x Index) encode() []byte {
	b := codec.EndFields(codec.AppendField([]byte{Format}, fieldBlockSize, BlockSize))
	b = codec.AppendInt(b, len(x))
	for _, e := range x {
		b = codec.AppendField(e.AppendHead(b), fieldCommits, e.Commits)
		if e.Trail != nil {
			b = codec.AppendBytesField(b, fieldSteps, e.Trail.Steps.Data)
		}
		b = codec.AppendBytesField(b, fieldSlices, encodeSliceLengths(e.Blocks))
		b = codec.AppendField(b, fieldFirstWindow, e.FirstWindow)
		stored := e.Stored()
		b = codec.AppendInt(codec.EndFields(b), len(stored))
		for _, block := range stored {
			if b = block.Append(b); e.Trail != nil {
				kind := ofTrail
				if own, _ := e.Block(block.Number); own == block {
					kind = ofExtents
				}
				b = codec.AppendInt(b, kind)
			}
		}
	}
	return b
}

// readEntry decodes an entry whose first block is at *offset, which it moves past its last.
func readEntry(r *codec.Reader, format int, offset *int64) Entry {
	e := Entry{Delta: patch.ReadHead(r, format)}
	e.Hash = keyspace.HashOf(e.Cell)
	fields := readEntryFields(r, format)
	e.Commits, e.FirstWindow = fields.commits, fields.firstWindow
	if len(fields.steps) > 0 {
		e.Trail = &Trail{Steps: EncodedSteps{format, bytes.Clone(fields.steps)}}
	}
	count := r.Count()
	e.Blocks = make([]Block, 0, count)
	for last := int64(-1); count > 0; count-- {
		block := ReadBlock(r, offset)
		if e.Trail != nil && r.Uint() == ofTrail {
			r.Require(last <= block.Number)
			e.Trail.Blocks = append(e.Trail.Blocks, block)
		} else {
			r.Require(last < block.Number && block.Number < Blocks(e.Size))
			e.Blocks = append(e.Blocks, block)
		}
		last = block.Number
	}
	r.Require(len(fields.slices) == 0 || decodeSliceLengths(fields.slices, e.Blocks))
	return e
}

type entryFields struct {
	commits       uint64
	steps, slices []byte
	firstWindow   int64
}

func readEntryFields(r *codec.Reader, format int) (f entryFields) {
	switch format {
	case 1:
		return f
	case 2:
		return entryFields{commits: r.Uint(), steps: r.Bytes()}
	}
	for field := r.Field(); field != 0; field = r.Field() {
		switch field {
		case fieldCommits:
			f.commits = r.Uint()
		case fieldSteps:
			f.steps = r.Bytes()
		case fieldSlices:
			f.slices = r.Bytes()
		case fieldFirstWindow:
			f.firstWindow = r.Int()
		default:
			r.Require(false)
		}
	}
	return f
}

// DecodeIndex verifies and parses the last p.IndexSize bytes of a pack.
func DecodeIndex(p lease.Pack, data []byte) (Index, error) {
	if xxhash.Sum64(data) != p.Sum {
		return nil, fmt.Errorf("%w: %s: wrong checksum of the index", record.ErrDamaged, p.Key())
	}
	r := codec.NewReader(data)
	format := int(r.Uint())
	if err := record.CheckFormat(format); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", record.ErrDamaged, p.Key(), err)
	}
	if format >= 3 {
		r.Require(r.Field() == fieldBlockSize && r.Int() == BlockSize && r.Field() == 0)
	}
	index := make(Index, r.Count())
	var offset int64
	for i := range index {
		index[i] = readEntry(r, format, &offset)
		r.Require(i == 0 || index[i-1].compare(index[i].Hash, index[i].Cell) < 0)
	}
	r.Require(offset+p.IndexSize == p.Size)
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", record.ErrDamaged, p.Key(), err)
	}
	return index, nil
}

// Blocks is the number of windows in a file of the given size.
func Blocks(size int64) int64 { return (size + BlockSize - 1) / BlockSize }
