package owner

import (
	"slices"

	"sluice.dev/sluice/internal/engine/pack"
)

const (
	// A smallCell is read whole, in one round trip.
	smallCell = 48 << 10
	// A reader that has missed narrowMisses times, or scanFrom times just beside its last miss, is not looking up a row or two.
	narrowMisses, scanFrom = 8, 2
	// rowReach is how far a read goes to each side of the bytes that it needs. SQLite puts a long row's pages beside its leaf.
	rowReach = 4 << 10
)

// lookAhead decides how much of a cell one reader fetches when it misses the cache: a slice or two while it
// seems to look up rows, and whole windows once it seems to scan. The zero value is a new reader's.
type lookAhead struct {
	// disk, unless nil, is asked what can be read without the store.
	disk             *library
	misses, adjacent int
	// from and to are those of the last miss.
	from, to int64
}

// wholeWindows is the lookAhead of a reader that never takes less.
var wholeWindows = lookAhead{misses: narrowMisses}

// around returns the slices to fetch for a read at an offset of a cell of some size. They lie in one window, and may pass the cell's end.
func (l *lookAhead) around(pieces []pack.Piece, at, length, size int64) (from, to int64) {
	wide := *l
	wide.miss(pieces, at, length, size)
	from, to = at/pack.SliceSize*pack.SliceSize, roundUp(at+1, pack.SliceSize)
	// Safeguard: no look ahead that turns a hit of the disk into a miss.
	if size > pack.SliceSize && l.disk != nil && !l.disk.hasSlices(pieces, wide.from, wide.to) && l.disk.hasSlices(pieces, from, to) {
		return from, to
	}
	*l = wide
	return l.from, l.to
}

// hasSlices reports whether the disk has all that it takes to read a cell's bytes in [from, to), which lie in one window.
func (l *library) hasSlices(pieces []pack.Piece, from, to int64) bool {
	for i := range pieces {
		for part := range pieces[i].Parts(from/pack.BlockSize, pack.SlicesOf(from, to)) {
			if !l.shelf.Covers(pieces[i].Pack, spanOf(part)) {
				return false
			}
		}
	}
	return true
}

// miss sets from and to.
func (l *lookAhead) miss(pieces []pack.Piece, at, length, size int64) {
	if l.misses > 0 && l.from-pack.SliceSize <= at && at < l.to+pack.SliceSize {
		l.adjacent++
	}
	l.misses++
	number := at / pack.BlockSize
	// A block of an older format is fetched whole anyway.
	unsliced := slices.ContainsFunc(pieces, func(p pack.Piece) bool {
		block, _ := p.Block(number)
		return block.Unwieldy()
	})
	l.from, l.to = number*pack.BlockSize, (number+1)*pack.BlockSize
	if size > smallCell && l.misses <= narrowMisses && l.adjacent < scanFrom && !unsliced {
		l.from, l.to = max(l.from, (at-rowReach)/pack.SliceSize*pack.SliceSize), min(l.to, roundUp(at+length+rowReach, pack.SliceSize))
	}
}

func roundUp(n, unit int64) int64 { return (n + unit - 1) / unit * unit }
