package place

import (
	"sluice.dev/sluice/internal/controller/timing"
)

// mayStartEarly reports whether a successor may start although the surge is used up. That is only worth it if it costs
// nobody anything: it starts beside the node that it replaces, on a host that has cores and room to spare.
// The first in line needs none of that, or the early ones could keep it from ever starting.
func (p *Pool) mayStartEarly(need Need, first bool) bool {
	if p.bounds.Early == 0 || first {
		return p.bounds.Early > 0
	}
	h := p.host(need.Prefer)
	if h.Name != need.Source.Host || h.Allowance.Short || len(h.Allowance.Starts) >= p.bounds.Early || !p.usable(h, need) {
		return false
	}
	hasPlaces := h.MaxNodes == 0 || h.MaxNodes-h.Trusted > h.MaxNodes/timing.EarlyRoomParts
	return hasPlaces && h.MemoryFree >= h.MemoryBytes/timing.EarlyRoomParts
}
