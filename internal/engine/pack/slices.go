package pack

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"math"
	"math/bits"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/engine/patch"
)

// A block with many bytes is stored as slices, which can be fetched, verified and decoded one by one. Each slice has the extents
// of SliceSize bytes of the window, encoded as a small block is, and then a checksum. That checksum starts from the one that the
// index has for the whole block, so the index needs only the slices' lengths. journal/block-size.md has the measurements.

const (
	// SliceSize is the least of a cell that one read fetches, and the unit in which cells are cached in memory.
	SliceSize      = 16 << 10
	slicesPerBlock = BlockSize / SliceSize
	// MostUnsliced is the most data that a new block has in one piece. Packs of formats 1 and 2 have no slices at all.
	MostUnsliced  = 32 << 10
	checksumBytes = 4
)

// SliceLengths has the stored length of each slice of a block. It is zero for a slice without extents.
type SliceLengths [slicesPerBlock]uint16

// SliceSet has a bit for each slice of a window.
type SliceSet uint64

// AllSlices stands for the whole window.
const AllSlices SliceSet = 1<<slicesPerBlock - 1

// SlicesOf returns the slices that have a cell's bytes in [from, to), which lie in one window.
func SlicesOf(from, to int64) SliceSet {
	first, last := from%BlockSize/SliceSize, (to-1)%BlockSize/SliceSize
	return 1<<(last+1) - 1<<first
}

// encodeSliced encodes the extents of one window as slices.
func encodeSliced(extents []patch.Extent) encoded {
	block := encoded{slices: new(SliceLengths), data: make([]byte, 0, patch.Patch{Extents: extents}.Bytes()+16*slicesPerBlock)}
	raw, scratch := make([]byte, 0, SliceSize+frameBytes), make([]byte, 0, SliceSize+2*frameBytes)
	for number, inside := range patch.Windows(extents, SliceSize) {
		raw = patch.AppendExtents(append(raw[:0], plain), inside)
		payload := raw
		if len(raw) >= compressFrom {
			payload = shrinkInto(scratch, raw)
		}
		block.checksum = crc32.Update(block.checksum, castagnoli, payload)
		block.data = append(append(block.data, payload...), make([]byte, checksumBytes)...)
		block.slices[number%slicesPerBlock] = uint16(len(payload) + checksumBytes)
	}
	for place, slice := range block.at(0, 0).eachSlice(block.data) {
		payload := slice[:len(slice)-checksumBytes]
		binary.BigEndian.PutUint32(slice[len(payload):], sliceChecksum(block.checksum, place, payload))
	}
	return block
}

// sliceChecksum ties a slice to its place in its block. So neither another slice nor another version of this one passes for it.
func sliceChecksum(ofBlock uint32, place int, payload []byte) uint32 {
	// Safeguard: a slice's checksum that depends on its block.
	return crc32.Update(ofBlock+uint32(place), castagnoli, payload)
}

// eachSlice yields the place and the bytes of each slice that b stands for. data has b.Length bytes.
func (b Block) eachSlice(data []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for place, rest := int(b.firstSlice), data; len(rest) > 0; place++ {
			length := int(b.Slices[place])
			if length > 0 && !yield(place, rest[:length]) {
				return
			}
			rest = rest[length:]
		}
	}
}

func (b Block) slicesAreSound(data []byte) bool {
	for place, slice := range b.eachSlice(data) {
		payload := slice[:len(slice)-checksumBytes]
		if binary.BigEndian.Uint32(slice[len(payload):]) != sliceChecksum(b.Checksum, place, payload) {
			return false
		}
	}
	return true
}

// Parts yields what must be fetched of a block of an index to have the wanted slices. That is a
// block for each run of them that has any bytes, or b itself if it has no slices.
func (b Block) Parts(wanted SliceSet) iter.Seq[Block] {
	return func(yield func(Block) bool) {
		if b.Slices == nil {
			_ = wanted != 0 && yield(b)
			return
		}
		for rest := uint64(wanted); rest != 0; {
			first := bits.TrailingZeros64(rest)
			end := first + bits.TrailingZeros64(^(rest >> first))
			rest &^= 1<<end - 1
			part := b
			part.firstSlice, part.Offset, part.Length = uint8(first), b.Offset+int64(sum(b.Slices[:first])), sum(b.Slices[first:end])
			if part.Length > 0 && !yield(part) {
				return
			}
		}
	}
}

func sum(lengths []uint16) (total uint32) {
	for _, length := range lengths {
		total += uint32(length)
	}
	return total
}

// Unwieldy reports whether the block would have had slices, had its format known them.
func (b Block) Unwieldy() bool { return b.Slices == nil && b.Length > 2*MostUnsliced }

// encodeSliceLengths has for each block with slices its place among the blocks, and the lengths.
func encodeSliceLengths(blocks []Block) (data []byte) {
	for i, b := range blocks {
		if b.Slices != nil {
			data = codec.AppendInt(data, i)
			for _, length := range b.Slices {
				data = codec.AppendInt(data, uint32(length))
			}
		}
	}
	return data
}

// decodeSliceLengths gives the blocks their slices, and reports whether those fit them.
func decodeSliceLengths(data []byte, blocks []Block) bool {
	r := codec.NewReader(data)
	for r.More() {
		i, lengths := r.Int(), new(SliceLengths)
		for place := range lengths {
			length := r.Int()
			r.Require(length == 0 || checksumBytes < length && length <= math.MaxUint16)
			lengths[place] = uint16(length)
		}
		if i >= int64(len(blocks)) || sum(lengths[:]) != blocks[i].Length {
			return false
		}
		blocks[i].Slices = lengths
	}
	return r.Finish() == nil
}
