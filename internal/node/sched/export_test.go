package sched

const (
	CatchUpTime = catchUpTime
	GateTick    = gateTick
	LargeBytes  = largeBytes
	MaxGateWait = maxGateWait
)

func (g *Gate) Few() int { return g.few }

func (g *Gate) Waiting() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.line)
}

func (g *Gate) Resize(few, most int) { g.few, g.most = few, most }
