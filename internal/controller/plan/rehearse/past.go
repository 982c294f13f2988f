package rehearse

import (
	"time"

	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/protocol/control"
)

// This file says when a rehearsal may end before its time, because its holders have replayed the reads of the seconds before it.

// past returns how much of an order's time the holder may take from its past.
func (p *Planner) past(holder *node, order *control.RehearsalOrder) time.Duration {
	if last := p.lastOrder(holder, order.To.Release); last != nil && last.Requests == order.Requests {
		return last.Past
	}
	past := min(order.Requests*3/4, control.RehearsalPast)
	// Seconds without a gateway had none of the usual reads.
	blind := p.f.Gateways.Away != 0 && p.f.Since(p.f.Gateways.Away) < past
	if blind || !p.mayReplay() {
		return 0
	}
	return past
}

// cores returns a holder's part of its host's, for an order that has a past. Only that has so many samples at once that they need pacing.
func (p *Planner) cores(holder *node, order *control.RehearsalOrder) float64 {
	if last := p.lastOrder(holder, order.To.Release); last != nil && last.Requests == order.Requests {
		return last.Cores
	}
	if order.Past == 0 {
		return 0
	}
	return float64(holder.On.Cores) / float64(max(holder.On.Holders, 1))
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
