package lane

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

const (
	// LeastNodes is the smallest fleet that uses lanes. Fewer nodes would share too little to pay for the hop.
	// Safeguard: lanes for all but small fleets.
	LeastNodes = 4
	// mostNodes is the most that share a relay.
	mostNodes = 256
)

// Host is a machine that could be a relay.
type Host struct {
	Name, Addr, Zone string
	// Unfit says that it is silent, drained or slow.
	Unfit bool
}

// Group returns the number of a node's group in a fleet of some size. All nodes of a group are given the same relays.
func Group(node string, nodes int) uint64 {
	// With a power of two, half of the nodes stay where they are when the groups double.
	groups := uint64(1)
	for uint64(nodes) > groups*mostNodes {
		groups *= 2
	}
	return xxhash.Sum64String(node) % groups
}

// Choose returns the addresses of the relays that a node of a fleet of some size should use: one for its
// batches, and a standby, in another zone if there is one. It remembers nothing, so every leader
// chooses alike, and a host that comes or goes changes only the choices that it is in, and perhaps those of later groups.
func Choose(fleetID, node string, nodes int, hosts []Host) []string {
	if nodes < LeastNodes || len(hosts) == 0 {
		return []string{}
	}
	var group string
	best := func(among []Host, prefer func(a, b Host) int) Host {
		return slices.MinFunc(among, func(a, b Host) int {
			return cmp.Or(falseFirst(a.Unfit, b.Unfit), prefer(a, b),
				cmp.Compare(xxhash.Sum64String(group+a.Name), xxhash.Sum64String(group+b.Name)))
		})
	}
	// The groups up to the node's own choose in turn, so that no two share a relay, and a lost zone takes as few as can be.
	var first Host
	var taken []Host
	inZone := map[string]int{}
	for number := range Group(node, nodes) + 1 {
		group = fleetID + "/" + strconv.FormatUint(number, 10) + "/"
		first = best(hosts, func(a, b Host) int {
			return cmp.Or(falseFirst(slices.Contains(taken, a), slices.Contains(taken, b)), cmp.Compare(inZone[a.Zone], inZone[b.Zone]))
		})
		taken = append(taken, first)
		inZone[first.Zone]++
	}
	// A host that was replaced under another name may still be listed, with the same address.
	others := slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return h.Addr == first.Addr })
	if len(others) == 0 {
		return []string{first.Addr}
	}
	return []string{first.Addr, best(others, func(a, b Host) int { return falseFirst(a.Zone == first.Zone, b.Zone == first.Zone) }).Addr}
}

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}
