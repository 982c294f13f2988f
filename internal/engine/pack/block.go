package pack

import (
	"fmt"
	"hash/crc32"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/squeeze"
	"sluice.dev/sluice/internal/engine/patch"
)

// The first byte of a block says how the rest is stored.
const (
	plain byte = iota
	compressed
	// lost has only the place of a Stroke that is Lost. A reader that does not know it finds damage, which is right.
	lost
)

const (
	// maxEncodedBlock allows for a window in which every byte is an extent.
	maxEncodedBlock = 4 * BlockSize
	// Shorter blocks seldom shrink.
	compressFrom = 768
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	decompress = squeeze.NewExpander(maxEncodedBlock)
)

// encoded is a block that has no place in a pack yet. The zero value stands for a window without extents.
type encoded struct {
	data     []byte
	checksum uint32
	slices   *SliceLengths
}

func unsliced(data []byte) encoded {
	return encoded{data: data, checksum: crc32.Checksum(data, castagnoli)}
}

func (e encoded) at(number, offset int64) Block {
	return Block{Number: number, Offset: offset, Length: uint32(len(e.data)), Checksum: e.checksum, Slices: e.slices}
}

func encodeBlock(extents []patch.Extent) encoded {
	var bytes int
	for _, e := range extents {
		bytes += len(e.Data)
	}
	switch {
	case bytes == 0:
		return encoded{}
	case bytes > MostUnsliced:
		return encodeSliced(extents)
	}
	return unsliced(shrink(patch.AppendExtents([]byte{plain}, extents), compressFrom))
}

// shrink compresses a plain block, if it has so many bytes and that helps.
func shrink(raw []byte, from int) []byte {
	if len(raw) < from {
		return raw
	}
	return shrinkInto(make([]byte, 0, len(raw)+frameBytes), raw)
}

// frameBytes is more than zstd adds to bytes that it cannot compress. Without room for it, they would all be copied once more.
const frameBytes = 64

// shrinkInto returns raw, or a shorter form of it in scratch.
func shrinkInto(scratch, raw []byte) []byte {
	if small := squeeze.Append(append(scratch[:0], compressed), raw[1:]); len(small) < len(raw) {
		return small
	}
	return raw
}

// NewBlock describes data that is written at an offset, in one piece.
func NewBlock(number, offset int64, data []byte) Block { return unsliced(data).at(number, offset) }

func (b Block) isSound(data []byte) bool {
	switch {
	case len(data) == 0 || len(data) != int(b.Length):
		return false
	case b.Slices != nil:
		return b.slicesAreSound(data)
	}
	return crc32.Checksum(data, castagnoli) == b.Checksum
}

// Verify checks the bytes read for b.
func (b Block) Verify(data []byte) error {
	if !b.isSound(data) {
		return fmt.Errorf("%w: wrong checksum of the block at offset %d", record.ErrDamaged, b.Offset)
	}
	return nil
}

// Decode parses the verified bytes of b.
func (b Block) Decode(data []byte) (extents []patch.Extent, _ error) {
	if b.Slices == nil {
		r := expand(data)
		return b.readExtents(r), b.finish(r)
	}
	for place, slice := range b.eachSlice(data) {
		r, from := expand(slice[:len(slice)-checksumBytes]), b.Number*BlockSize+int64(place)*SliceSize
		extents = append(extents, patch.ReadExtents(r, from, from+SliceSize)...)
		if err := b.finish(r); err != nil {
			return nil, err
		}
	}
	return extents, nil
}

func expand(data []byte) *codec.Reader {
	raw, err := data[1:], error(nil)
	if data[0] == compressed {
		raw, err = decompress(raw)
	}
	r := codec.NewReader(raw)
	r.Require(err == nil && data[0] <= compressed)
	return r
}

func (b Block) readExtents(r *codec.Reader) []patch.Extent {
	return patch.ReadExtents(r, b.Number*BlockSize, (b.Number+1)*BlockSize)
}

func (b Block) finish(r *codec.Reader) error {
	if err := r.Finish(); err != nil {
		return fmt.Errorf("%w: the block at offset %d: %w", record.ErrDamaged, b.Offset, err)
	}
	return nil
}
