package owner

import (
	"cmp"
	"context"
	"slices"

	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/lease"
)

// readAheadBytes is shared among the packs that a compaction has last read from the store, up to readAheadShares of them.
const readAheadBytes, readAheadShares = 16 << 20, 64

// fetchInOrder is fetchBlocks for a compaction, which goes through the layers from start to end. It reads all of those from a position on,
// and only what commits have overwritten of those before. What it reads is no more likely to be used than before, so the disk keeps none of it.
func (l *library) fetchInOrder(ctx context.Context, layers []pack.Layer, mergedFrom int) pack.Fetch {
	ahead, share := map[lease.Pack]patch.Extent{}, cmp.Or(l.ReadAheadBytes, readAheadBytes)/int64(min(max(len(layers), 1), readAheadShares))
	var order []lease.Pack
	return func(p lease.Pack, b pack.Block) ([]byte, error) {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		span, last := spanOf(b), ahead[p]
		if data := cut(last, span); b.Verify(data) == nil {
			return data, nil
		}
		if data, err := l.readCopy(p, span, b.Verify); err == nil {
			return data, nil
		}
		merged := slices.ContainsFunc(layers[mergedFrom:], func(l pack.Layer) bool { return l.Pack == p })
		read, err := l.readStore(ctx, p, readAhead(p, span, sparse.Span{From: last.Offset, To: last.End()}, share, merged))
		if err != nil {
			return nil, err
		}
		order = append(slices.DeleteFunc(order, func(other lease.Pack) bool { return other == p }), p)
		if ahead[p] = read; len(order) > readAheadShares {
			delete(ahead, order[0])
			order = order[1:]
		}
		return cut(read, span), b.Verify(cut(read, span))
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
