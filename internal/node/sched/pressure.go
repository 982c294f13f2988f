package sched

import (
	"time"

	"sluice.dev/sluice/internal/base/hostcpu"
)

// Pressure tells work that can wait whether requests need the processor. It is for one caller at a time.
type Pressure struct {
	gate *Gate
	host hostcpu.Meter
	// queued is what the gate's waits added up to when they were last looked at.
	looked time.Time
	queued time.Duration
}

// NewPressure begins to watch a gate.
func NewPressure(g *Gate) *Pressure {
	return &Pressure{gate: g, looked: time.Now(), queued: time.Duration(g.waited.Load())}
}

// IsBusy takes the node for busy if its gate has had half a job waiting, on average, since the last call.
func (p *Pressure) IsBusy() bool {
	now, queued := time.Now(), time.Duration(p.gate.waited.Load())
	crowded := 2*(queued-p.queued) > now.Sub(p.looked)
	p.looked, p.queued = now, queued
	return p.host.Busy() || crowded
}
