package sluice

import (
	"context"

	"sluice.dev/sluice/internal/node/app"
)

// ErrFeedFull refuses an entry while its cell has too many that the consumer has yet to take: 64 MiB, with the default limits.
// A handler that fails then loses nothing. If it goes on, the consumer gets an entry of the kind "gap" in place of those that were refused.
var ErrFeedFull = app.ErrFeedFull

// Emit adds an entry to the fleet's feed, which Sluice POSTs to the fleet's feed.url. The entry leaves once the transaction is saved, and
// not at all if that is undone or rehearsed. It arrives at least once, through rollouts and crashes, and after all that this cell has emitted before.
// Until then it counts towards this cell's size. A purge drops the entries that still wait, and so does a fleet without a feed.url, such as a preview.
//
// The payload may have [MaxPayloadBytes], and is best made JSON. Package sluicefeed is for the consumer.
func Emit(ctx context.Context, payload []byte) error {
	return do(ctx, app.Effect{Op: app.Emit, Data: payload})
}
