package diagnose

import (
	"time"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
)

// HostState says how far a host can be relied on.
type HostState int

// The states of a host, from best to worst. Each ends by itself.
const (
	Up      HostState = iota
	Doubted           // A node there was lately cut off, or never became ready. Any other host is better.
	Slow              // Only a need for a node gives a host this state. Any host that can start one is better.
	Shunned           // It has just failed to start one of the fleet's nodes.
	Silent            // It does not answer.
)

// Host is a host with its diagnosis.
type Host struct {
	observe.Host
	State HostState
	// Away is how long it has been silent or shunned.
	Away time.Duration
	// Own counts the fleet's nodes there, and Holders those that hold ranges.
	Own, Holders int
	// Lost counts the holders there that are gone.
	Lost int
}

func (d *Fleet) host(h observe.Host) Host {
	charges, missed := d.Charges.Hosts[h.Name], d.Gateways.Missed[h.Name]
	switch run := charges.Shunned; {
	case h.Silent > 0:
		return Host{Host: h, State: Silent, Away: h.Silent}
	case d.Since(run.Last) < timing.Shun.After(run.Count):
		return Host{Host: h, State: Shunned, Away: d.Since(run.First) + 1}
	case charges.Doubted.Count > 0, missed != 0 && d.Since(missed) < timing.Memory:
		return Host{Host: h, State: Doubted}
	}
	return Host{Host: h}
}

// SoonBack reports whether the host is away, and still worth waiting for.
func (h *Host) SoonBack() bool { return !h.Drained && h.Away > 0 && h.Away < timing.HostAway }

const (
	leastDisk = 64 << 20
	// Confined nodes leave one part in confinedReserve of a host's memory alone.
	confinedReserve = 10
)

// Objection is why a host cannot take a node.
type Objection int

// The objections. Host.Objection never gives the last four, which hold only for some nodes.
const (
	NoObjection Objection = iota
	DoesNotAnswer
	CannotConfine
	FailedToStart
	Full
	ShortOfMemory
	ShortOfDisk
	IsDrained
	NoMemoryForCells
	NoDiskForCells
)

// String returns what follows the host's name in a sentence.
func (o Objection) String() string {
	return [...]string{
		NoObjection:      "has room",
		DoesNotAnswer:    "does not answer",
		CannotConfine:    "cannot confine a preview",
		FailedToStart:    "has just failed to start a node",
		Full:             "runs as many nodes as it may",
		ShortOfMemory:    "is short of memory",
		ShortOfDisk:      "is short of disk",
		IsDrained:        "is drained",
		NoMemoryForCells: "has too little memory for the cells",
		NoDiskForCells:   "has too little disk for the cells",
	}[o]
}

// Objection says why the host cannot run one more node. A drained host can, if it must.
func (h *Host) Objection(confined bool) Objection {
	memory, full := int64(observe.NodeMemory), h.MaxNodes > 0 && h.Trusted >= h.MaxNodes
	if confined {
		memory, full = max(memory, h.MemoryBytes/confinedReserve), false
	}
	switch {
	case h.State == Silent:
		return DoesNotAnswer
	case confined && h.CannotConfine != "":
		return CannotConfine
	case h.State == Shunned:
		return FailedToStart
	case full:
		return Full
	case h.MemoryBytes > 0 && h.MemoryFree < memory:
		return ShortOfMemory
	case h.DiskFree > 0 && h.DiskFree < leastDisk:
		return ShortOfDisk
	}
	return NoObjection
}

// ObjectionToCellsOf says why the host has no room for a node's cells.
func (h *Host) ObjectionToCellsOf(n *Node) Objection {
	switch said := n.Said(); {
	case n.Report == nil:
	case h.MemoryBytes > 0 && h.MemoryFree < said.Usage.MemoryBytes:
		return NoMemoryForCells
	case h.DiskFree > 0 && h.DiskFree < said.Storage.DiskBytes && h.Name != n.Host:
		return NoDiskForCells
	}
	return NoObjection
}
