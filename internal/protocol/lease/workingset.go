package lease

import (
	"context"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// WorkingSet says which pages of a range's packs its holder has on its disk, if not all. It has them encoded, by each pack's FileName.
// The range's warm copy takes the same pages. It is only a hint: one that is old, missing or damaged costs reads from the store.
type WorkingSet map[string][]byte

// WorkingSetKey is where that of a range is stored.
func WorkingSetKey(r keyspace.Range) string { return "used/" + r.String() }

// Pages returns the working set's pages of a pack. Of a pack that is newer than the set, those are all if it is fresh.
// They always include the index.
func (w WorkingSet) Pages(p Pack) (pages sparse.Pages) {
	if p.Size > bucket.MaxObjectBytes || p.IndexSize > p.Size {
		return pages // The lease is damaged.
	}
	encoded, listed := w[p.FileName()]
	if pages, _ = sparse.Decode(encoded, p.Size); !listed && p.Fresh && p.Size <= smallFreshPack {
		pages.Add(sparse.Span{To: p.Size})
	}
	pages.Add(sparse.Span{From: p.Size - p.IndexSize, To: p.Size})
	return pages
}

// smallFreshPack is more than most checkpoints write, and less than an import.
const smallFreshPack = 16 << 20

// SaveWorkingSet makes one attempt.
func SaveWorkingSet(ctx context.Context, s record.Store, r keyspace.Range, w WorkingSet) error {
	data, err := record.Encode(1, w)
	if err == nil {
		_, err = s.Bucket.Put(ctx, WorkingSetKey(r), data, bucket.Condition{})
	}
	return err
}

// ReadWorkingSet fails with bucket.ErrNotFound if the range has had none.
func ReadWorkingSet(ctx context.Context, s record.Store, r keyspace.Range) (WorkingSet, error) {
	stored, err := record.Read[WorkingSet](ctx, s, WorkingSetKey(r))
	return stored.Value, err
}
