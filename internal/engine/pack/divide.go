package pack

import (
	"cmp"
	"math"
	"slices"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Group is what one pack of a merge has: some cells in the order of an index.
type Group struct {
	Cells []string
	// Bytes is about the most that its blocks take.
	Bytes int64
	// Only the first cell's windows from firstWindow on are among it, and only the last cell's before endWindow, unless that is zero.
	firstWindow, endWindow int64
}

// windowsOf returns those of the cell at some place in the group.
func (g Group) windowsOf(place int) (first, end int64) {
	end = math.MaxInt64
	if place == 0 {
		first = g.firstWindow
	}
	if place == len(g.Cells)-1 && g.endWindow > 0 {
		end = g.endWindow
	}
	return first, end
}

// Divide returns the cells of r that the layers mention, in one group for each pack of their merge. A group's blocks
// take about mostBytes at most. Only a cell that takes more than that is in several groups. Zero is no limit. There is always a group.
func Divide(layers []Layer, r keyspace.Range, mostBytes int64) (groups []Group) {
	cells := Cells(layers, r)
	var stored int64
	for _, l := range layers {
		stored += l.Pack.Size
	}
	if mostBytes == 0 || stored <= mostBytes {
		return []Group{{Cells: cells, Bytes: stored}}
	}
	var open Group
	for _, cell := range cells {
		windows := mergedWindows(Pieces(layers, cell))
		var bytes int64
		for _, w := range windows {
			bytes += w.bytes
		}
		if bytes > 0 && open.Bytes > 0 && open.Bytes+bytes > mostBytes {
			groups, open = append(groups, open), Group{}
		}
		open.Cells = append(open.Cells, cell)
		for _, w := range windows {
			// Safeguard: dividing a cell that is too large for one object.
			if open.Bytes > 0 && open.Bytes+w.bytes > mostBytes {
				open.endWindow = w.number
				groups, open = append(groups, open), Group{Cells: []string{cell}, firstWindow: w.number}
			}
			open.Bytes += w.bytes
		}
	}
	return append(groups, open)
}

// mergedWindow has about the most that a window's block takes once it is merged.
type mergedWindow struct{ number, bytes int64 }

// mergedWindows returns, in order, those of a cell in which any piece has a block.
func mergedWindows(pieces []Piece) (windows []mergedWindow) {
	var stored []mergedWindow
	size := pieces[len(pieces)-1].Size
	for _, p := range pieces {
		for _, b := range p.Blocks {
			if b.Number < Blocks(size) {
				stored = append(stored, mergedWindow{b.Number, int64(b.Length)})
			}
		}
	}
	slices.SortFunc(stored, func(a, b mergedWindow) int { return cmp.Compare(a.number, b.number) })
	windows = stored[:0]
	for _, w := range stored {
		if last := len(windows) - 1; last >= 0 && windows[last].number == w.number {
			w.bytes, windows = w.bytes+windows[last].bytes, windows[:last]
		}
		windows = append(windows, mergedWindow{w.number, min(w.bytes, BlockSize, size-w.number*BlockSize)})
	}
	return windows
}
