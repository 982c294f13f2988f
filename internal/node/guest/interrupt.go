package guest

import (
	"encoding/binary"
	"time"

	"sluice.dev/sluice/internal/node/app"
)

// bystanders is as in sighting. It needs Runtime.mu.
func (g *guest) bystanders() (count int) {
	for id, e := range g.events {
		if id != g.holder() && !e.isMovable() {
			count++
		}
	}
	return count
}

// interrupt fails the event whose code has the thread, and tells the guest to stop that code. The guest cannot at every moment, so
// the watchdog repeats this. Stopped code may leave the app's variables half changed, so the guest is retired. It needs Runtime.mu.
func (g *guest) interrupt() {
	holder := g.holder()
	if g.heldAtInterrupt == 0 {
		g.heldAtInterrupt, g.retired = g.held, true
		if g.interrupted.IsZero() {
			g.interrupted = time.Now()
		}
		const line = "the app's code was stopped, since it kept its process busy while other tasks waited"
		if e, culprit := g.events[holder], g.recall(holder); e != nil {
			e.breakOff(&app.Crash{Text: line})
		} else if !culprit.brokenOff {
			g.runtime.fault(app.Fault{Cell: culprit.Cell, Line: line})
		}
		g.culprit = holder
	}
	word := binary.LittleEndian.AppendUint32(nil, g.culprit)
	word = binary.LittleEndian.AppendUint32(word, uint32(g.spell))
	go func() { _, _ = g.process.Interrupts.Write(word) }() // If the guest has ended, so has the code.
}
