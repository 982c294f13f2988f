package leader

import (
	"context"
	"errors"
	"fmt"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
)

// Kept fails if the store has been put back to before the last renewal, which the next one would find out too late for an order.
// It makes no request of a store that refuses this process by itself then.
func (t *Term) Kept(ctx context.Context) error {
	if !t.unguarded {
		return nil
	}
	t.mu.Lock()
	revision := t.seat.Revision
	t.mu.Unlock()
	found, err := record.Read[seat](ctx, t.store, cluster.LeaderKey)
	if errors.Is(err, bucket.ErrNotFound) || err == nil && found.Revision < revision {
		return fmt.Errorf("%w: %s had reached revision %d", bucket.ErrBehind, cluster.LeaderKey, revision)
	}
	return context.Cause(ctx) // A corrupt record is for the next renewal to find.
}
