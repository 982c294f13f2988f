package owner

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/lease"
)

// readAheadBytes is shared among the packs that a compaction reads from the store.
const readAheadBytes = 16 << 20

// inOrder reads for a compaction, which goes through some layers from start to end. What it reads
// is no more likely to be used than before, so the disk keeps none of it.
type inOrder struct {
	*library
	ctx context.Context
	// It reads all of the merged layers, and only what commits have overwritten of the others.
	merged        []pack.Layer
	budget, share int64
	// ahead has the last read of each pack in order, which has the pack that was read last at its end.
	ahead map[lease.Pack]patch.Extent
	order []lease.Pack
	bytes int64
}

// fetchInOrder is fetchBlocks for a compaction that merges the layers from a position on.
func (l *library) fetchInOrder(ctx context.Context, layers []pack.Layer, from int) pack.Fetch {
	r := &inOrder{library: l, ctx: ctx, merged: layers[from:], budget: cmp.Or(l.ReadAheadBytes, readAheadBytes), ahead: map[lease.Pack]patch.Extent{}}
	r.share = r.budget / int64(max(len(layers), 1))
	return r.fetch
}

func (r *inOrder) fetch(p lease.Pack, b pack.Block) ([]byte, error) {
	if r.ctx.Err() != nil {
		return nil, context.Cause(r.ctx)
	}
	span, last := spanOf(b), sparse.Span{From: r.ahead[p].Offset, To: r.ahead[p].End()}
	if data := cut(r.ahead[p], span); data != nil && b.Verify(data) == nil {
		return data, nil
	}
	if data, err := r.readCopy(p, span, b.Verify); err == nil {
		return data, nil
	}
	share := r.share
	if len(r.order) > 0 && r.order[len(r.order)-1] == p { // It has the store to itself, as the packs of a cell that only grows do in turn.
		share = max(share, min(4*last.Len(), r.budget/2))
	}
	isMerged := slices.ContainsFunc(r.merged, func(l pack.Layer) bool { return l.Pack == p })
	read, err := r.readStore(r.ctx, p, readAhead(p, span, last, share, isMerged))
	if errors.Is(err, record.ErrDamaged) && !errors.Is(err, errMissing) { // The store may refuse only what was read ahead.
		read, err = r.readStore(r.ctx, p, span)
	}
	if err != nil {
		return nil, r.damage.ofPack(r.ctx, p, span, err)
	}
	r.keep(p, read)
	return cut(read, span), r.damage.ofPack(r.ctx, p, span, b.Verify(cut(read, span)))
}

// keep makes room for a pack's last read by dropping those of the packs that were read longest ago.
func (r *inOrder) keep(p lease.Pack, read patch.Extent) {
	r.bytes += int64(len(read.Data) - len(r.ahead[p].Data))
	r.ahead[p], r.order = read, append(slices.DeleteFunc(r.order, func(other lease.Pack) bool { return other == p }), p)
	for ; r.bytes > r.budget && len(r.order) > 1; r.order = r.order[1:] {
		r.bytes -= int64(len(r.ahead[r.order[0]].Data))
		delete(r.ahead, r.order[0])
	}
}

// readAhead returns what to fetch for a block, since a request for each small one would be slow and dear. In a pack that
// is not being merged, it begins with the block alone, and grows for as long as each miss comes soon after the last read.
func readAhead(p lease.Pack, block, last sparse.Span, share int64, merged bool) sparse.Span {
	end, length := p.Size-p.IndexSize, share
	switch {
	case end <= share && (merged || end <= pack.BlockSize):
		return sparse.Span{To: max(end, block.To)} // A second pass then needs no request.
	case merged:
	case block.From < last.To+pack.SliceSize:
		length = min(4*last.Len(), share)
	default:
		length = 0
	}
	return sparse.Span{From: block.From, To: max(block.To, min(block.From+length, end))}
}
