package diagnose

import (
	"fmt"
	"maps"
	"slices"

	"sluice.dev/sluice/internal/controller/timing"
)

// This file has what follows for a fleet from package slowhost's verdicts.

// evicts reports whether a holder is to leave its slow host. One that has nowhere to go is treated
// like any other node, so that it holds up no rollout, drain or scaling.
func (d *Fleet) evicts(n *Node) bool {
	if !n.On.Slow.Vacate || !n.Holds() || n.Gone() || d.WrittenOff(n) || d.CannotStart(n.Release) {
		return false
	}
	succeeds := func(spare *Node) bool {
		return spare.For == n.Name && spare.Release == n.Release && !spare.Gone() && spare.On.Sound()
	}
	hasRoom := func(h Host) bool {
		return h.Sound() && h.Objection(d.Confined) == NoObjection && h.ObjectionToCellsOf(n) == NoObjection
	}
	// Safeguard: evicting only a node that has somewhere to go.
	return slices.ContainsFunc(d.Hosts, hasRoom) || d.Nodes.Any(succeeds)
}

// Sound reports whether the host is in service, and not slow.
func (h *Host) Sound() bool { return !h.Drained && !h.Slow.Named() }

// slowHosts names the slow hosts that have some of the fleet's cells.
func (d *Fleet) slowHosts() (problems []string) {
	for _, h := range d.Hosts {
		if h.Slow.Ailing() && h.Holders > 0 {
			problems = append(problems, fmt.Sprintf("%s is slow (%s): %s", h.Name, h.Slow.Cause, h.Slow.Detail()))
		}
	}
	return problems
}

// otherSlowness names what is slow, but is not known to be a fault that users feel. It does not count against health.
func (d *Fleet) otherSlowness() (notes []string) {
	if len(d.Holders) == 0 || d.Confined {
		return nil
	}
	for _, h := range d.Hosts {
		switch {
		case h.Slow.Ailing() && h.Holders == 0:
			notes = append(notes, fmt.Sprintf("%s is slow (%s), and has none of this fleet's cells: see `sluice hosts`", h.Name, h.Slow.Cause))
		case !h.Slow.Ailing() && h.Slow.Harm.Share > 0 && h.Holders > 0:
			notes = append(notes, fmt.Sprintf("%s looks sound, but %s: look for a hot cell or a slow handler", h.Name, h.Slow.Harm))
		}
	}
	if d.LeaderInDoubt {
		notes = append(notes, "most hosts answer the leading controller late: it or the network is slow")
	}
	notes = append(notes, d.doubtfulGateways()...)
	return notes[:min(len(notes), mostProblems)]
}

// LeftBehind reports whether a node has only to end, on a slow host that is being emptied. Nothing waits for it.
func (n *Node) LeftBehind() bool {
	return n.On.Slow.Vacate && !n.Holds() && (n.Retiring != 0 || n.Gone())
}

func (d *Fleet) slowGateways() (problems []string) {
	for _, name := range slices.Sorted(maps.Keys(d.Gateways.Slow)) {
		problems = append(problems, fmt.Sprintf("gateway %s is slow: %s", name, d.Gateways.Slow[name]))
	}
	return problems
}

// doubtfulGateways names those that may be failing their users. The leader cannot tell one that reaches nothing from one that is dead.
func (d *Fleet) doubtfulGateways() (notes []string) {
	g := &d.Gateways
	for _, name := range slices.Sorted(maps.Keys(g.Overloaded)) {
		notes = append(notes, fmt.Sprintf("gateway %s is slow, and uses over half its cores: %s", name, g.Overloaded[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(g.Missing)) {
		if d.Since(g.Missing[name]) >= timing.GatewayMissing && !slices.Contains(g.CutOff, name) {
			notes = append(notes, fmt.Sprintf("gateway %s is not heard from: it is cut off, or dead and yet to be removed with `sluice cluster forget`", name))
		}
	}
	return notes
}
