package rehearse

import (
	"math"

	"sluice.dev/sluice/internal/protocol/control"
)

// trialsPerSecond is the whole fleet's budget for requests: 6,000 trials in the default five seconds. It is what
// three holders can send at their fastest, so it limits neither a fleet of three nor one with less traffic than this.
const trialsPerSecond = 1200

// budget returns a holder's part of the fleet's trials, for an order to sample requests. That is an equal part, or its
// part of the traffic if that is more. So the fleet has up to twice its budget if a few holders have all the traffic.
func (p *Planner) budget(holder *node, order *control.RehearsalOrder) int {
	// Rates change all the time, and each change of an order costs a poll.
	if last := p.lastOrder(holder, order.To.Release); last != nil && last.Requests == order.Requests && last.Budget > 0 {
		return last.Budget
	}
	part := 1 / float64(max(len(p.f.Holders), 1))
	if all := p.traffic(); all > 0 {
		part = max(part, holder.Loads.Rate()/all)
	}
	return int(math.Ceil(part * trialsPerSecond * order.Requests.Seconds()))
}

func trafficOf(holders []*node) (perSecond float64) {
	for _, n := range holders {
		perSecond += n.Loads.Rate()
	}
	return perSecond
}
