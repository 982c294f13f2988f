package sockets

const (
	AheadBytes     = aheadBytes
	SignalOverhead = signalOverhead
)

func (hs *Hubs) Has(cell string) bool { return hs.has(cell) }

// Seated counts a cell's sockets that are in crowds.
func (hs *Hubs) Seated(cell string) int {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if h := hs.cells[cell]; h != nil {
		return len(h.members) - len(h.loners)
	}
	return 0
}
