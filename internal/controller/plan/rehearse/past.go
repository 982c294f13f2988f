package rehearse

import (
	"time"

	"sluice.dev/sluice/internal/controller/plan/comparison"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/protocol/control"
)

// This file says when a rehearsal may end before its time, because its holders have replayed the reads of the seconds before it.

// past returns how much of an order's time the holder may take from its past.
// A small fleet takes none: its comparison needs the whole time anyway.
func (p *Planner) past(holder *node, order *control.RehearsalOrder) time.Duration {
	if last := p.lastOrder(holder, order.To.Release); last != nil && last.Requests == order.Requests {
		return last.Past
	}
	past := min(order.Requests*3/4, control.RehearsalPast)
	// Seconds without a gateway had none of the usual reads.
	blind := p.f.Gateways.Away != 0 && p.f.Since(p.f.Gateways.Away) < past
	if blind || order.Writes || !comparison.MayBeWide(p.f) {
		return 0
	}
	return past
}

// tooSoon keeps a rehearsal that has lasted so long from ending before its time while something is in doubt that only time can settle.
func (p *Planner) tooSoon(lasted time.Duration) wait.Reason {
	whole := p.f.Record.Spec.Rollout.Rehearse
	if lasted >= whole {
		return nil
	}
	if n := p.f.Nodes.Find(func(n *node) bool { return p.f.IsNew(n) && !n.Gone() && n.Report != nil && swells(n.Report, whole) }); n != nil {
		return swelling{n.Name}
	}
	return nil
}

// swells reports whether a node would use a quarter of its memory after the whole time, if it went on as it has since its start.
func swells(r *control.Report, whole time.Duration) bool {
	grown := float64(r.Usage.MemoryBytes - r.Usage.ProgramBytes)
	return r.Usage.MemoryLimit > 0 && grown*max(whole.Seconds()/r.Uptime.Seconds(), 1) > float64(r.Usage.MemoryForLoad())/4
}

type swelling struct{ node string }

func (r swelling) String() string {
	return "the memory of " + r.node + " grows fast, so the rehearsal goes on"
}
