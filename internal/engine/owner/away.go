package owner

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// secondLook covers the longest pause between attempts to append, and an append. A refusal still comes within a second.
const secondLook = 800 * time.Millisecond

// StoreAway reports whether the store has taken nothing from this node for ten seconds.
func (e *Engine) StoreAway() bool { return e.books.journal.StoreAway() }

// StoreStaysAway is StoreAway after waiting for the next attempt to append, since the store may have come back after the last.
func (e *Engine) StoreStaysAway(ctx context.Context) bool {
	if !e.StoreAway() {
		return false
	}
	ctx, cancel := clock.WithTimeout(ctx, e.books.clock, secondLook)
	defer cancel()
	next, lag := e.books.journal.Progress()
	// Safeguard: refusing nothing once the store is back.
	return lag > 0 && e.books.journal.Saved(ctx, next+1) != nil && e.StoreAway()
}
