package owner

import (
	"context"
	"io"

	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/lease"
)

// sliceFilter says which slices of a block of a new pack the disk is to keep.
type sliceFilter func(cell string, b pack.Block) pack.SliceSet

func keepAll(string, pack.Block) pack.SliceSet { return pack.AllSlices }

// onDisk returns the filter for a merge of some layers that keeps the slices which can now be read without the store.
// So a working set outlasts the merge, and does not grow by it.
func (l *library) onDisk(layers []pack.Layer) sliceFilter {
	var pieces []pack.Piece
	return func(cell string, merged pack.Block) pack.SliceSet {
		if len(pieces) == 0 || pieces[0].Cell != cell {
			pieces = pack.Pieces(layers, cell)
		}
		var stored, cold pack.SliceSet
		for _, p := range pieces {
			for slice := pack.SliceSet(1); slice&pack.AllSlices != 0; slice <<= 1 {
				for part := range p.Parts(merged.Number, slice) {
					if stored |= slice; !l.shelf.Covers(p.Pack, spanOf(part)) {
						cold |= slice
					}
				}
			}
		}
		return stored &^ cold
	}
}

// draft makes a pack by calling write, and leaves its index and some of its slices on the shelf for a lease to name.
func (l *library) draft(ctx context.Context, keep sliceFilter, write func(io.Writer) (pack.Layer, error)) (pack.Layer, error) {
	draft := l.shelf.Draft()
	made, err := write(packDraft{ctx, draft, keep})
	if err != nil {
		draft.Discard()
		return made, err
	}
	draft.Finish(made.Pack)
	l.shelf.Keep([]lease.Pack{made.Pack}, offerStands)
	return made, nil
}

// packDraft is a pack.Observer.
type packDraft struct {
	ctx   context.Context
	draft *shelf.Draft
	keep  sliceFilter
}

func (d packDraft) BeforeBlock(cell string, b pack.Block) {
	for part := range b.Parts(d.keep(cell, b)) {
		d.draft.Want(spanOf(part))
	}
}

func (d packDraft) BeforeIndex(offset, length int64) {
	d.draft.Want(sparse.Span{From: offset, To: offset + length})
}

func (d packDraft) Write(data []byte) (int, error) {
	if err := context.Cause(d.ctx); err != nil {
		return 0, err
	}
	return d.draft.Write(data)
}
