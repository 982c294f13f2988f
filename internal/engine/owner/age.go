package owner

import (
	"time"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Age implements engine.Engine.
func (e *Engine) Age(cell string) (time.Duration, error) {
	h := e.table.find(keyspace.HashOf(cell))
	if h == nil {
		return 0, e.table.movedError()
	}
	return h.clock.Now() - h.origin, nil
}
