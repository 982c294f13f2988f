package owner

import (
	"context"
	"slices"
	"sync"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/control"
)

// lastMove remembers the last move in which the node has done its whole part, so that a report can wait for that.
type lastMove struct {
	mu   sync.Mutex
	part control.MovePart
	// changed is closed when part changes. It is nil while nobody waits.
	changed chan struct{}
}

// done notes that the node has done its part in a move.
func (m *lastMove) done(part control.MovePart) {
	part.Ranges = slices.Sorted(slices.Values(part.Ranges))
	m.mu.Lock()
	defer m.mu.Unlock()
	m.part = part
	if m.changed != nil {
		close(m.changed)
		m.changed = nil
	}
}

// is reports whether the last move was this one, and returns a channel that is closed at the next.
func (m *lastMove) is(part control.MovePart) (bool, <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.changed == nil {
		m.changed = make(chan struct{})
	}
	return m.part.Takes == part.Takes && slices.Equal(m.part.Ranges, slices.Sorted(slices.Values(part.Ranges))), m.changed
}

// awaitMove reports whether the node has done its part in a move, and waits control.LongestMoveWait for that.
func (e *Engine) awaitMove(ctx context.Context, part control.MovePart) bool {
	ctx, cancel := clock.WithTimeout(ctx, e.clock, control.LongestMoveWait)
	defer cancel()
	for {
		same, changed := e.lastMove.is(part)
		// An earlier move of the same ranges does not count, if a recovery has undone it since.
		held := len(e.table.of(part.Ranges))
		if same && (part.Takes && held == len(part.Ranges) || !part.Takes && held == 0) {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
