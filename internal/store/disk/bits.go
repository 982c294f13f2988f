package disk

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"math/bits"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A table of Pebble's is a run of blocks, each followed by its masked CRC-32C, and then a footer with a checksum of its own.
// A CRC says which bit has flipped, if only one has. Other damage passes for that about once in 130,000 times in a block of 4 KiB, and two flips never do.

const (
	footerBytes   = 57
	checksumBytes = 4
	// longestMended keeps that chance below one in 8,000 for any block.
	longestMended = 64 << 10
	maskDelta     = 0xa282ead8
)

var tableCRC = crc32.MakeTable(crc32.Castagnoli)

// tableBit is one bit of a table.
type tableBit struct {
	offset int
	mask   byte
}

// MendBits puts right the blocks of a closed store's index in which one bit has flipped, and reports whether there were any.
// It is for an index that is corrupt in both copies.
func MendBits(fs vfs.FS, dir string, log *slog.Logger) (mended bool, _ error) {
	index := fs.PathJoin(dir, "index")
	names, err := fs.List(index)
	if err != nil {
		return false, err
	}
	for _, name := range names {
		if !strings.HasSuffix(name, ".sst") {
			continue
		}
		flips, err := mendTable(fs, fs.PathJoin(index, name), indexOptions(fs, log, &mender{}).MakeReaderOptions())
		if err != nil {
			log.Error("cannot mend a table of the store's index", "file", name, "error", err)
		} else if flips > 0 {
			mended = true
			log.Warn("put flipped bits right in the store's index: check the disk and the memory", "file", name, "bits", flips)
		}
	}
	return mended, nil
}

func mendTable(fs vfs.FS, path string, options sstable.ReaderOptions) (_ int, err error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	table, err := io.ReadAll(file)
	if err != nil || len(table) < footerBytes {
		return 0, err
	}
	flips := mendBlocks(table[:len(table)-footerBytes])
	flips = append(flips, mendFooter(table, options)...)
	for _, f := range flips {
		if _, err := file.WriteAt(table[f.offset:f.offset+1], int64(f.offset)); err != nil {
			return 0, err
		}
	}
	if len(flips) == 0 {
		return 0, nil
	}
	return len(flips), file.Sync()
}

// mendBlocks changes blocks in place, up to the first that it cannot mend. It finds each block's end by its checksum, since the table's own index may be the damaged one.
func mendBlocks(blocks []byte) (flips []tableBit) {
	for start := 0; start < len(blocks); {
		length := soundBlock(blocks[start:])
		if length == 0 {
			f, found := findFlip(blocks[start:])
			if !found {
				break
			}
			f.offset += start
			blocks[f.offset] ^= f.mask
			flips = append(flips, f)
		}
		start += length
	}
	return flips
}

// eachEnd yields each length that the first block could have without its checksum, with the CRC of those bytes and what is stored after them.
func eachEnd(blocks []byte, yield func(length int, computed, stored uint32) bool) {
	state := ^uint32(0)
	for length := 1; length+checksumBytes <= len(blocks); length++ {
		state = tableCRC[byte(state)^blocks[length-1]] ^ state>>8
		if !yield(length, ^state, binary.LittleEndian.Uint32(blocks[length:])) {
			return
		}
	}
}

func masked(crc uint32) uint32   { return bits.RotateLeft32(crc, -15) + maskDelta }
func unmasked(sum uint32) uint32 { return bits.RotateLeft32(sum-maskDelta, 15) }

// soundBlock returns the length of the first block with its checksum, or zero if it is corrupt.
func soundBlock(blocks []byte) (whole int) {
	eachEnd(blocks, func(length int, computed, stored uint32) bool {
		// The last byte names the block's compression, and the index uses none.
		if masked(computed) == stored && blocks[length-1] == 0 {
			whole = length + checksumBytes
		}
		return whole == 0
	})
	return whole
}

// findFlip returns the bit that makes the first block sound. A sound block or the footer must follow, or one of so many lengths might fit by chance.
func findFlip(blocks []byte) (f tableBit, found bool) {
	// effects has what each bit does to a CRC, with the bit's distance from the end of the bytes.
	effects, latest := map[uint32]tableBit{}, [8]uint32{}
	for bit := range latest {
		latest[bit] = tableCRC[1<<bit]
	}
	eachEnd(blocks, func(length int, computed, stored uint32) bool {
		for bit, effect := range latest {
			effects[effect], latest[bit] = tableBit{length, 1 << bit}, tableCRC[byte(effect)]^effect>>8
		}
		f, found = effects[computed^unmasked(stored)]
		f.offset = length - f.offset
		if difference := masked(computed) ^ stored; bits.OnesCount32(difference) == 1 {
			bit := bits.TrailingZeros32(difference)
			f, found = tableBit{length + bit/8, 1 << (bit % 8)}, true
		}
		compression := blocks[length-1]
		if f.offset == length-1 {
			compression ^= f.mask
		}
		rest := blocks[length+checksumBytes:]
		found = found && compression == 0 && (len(rest) == 0 || soundBlock(rest) > 0)
		return !found && length < longestMended
	})
	return f, found
}

// mendFooter tries each bit of the footer of a table that does not open.
func mendFooter(table []byte, options sstable.ReaderOptions) []tableBit {
	opens := func() bool {
		reader, err := sstable.NewMemReader(table, options)
		if err != nil {
			return false
		}
		format, err := reader.TableFormat()
		return reader.Close() == nil && err == nil && format == sstable.TableFormatPebblev6
	}
	if opens() {
		return nil
	}
	for bit := range 8 * footerBytes {
		f := tableBit{len(table) - footerBytes + bit/8, 1 << (bit % 8)}
		if table[f.offset] ^= f.mask; opens() {
			return []tableBit{f}
		}
		table[f.offset] ^= f.mask
	}
	return nil
}
