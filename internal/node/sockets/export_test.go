package sockets

const (
	AheadBytes     = aheadBytes
	SignalOverhead = signalOverhead
)

func (hs *Hubs) Has(cell string) bool { return hs.has(cell) }
