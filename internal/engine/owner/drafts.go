package owner

import (
	"context"
	"io"
	"time"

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

// packDraft is a pack.Observer that leaves a new pack's index, and some of its slices, on the shelf.
type packDraft struct {
	ctx  context.Context
	keep sliceFilter
	// spool has the other slices kept too, until trim.
	spool bool

	draft *shelf.Draft
	kept  sparse.Pages
}

// make makes the pack by calling write. Its copy then waits for a lease to name it.
func (d *packDraft) make(local *shelf.Shelf, write func(io.Writer) (pack.Layer, error)) (pack.Layer, error) {
	d.draft = local.Draft()
	made, err := write(d)
	if err != nil {
		d.draft.Discard()
		return made, err
	}
	d.draft.Finish(made.Pack)
	local.Keep([]lease.Pack{made.Pack}, draftKept)
	return made, nil
}

// draftKept is enough for the rest of the largest merge. One that fails drops its copies itself.
const draftKept = time.Hour

func (d *packDraft) want(span sparse.Span) {
	d.kept.Add(span)
	d.draft.Want(span)
}

func (d *packDraft) BeforeBlock(cell string, b pack.Block) {
	for part := range b.Parts(d.keep(cell, b)) {
		d.want(spanOf(part))
	}
	if d.spool {
		d.draft.Want(spanOf(b))
	}
}

func (d *packDraft) BeforeIndex(offset, length int64) {
	d.want(sparse.Span{From: offset, To: offset + length})
}

func (d *packDraft) Write(data []byte) (int, error) {
	if err := context.Cause(d.ctx); err != nil {
		return 0, err
	}
	return d.draft.Write(data)
}
