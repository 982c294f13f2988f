package observe

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
)

// Rank says whose start goes first on a host.
type Rank int

// The ranks, from first to last.
const (
	ForRepair  Rank = iota // Users wait for it. So they do for a rollback.
	ForPreview             // A preview's users do.
	ForLater               // It can wait.
)

// RankOf returns the rank of a start.
func RankOf(awaited, confined bool) Rank {
	switch {
	case !awaited:
		return ForLater
	case confined:
		return ForPreview
	}
	return ForRepair
}

// Start is a node that has been sent for, and is not yet ready.
type Start struct {
	FleetID string
	Rank    Rank
	// Starved is the part of its Age in which it waited for a core.
	Age, Starved time.Duration
}

// LacksCore reports whether the start has mostly waited for one.
func (s Start) LacksCore() bool { return s.Starved >= max(s.Age/2, timing.Starved) }

// Allowance admits a host's starts.
type Allowance struct {
	Cores int
	// Short says that a start has lately lacked a core.
	Short bool
	// Starts are those of every fleet.
	Starts []Start
}

// With returns the allowance once one more start has begun.
func (a Allowance) With(fleetID string, rank Rank) Allowance {
	a.Starts = append(slices.Clip(a.Starts), Start{FleetID: fleetID, Rank: rank})
	return a
}

// Admits reports whether a fleet may begin a start now. It waits only for those of its own rank or an earlier one.
func (a Allowance) Admits(fleetID string, rank Rank) bool {
	cores := max(a.Cores, timing.FewestStarts)
	limit, all, byFleet := timing.StartsPerCore*cores, 0, map[string]int{}
	// Safeguard: fewer starts on a host that is short of cores.
	if a.Short {
		limit = cores
	}
	for _, s := range a.Starts {
		if s.Rank <= rank && s.Age-s.Starved < timing.StartTurn {
			all, byFleet[s.FleetID] = all+1, byFleet[s.FleetID]+1
		}
	}
	own := byFleet[fleetID]
	// Safeguard: fleets that take turns to start nodes.
	if rank == ForLater && all-own >= max(cores/2, timing.FewestStarts) {
		return false
	}
	// Safeguard: one allowance for a host's starts.
	if all < limit {
		return true
	}
	// No one fleet, whose starts may spin, keeps another from its first.
	rivals := 0
	for _, count := range byFleet {
		rivals += min(count, cores)
	}
	return own == 0 && rivals <= cores
}

// StartTime is how long a node that has yet to report has had for its start. Waiting for a core does not count, up to a bound.
func (o *Fleet) StartTime(n *Node) time.Duration {
	age := o.Since(n.Born)
	// Safeguard: a node that waits for a core is not late.
	return max(age-n.Starved, age/timing.StartStretch)
}

// noteStarved takes in what hosts say of the nodes that are starting.
func (o *Fleet) noteStarved() {
	for _, n := range o.Nodes {
		if n.Report != nil {
			continue
		}
		if i := slices.IndexFunc(o.Hosts, func(h Host) bool { return h.Name == n.Host }); i >= 0 {
			n.Starved = max(n.Starved, o.Hosts[i].Starved[n.Name]) // A supervisor that has restarted counts from zero.
		}
	}
}
