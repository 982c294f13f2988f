package pack

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Wreck is a range's layers, of which some have lost their index or some of their blocks.
type Wreck struct {
	// Layers has a nil Index for each pack that is lost.
	Layers []Layer
	// Lost reports whether a block is.
	Lost func(lease.Pack, Block) bool
	// PackBytes is the size from which a large commit goes in several packs.
	PackBytes int64
}

// LastWhole returns the pieces that make the newest state of a cell which can be read whole, or none.
// Each follows the one before it, and the first keeps nothing.
func (w Wreck) LastWhole(cell string) (whole []Piece) {
	var run []Piece
	pieces := Pieces(w.Layers, cell)
	for i, p := range pieces {
		switch last := len(run) - 1; {
		case last >= 0 && p.IsSequel() && p.To == run[last].To, last >= 0 && !p.IsSequel() && p.Follows(run[last].Delta):
			run = append(run, p)
		case !p.IsSequel() && p.Keep == 0:
			run = []Piece{p}
		default:
			run = nil
		}
		if w.mayHaveLostSequel(p) {
			run = nil
		}
		if hasSequel := i+1 < len(pieces) && pieces[i+1].IsSequel(); !hasSequel && run != nil && w.isSound(run) {
			whole = slices.Clip(run)
		}
	}
	return whole
}

// mayHaveLostSequel reports whether a piece may go on in the next pack, and that is lost. Only that pack would say so.
func (w Wreck) mayHaveLostSequel(p Piece) bool {
	at := slices.IndexFunc(w.Layers, func(l Layer) bool { return l.Pack == p.Pack })
	if at+1 == len(w.Layers) || w.Layers[at+1].Index != nil {
		return false
	}
	index, next := w.Layers[at].Index, w.Layers[at+1].Pack
	reachesEnd := p.Size == 0 || len(p.Blocks) > 0 && p.Blocks[len(p.Blocks)-1].Number == Blocks(p.Size)-1
	if reachesEnd || index[len(index)-1].Cell != p.Cell {
		return false
	}
	return next.MergedWith(p.Pack) || p.Pack.Fresh && p.Pack.Cells == 1 && next.Cells == 1 && p.Size > w.PackBytes
}

func (w Wreck) isSound(run []Piece) bool {
	for i, p := range run {
		for _, b := range p.Blocks {
			if w.Lost(p.Pack, b) && len(run)-len(Surviving(run, b.Number*BlockSize)) <= i {
				return false
			}
		}
	}
	return true
}

// Salvage returns the layers with only the last whole state of each cell in r. They can be merged, but not stored as they are.
// It also reports whether the history that has been archived still leads up to them.
func (w Wreck) Salvage(r keyspace.Range) (layers []Layer, keepsHistory bool) {
	kept := map[lease.Pack]Index{}
	keepsHistory = !slices.ContainsFunc(w.Layers, func(l Layer) bool { return l.Index == nil && !l.Pack.Fresh })
	for _, cell := range Cells(w.Layers, r) {
		all, whole := Pieces(w.Layers, cell), w.LastWhole(cell)
		archived := len(slices.DeleteFunc(slices.Clone(all), func(p Piece) bool { return p.Pack.Fresh }))
		// A cell that begins afresh after a hole has steps from before that, which nothing can be applied to.
		if len(whole) < archived || len(whole) > 0 && (whole[0].Pack != all[0].Pack || whole[0].From != 0 && whole[0].Pack.Fresh) {
			keepsHistory = false
		}
		for _, p := range whole {
			kept[p.Pack] = append(kept[p.Pack], p.Entry)
		}
	}
	for _, l := range w.Layers {
		layers = append(layers, Layer{l.Pack, kept[l.Pack]})
	}
	return layers, keepsHistory
}
