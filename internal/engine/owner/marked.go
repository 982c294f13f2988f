package owner

import "sluice.dev/sluice/internal/protocol/cellops"

// Marked implements engine.Engine.
func (e *Engine) Marked() (cells []string) {
	for _, h := range e.table.all() {
		cells = h.appendMarked(cells)
	}
	return cells
}

func (h *holding) appendMarked(cells []string) []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed {
		return cells
	}
	for c := range h.timers {
		if cellops.IsMarked(c.wake) {
			cells = append(cells, c.name)
		}
	}
	return cells
}
