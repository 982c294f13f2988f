package purge

import (
	"context"
	"errors"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
)

const waitedKey = "purges-waited"

// Waited is how far some purges have come, for the next leader. It names no cell. What it says stays true,
// so a revision that is old or lost only costs time.
type Waited struct {
	// For has purges whose cells are erased, names included. Each of Nodes has flushed since, at least so long ago.
	For   map[ID]time.Duration `json:"for"`
	Nodes []string             `json:"nodes"`
}

// SaveWaited replaces the fleet's.
func SaveWaited(ctx context.Context, s record.Store, w Waited) error {
	return replace(ctx, s, waitedKey, w)
}

// ReadWaited returns the zero Waited if none can be read.
func ReadWaited(ctx context.Context, s record.Store) (Waited, error) {
	stored, err := record.Read[Waited](ctx, s, waitedKey)
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, record.ErrDamaged) {
		return Waited{}, nil
	}
	return stored.Value, err
}
