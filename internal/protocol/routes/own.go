package routes

import (
	"context"

	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/base/record"
)

// OfOwnFleet returns a node's view of its fleet, whose prefix is all that data reaches. A
// node may not ask the leader, so the view knows what leases and other nodes say, and any atlas that the leader sends.
func OfOwnFleet(ctx context.Context, data record.Store, depth int) *View {
	t := &Table{life: ctx, store: data, dataOf: func(*Fleet) record.Store { return data }, leaseReads: semaphore.NewWeighted(parallelReads)}
	return newView(t, Fleet{Depth: depth})
}
