// Package patch describes changes to a cell's database file. A commit, a run of
// commits and a whole database are all patches.
package patch

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"sort"
)

// Extent is a run of bytes at an offset in the file.
type Extent struct {
	Offset int64
	Data   []byte
}

// End is the offset just past the extent.
func (e Extent) End() int64 { return e.Offset + int64(len(e.Data)) }

// Patch changes a file in three steps: cut it to Keep bytes, fill it with zeros
// up to Size, then write Extents. Its data is never modified once it is shared.
type Patch struct {
	Keep    int64
	Size    int64
	Extents []Extent // ascending, disjoint, not empty, and within Size
}

// Bytes counts the data that the patch carries, which is none for the extents of Clear.
func (p Patch) Bytes() int64 {
	var n int64
	for _, e := range p.Extents {
		if !e.clears() {
			n += int64(len(e.Data))
		}
	}
	return n
}

// ApplyWindow applies p to window, which holds the file's bytes from offset on
// and zeros past the file's end.
func (p Patch) ApplyWindow(window []byte, offset int64) {
	end := offset + int64(len(window))
	if p.Keep < end {
		clear(window[max(p.Keep-offset, 0):])
	}
	for _, e := range Clip(p.Extents, offset, end) {
		copy(window[e.Offset-offset:], e.Data)
	}
}

// Apply returns the whole file after p. It may reuse file's memory.
func (p Patch) Apply(file []byte) []byte {
	file = Resize(file, int(p.Size))
	p.ApplyWindow(file, 0)
	return file
}

// Resize cuts b, or fills it with zeros, to n bytes.
func Resize(b []byte, n int) []byte {
	if n <= len(b) {
		return b[:n]
	}
	return append(b, make([]byte, n-len(b))...)
}

// Clip returns the parts of extents that lie in [from, to), sharing their data.
func Clip(extents []Extent, from, to int64) []Extent {
	if len(extents) == 0 || extents[0].Offset >= from && extents[len(extents)-1].End() <= to {
		return extents
	}
	var inside []Extent
	for _, e := range extents[sort.Search(len(extents), func(i int) bool { return extents[i].End() > from }):] {
		lo, hi := max(e.Offset, from), min(e.End(), to)
		if lo >= hi {
			break
		}
		inside = append(inside, Extent{lo, e.Data[lo-e.Offset : hi-e.Offset]})
	}
	return inside
}

// Windows yields the number of each window of the given size that extents touch, and their parts in it.
func Windows(extents []Extent, size int64) iter.Seq2[int64, []Extent] {
	return func(yield func(int64, []Extent) bool) {
		for rest, number := extents, int64(-1); len(rest) > 0; {
			number = max(number+1, rest[0].Offset/size)
			end := (number + 1) * size
			n := sort.Search(len(rest), func(i int) bool { return rest[i].Offset >= end })
			if !yield(number, Clip(rest[:n], end-size, end)) {
				return
			}
			if rest[n-1].End() > end {
				n--
			}
			rest = rest[n:]
		}
	}
}

// grain is the unit of comparison. A shorter unchanged gap costs more to describe than to repeat.
const grain = 16

// Diff appends copies of the runs in which after differs from before. Both are
// the same length and start at offset, which is past every extent so far.
func Diff(extents []Extent, offset int64, before, after []byte) []Extent {
	same := func(at, n int) bool {
		end := min(at+n, len(after))
		return bytes.Equal(before[at:end], after[at:end])
	}
	zero := func(at int) bool { return at+grain <= len(after) && [grain]byte(after[at:]) == [grain]byte{} }
	const stride = 16 * grain
	for at := 0; at < len(after); {
		switch {
		case at%stride == 0 && same(at, stride):
			at += stride
		case same(at, grain):
			at += grain
		default:
			start, cleared := at, zero(at)
			if at += grain; !cleared {
				at = skipChanged(before, after, at)
			}
			for at < len(after) && !same(at, grain) && zero(at) == cleared {
				at += grain
			}
			if end := min(at, len(after)); cleared {
				extents = Clear(extents, offset+int64(start), int64(end-start))
			} else {
				extents = appendChanged(extents, offset+int64(start), before[start:end], after[start:end])
			}
		}
	}
	return extents
}

// skipChanged passes grains whose first word shows that they have changed and are not zeros. Those are most of a large write.
func skipChanged(before, after []byte, at int) int {
	for ; at+grain <= len(after); at += grain {
		if word := binary.LittleEndian.Uint64(after[at:]); word == 0 || word == binary.LittleEndian.Uint64(before[at:]) {
			break
		}
	}
	return at
}

// appendChanged appends a copy of after, which differs from before, less the ends in which it does not.
func appendChanged(extents []Extent, offset int64, before, after []byte) []Extent {
	start, end := 0, len(after)
	for before[start] == after[start] {
		start++
	}
	for before[end-1] == after[end-1] {
		end--
	}
	return append(extents, Extent{offset + int64(start), bytes.Clone(after[start:end])})
}

// Check reports whether p is well formed. One that is not could be saved but never read back.
func (p Patch) Check() error {
	var at int64
	for _, e := range p.Extents {
		if e.Offset < at || len(e.Data) == 0 {
			return fmt.Errorf("the patch's extent at offset %d is empty or out of order", e.Offset)
		}
		at = e.End()
	}
	if at > p.Size || p.Keep < 0 || p.Keep > p.Size {
		return fmt.Errorf("the patch keeps %d bytes and writes up to %d of a file of %d", p.Keep, at, p.Size)
	}
	return nil
}
