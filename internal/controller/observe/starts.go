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

func (s Start) hasTurn() bool { return s.Age-s.Starved < timing.StartTurn }

// Allowance admits what a host does besides serving: starts, trials, copies and packs.
type Allowance struct {
	Cores int
	// Quota is as in host.State.
	Quota float64
	// Short says that a start has lately lacked a core, and Queueing that requests do.
	Short, Queueing bool
	// Starts are those of every fleet. Crowd is the most that have lacked a core at once, since there were none.
	Starts []Start
	Crowd  int
	// Trials has the IDs of the fleets that run sealed processes there.
	Trials []string
	// Waited is how long the fleet that asks has needed a repair, or zero if that is not known.
	Waited time.Duration
}

// Strained reports whether work that can wait should.
func (a Allowance) Strained() bool { return a.Short || a.Queueing }

// AdmitsTrial reports whether a fleet may run sealed processes now. A strained host runs one fleet's, and begins none before its repairs.
func (a Allowance) AdmitsTrial(fleetID string) bool {
	repairs := slices.ContainsFunc(a.Starts, func(s Start) bool { return s.Rank == ForRepair && s.hasTurn() })
	return !a.Strained() || slices.Contains(a.Trials, fleetID) || len(a.Trials) == 0 && !repairs
}

// CopyPace returns the part of some bytes a second at which warm copies may be fetched.
func (a Allowance) CopyPace(bytes int64) int64 {
	if a.Strained() {
		return (bytes + timing.StrainedParts - 1) / timing.StrainedParts
	}
	return bytes
}

// With returns the allowance once one more start has begun.
func (a Allowance) With(fleetID string, rank Rank) Allowance {
	a.Starts = append(slices.Clip(a.Starts), Start{FleetID: fleetID, Rank: rank})
	return a
}

// Admits reports whether a fleet may begin a start now. It waits only for those of its own rank or an earlier one.
// A repair waits only for those that began since it was needed, so the nodes of one fault take turns, and a later fault does not queue behind them.
func (a Allowance) Admits(fleetID string, rank Rank) bool {
	cores := max(a.Cores, timing.FewestStarts)
	limit, all, byFleet := timing.StartsPerCore*cores, 0, map[string]int{}
	// Safeguard: fewer starts on a host that is short of cores.
	if a.Short || a.Queueing && rank == ForLater {
		limit = cores
	}
	for _, s := range a.Starts {
		// Safeguard: a repair does not wait for an earlier fault's.
		earlier := rank == ForRepair && a.Waited > 0 && s.Age > a.Waited+timing.Together
		if s.Rank <= rank && s.hasTurn() && !earlier {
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
func (o *Fleet) StartTime(n *Node, on Allowance) time.Duration {
	age := o.Since(n.Born)
	// Safeguard: a node that waits for a core is not late.
	return max(age-n.Starved, age/time.Duration(timing.StartStretch*max(on.Crowd, 1)))
}

// RepairWaited is how long the first holder to have been lost has been so, or zero if none is.
func (o *Fleet) RepairWaited() (longest time.Duration) {
	for _, n := range o.Nodes {
		silent := n.SilentSince != 0 && o.Since(n.SilentSince) >= timing.NoAnswer
		if !silent && !n.Gone() || !n.Holds() {
			continue
		}
		for _, since := range [...]time.Duration{n.SilentSince, n.Exited, n.Condemned} {
			if since != 0 {
				longest = max(longest, o.Since(since)+1)
			}
		}
	}
	return longest
}

// noteStarved takes in what hosts say of the nodes that are starting, and tells their allowances how long the fleet has waited.
func (o *Fleet) noteStarved() {
	waited := o.RepairWaited()
	for i := range o.Hosts {
		o.Hosts[i].Allowance.Waited = waited
	}
	for _, n := range o.Nodes {
		if n.Report != nil {
			continue
		}
		if i := slices.IndexFunc(o.Hosts, func(h Host) bool { return h.Name == n.Host }); i >= 0 {
			n.Starved = max(n.Starved, o.Hosts[i].Starved[n.Name]) // A supervisor that has restarted counts from zero.
		}
	}
}
