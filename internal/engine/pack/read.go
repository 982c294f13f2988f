package pack

import (
	"fmt"
	"iter"
	"slices"

	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Layer is a pack whose index is in memory.
type Layer struct {
	Pack  lease.Pack
	Index Index
}

// Fetch returns the verified bytes of a block.
type Fetch func(lease.Pack, Block) ([]byte, error)

// Piece is what one pack has of one cell.
type Piece struct {
	Pack lease.Pack
	Entry
}

// Pieces returns a cell's pieces, oldest first.
func Pieces(layers []Layer, cell string) []Piece {
	var pieces []Piece
	for _, l := range layers {
		if e, ok := l.Index.Find(cell); ok {
			pieces = append(pieces, Piece{l.Pack, e})
		}
	}
	return pieces
}

// Surviving leaves out the pieces of which a later one keeps nothing from an offset on. Damage to those must not harm what has replaced them.
func Surviving(pieces []Piece, offset int64) []Piece {
	for i := len(pieces) - 1; i > 0; i-- {
		if pieces[i].Keep <= offset {
			return pieces[i:]
		}
	}
	return pieces
}

// Cells lists the cells of r that the layers mention, in the order of an index.
func Cells(layers []Layer, r keyspace.Range) []string {
	var entries []*Entry
	for _, l := range layers {
		within := l.Index.Within(r)
		for i := range within {
			entries = append(entries, &within[i])
		}
	}
	slices.SortFunc(entries, func(a, b *Entry) int { return a.compare(b.Hash, b.Cell) })
	cells := make([]string, len(entries))
	for i, e := range entries {
		cells[i] = e.Cell
	}
	return slices.Compact(cells)
}

// Window returns the piece's patch with only the extents of one block.
func (p Piece) Window(number int64, fetch Fetch) (patch.Patch, error) {
	return p.Read(number, AllSlices, fetch)
}

// Read is Window for a reader that needs only some slices. The patch may have the extents of others too.
func (p Piece) Read(number int64, wanted SliceSet, fetch Fetch) (patch.Patch, error) {
	window := p.Patch
	for part := range p.Parts(number, wanted) {
		var extents []patch.Extent
		data, err := fetch(p.Pack, part)
		if err == nil {
			extents, err = part.Decode(data)
		}
		if err != nil {
			return window, fmt.Errorf("%s: %w", p.Pack.Key(), err)
		}
		window.Extents = append(window.Extents, extents...)
	}
	return window, nil
}

// Parts yields what Read fetches.
func (e Entry) Parts(number int64, wanted SliceSet) iter.Seq[Block] {
	block, ok := e.Block(number)
	if !ok {
		wanted = 0
	}
	return block.Parts(wanted)
}
