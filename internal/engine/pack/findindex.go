package pack

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/lease"
)

// FindIndex is DecodeIndex for a pack of commits that no lease describes, and fills in what one would say. It hashes each part of the pack's end that could
// be an index, so its time grows with the square of that end's length.
func FindIndex(p lease.Pack, end []byte) (Layer, error) {
	for i, first := range slices.Backward(end) {
		if first >= record.OldestFormat && first <= Format && xxhash.Sum64(end[i:]) == p.Sum {
			p.IndexSize = int64(len(end) - i)
			index, err := DecodeIndex(p, end[i:])
			for n, e := range index {
				if p.Cells, p.Fresh = n+1, e.Commits > 0; n == 0 || e.At < p.Since {
					p.Since = e.At
				}
			}
			return Layer{p, index}, err
		}
	}
	return Layer{}, fmt.Errorf("%w: %s has no index in its last %d bytes", record.ErrDamaged, p.Key(), len(end))
}
