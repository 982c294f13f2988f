package autoscale

import (
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
)

// mostNodes returns the size for which the hosts have cores, if a new node uses as many as the present ones do. It is zero if nothing bounds that.
func mostNodes(hosts []observe.Host, samples []Sample) int {
	var idle, used float64
	for _, h := range hosts {
		// Safeguard: no growth onto hosts that are full.
		if !h.Drained && h.Silent == 0 && h.Busy < timing.Overloaded {
			idle += (1 - h.Busy) * host.Capacity(h.Cores, h.Allowance.Quota)
		}
	}
	for _, s := range usable(samples, 0) {
		used += s.cpu() * s.After.Usage.Cores
	}
	if used == 0 {
		return 0
	}
	return len(samples) + wholeNodes(idle/used*float64(len(samples)))
}

// withinRoom bounds a growth from the present size. Memory and cells need their nodes, however busy the hosts are.
func (s *Scaler) withinRoom(r Recommendation, present int, aim fleet.Autoscale) Recommendation {
	least := load{memory: s.load.memory, cells: s.load.cells}.need(aim, growMargin, s.Zone).Size
	if most := max(s.Most, present, least); s.Most > 0 && r.Size > most {
		return Recommendation{most, "the hosts have no idle cores for more nodes, though " + r.Reason}
	}
	return r
}
