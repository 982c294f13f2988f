package owner

// OwingClose implements engine.Engine.
func (e *Engine) OwingClose() (cells []string) {
	for _, h := range e.table.all() {
		cells = h.appendOwingClose(cells)
	}
	return cells
}

func (h *holding) appendOwingClose(cells []string) []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed() {
		return cells
	}
	for c := range h.owingClose {
		cells = append(cells, c.name)
	}
	return cells
}
