package pack

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/lease"
)

// FindIndex is DecodeIndex for a pack whose IndexSize no lease gives. It hashes each part of the pack's end that could
// be an index, so its time grows with the square of that end's length.
func FindIndex(p lease.Pack, end []byte) (Index, error) {
	for i, first := range slices.Backward(end) {
		if first >= record.OldestFormat && first <= Format && xxhash.Sum64(end[i:]) == p.Sum {
			p.IndexSize = int64(len(end) - i)
			return DecodeIndex(p, end[i:])
		}
	}
	return nil, fmt.Errorf("%w: %s has no index in its last %d bytes", record.ErrDamaged, p.Key(), len(end))
}
