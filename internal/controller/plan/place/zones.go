package place

import (
	"cmp"
	"maps"
	"slices"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// byZone sums a count over each zone's hosts. Those that name no zone are one together.
func byZone(hosts []host, count func(*host) int) map[string]int {
	sums := map[string]int{}
	for i := range hosts {
		sums[hosts[i].Zone] += count(&hosts[i])
	}
	return sums
}

func holders(h *host) int { return h.Holders }

// ZoneAtRisk returns the zone whose loss would leave the most nodes without a host, if any would and there are several.
func ZoneAtRisk(f *diagnose.Fleet) (worst fleet.ZoneRisk) {
	held := byZone(f.Hosts, holders)
	if len(held) < 2 || len(f.Holders) == 0 || f.Confined {
		return worst
	}
	var memory int64
	for _, n := range f.Holders {
		memory += n.Said().Usage.MemoryBytes
	}
	each := max(memory/int64(len(f.Holders)), observe.NodeMemory)
	room, total := byZone(f.Hosts, func(h *host) int { return roomOn(f, h, each) }), 0
	for _, nodes := range room {
		total += nodes
	}
	for _, zone := range slices.Sorted(maps.Keys(held)) {
		if short := held[zone] - (total - room[zone]); short > worst.Nodes {
			worst = fleet.ZoneRisk{Zone: cmp.Or(zone, "(none)"), Nodes: short}
		}
	}
	return worst
}

// roomOn counts the nodes of some size that a host could take in a repair. The fleet's spares there would make way.
func roomOn(f *diagnose.Fleet, h *host, memory int64) int {
	if h.Silent > 0 || h.Drained {
		return 0
	}
	room := len(f.Holders)
	if h.MaxNodes > 0 {
		room = min(room, h.MaxNodes-h.Trusted+h.Own-h.Holders)
	}
	if h.MemoryBytes > 0 {
		room = int(min(int64(room), h.MemoryFree/memory))
	}
	return max(room, 0)
}

// Spread returns the need for a successor that would spread a fleet more evenly over hosts, or over zones as far
// as that leaves hosts level. It reports false if the fleet is as even as it can be. The fleet must have a holder.
func Spread(f *diagnose.Fleet) (Need, bool) {
	inZone := byZone(f.Hosts, holders)
	fuller := func(a, b *host) int {
		return cmp.Or(cmp.Compare(a.Holders, b.Holders), cmp.Compare(inZone[a.Zone], inZone[b.Zone]))
	}
	crowded := slices.MaxFunc(f.Holders, func(a, b *node) int { return fuller(a.On, b.On) })
	need := Need{Release: crowded.Release, Source: crowded, Avoid: crowded.Host, Why: "to spread the fleet over its hosts"}
	successor := f.Nodes.Find(func(n *node) bool { return n.For == crowded.Name && n.Idle() && n.Retiring == 0 })
	emptiest := crowded.On
	for i := range f.Hosts {
		// A host that has just become full by starting the successor is still the one.
		h := &f.Hosts[i]
		// Safeguard: spreading only to a host with room for the cells.
		room := h.Sound() && (objectionOf(f, h, need) == diagnose.NoObjection || successor != nil && successor.On == h)
		if room && h.State != diagnose.Doubted && fuller(h, emptiest) < 0 {
			emptiest = h
		}
	}
	more := crowded.On.Holders - emptiest.Holders
	// Safeguard: spreading only if the fleet ends more even.
	uneven := more > 1 || more == 1 && inZone[crowded.On.Zone] > inZone[emptiest.Zone]+1
	need.Prefer = emptiest.Name
	return need, uneven
}
