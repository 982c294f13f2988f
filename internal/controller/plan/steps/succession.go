package steps

import (
	"cmp"
	"math"
	"slices"

	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/controller/plan/rehearse"
	"sluice.dev/sluice/internal/controller/plan/rollout"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file has the steps that empty a node, because of its release, its host, its credentials or its files.

// successions gives each node that must go one node to take all its cells.
func (m Maker) successions(roll *rollout.State) (steps []Step) {
	going := m.going(roll)
	needs := make([]place.Need, len(going))
	var otherHosts map[*node]string
	if m.Fleet.Newest.ReplaceHosts {
		otherHosts = place.OtherHosts(m.Fleet, going)
	}
	for i, n := range going {
		needs[i] = m.successor(n, roll, otherHosts[n])
		needs[i].Awaited = m.Fleet.Failing(n.Release) || m.Fleet.Newest.RollbackTo != 0 && roll.Open()
	}
	offers := m.Pool.Fill(needs)
	for _, o := range offers {
		purpose, from := fleet.ForDrain, o.Source
		if o.Release > from.Release {
			purpose = fleet.ForRollout
		}
		mayDisperse := from.On.Drained && len(place.Peers(m.Fleet, from.Release, from)) > 0
		switch {
		case o.Node == nil && len(steps) > 0:
		case mayDisperse && o.Refusal != nil:
			steps = append(steps, m.dispersal(fleet.ForDrain, from, "to drain "+from.Host+", with no room for a new node"))
		case mayDisperse && purpose == fleet.ForDrain && o.Unready() != nil && m.Fleet.CannotStart(o.Release):
			steps = append(steps, m.dispersal(fleet.ForDrain, from, "to drain "+from.Host+", since no new node starts"))
		default:
			steps = append(steps, m.Succession(purpose, o))
		}
	}
	if f := m.Fleet; f.LeavesFlood && f.Since(f.Deployed) < timing.Replacement {
		keepTogether(steps, offers)
	}
	return steps
}

// keepTogether has each step wait for any that is not ready. A step out of a flood is slow while other nodes go on with that,
// so it is worth waiting as long as a node needs to start.
func keepTogether(steps []Step, offers []place.Offer) {
	var unready wait.Reason
	for _, o := range offers {
		unready = cmp.Or(unready, o.Unready())
	}
	for _, s := range steps {
		unready = cmp.Or(unready, s.Unready)
	}
	for i := range steps {
		steps[i].Unready = cmp.Or(steps[i].Unready, unready)
	}
}

// going returns the holders that need a successor, in the order in which they are to go.
func (m Maker) going(roll *rollout.State) []*node {
	f := m.Fleet
	var leading, broken, drained, superseded, rest []*node
	for _, n := range f.Holders {
		// Safeguard: no emptying in turn goes before the steps of a rollout.
		vacates := n.Vacating && roll.Phase != rollout.Moving
		must := rollsAlone(n, roll) || n.On.Drained || n.ShutOut || vacates || f.Expiring(n)
		switch {
		case !must || m.seenTo(n, roll):
		case roll.GoesFirst(n):
			leading = slices.Insert(leading, 0, n)
		case roll.Parted.Leads(n) && roll.Allowance.StopAhead():
			leading = append(leading, n)
		case f.Failing(n.Release):
			broken = append(broken, n)
		case n.On.Drained, n.ShutOut, vacates:
			drained = append(drained, n)
		case n.Release != f.Record.Progress.LastCompleted():
			superseded = append(superseded, n)
		default:
			rest = append(rest, n)
		}
	}
	if rollout.ManyAtOnce(f) {
		acrossHosts(broken)
		acrossHosts(rest)
	}
	if roll.Allowance.StopAhead() && roll.StepsPastGroups() == 0 { // The first cells stand until they have had enough requests, so the busiest go first.
		highestFirst(rest, func(n *node) float64 { return math.Round(n.Loads.Rate()) }, func(_, _ *node) int { return 0 })
		if rollout.ManyAtOnce(f) {
			hostsInTurn(rest)
		}
	}
	return slices.Concat(leading, broken, drained, superseded, rest)
}

// acrossHosts orders nodes so that the hosts take turns, and those with the most nodes begin. Starting a successor,
// packing and exiting all take a host's processors, so a wide step should not do that several times over on one.
// A node's place depends only on the nodes after it, so the order stays the same as the first ones go.
func acrossHosts(nodes []*node) {
	onHost := map[string]float64{}
	remaining := func(n *node) float64 {
		onHost[n.Host]++
		return onHost[n.Host]
	}
	highestFirst(nodes, remaining, func(a, b *node) int { return cmp.Compare(a.Host, b.Host) })
}

// hostsInTurn puts each host's first node before any host's second, and so on. The first successors run the rehearsal, which should load all hosts alike.
func hostsInTurn(nodes []*node) {
	onHost, turn := map[string]float64{}, make(map[*node]float64, len(nodes))
	for _, n := range nodes {
		turn[n] = onHost[n.Host]
		onHost[n.Host]++
	}
	highestFirst(nodes, func(n *node) float64 { return -turn[n] }, func(_, _ *node) int { return 0 })
}

// highestFirst sorts nodes by rank, then by tie, and then as they were. Each plan sorts
// the whole fleet, so it ranks each node only once, from the last to the first.
func highestFirst(nodes []*node, rank func(*node) float64, tie func(a, b *node) int) {
	type ranked struct {
		node  *node
		rank  float64
		place int
	}
	all := make([]ranked, len(nodes))
	for i, n := range slices.Backward(nodes) {
		all[i] = ranked{n, rank(n), i}
	}
	slices.SortFunc(all, func(a, b ranked) int {
		if a.rank != b.rank {
			return cmp.Compare(b.rank, a.rank)
		}
		return cmp.Or(tie(a.node, b.node), a.place-b.place)
	})
	for i, r := range all {
		nodes[i] = r.node
	}
}

// rollsAlone reports whether a node's cells are to go to a node of the newest release that has no others.
func rollsAlone(n *node, roll *rollout.State) bool { return roll.Rolls(n) && !roll.Parted.Follows(n) }

// seenTo reports whether a repair, an eviction, the claimed step or a renumbering takes care of a node's cells.
func (m Maker) seenTo(n *node, roll *rollout.State) bool {
	// Safeguard: one successor for an evicted node.
	return n.Gone() || n.Evicted || m.Fleet.Leaving(n) || roll.Stays(n)
}

// changesHost reports whether a node's cells have yet to leave their host for --replace-hosts.
func (m Maker) changesHost(n *node) bool {
	newest := &m.Fleet.Newest
	return newest.ReplaceHosts && n.Release < cmp.Or(newest.OptionsOf, newest.Number)
}

// successor uses otherHost if the rollout is to replace hosts.
func (m Maker) successor(n *node, roll *rollout.State, otherHost string) place.Need {
	switch newest, rolls := &m.Fleet.Newest, rollsAlone(n, roll); {
	case rolls && m.changesHost(n):
		return place.Need{Release: newest.Number, Source: n, Prefer: otherHost, Avoid: n.Host, Why: "to succeed " + n.Name}
	case rolls:
		return place.Need{Release: newest.Number, Source: n, Prefer: n.Host, Why: "to succeed " + n.Name}
	case n.On.Drained:
		return place.Need{Release: n.Release, Source: n, Avoid: n.Host, Why: "to drain " + n.Host}
	case n.ShutOut:
		return place.Need{Release: n.Release, Source: n, Avoid: n.Host, Why: "to leave " + n.Host + ", which a gateway cannot reach"}
	case n.Vacating:
		return leavingSlowHost(n)
	case n.Said().Spent:
		return place.Need{Release: n.Release, Source: n, Prefer: n.Host, Why: "to be rid of the temporary files of " + n.Name}
	}
	return place.Need{Release: n.Release, Source: n, Prefer: n.Host, Why: "the credentials of " + n.Name + " are about to lapse"}
}

// joinings has the holders of a parted node's cells hand them to its heir.
func (m Maker) joinings(roll *rollout.State) (steps []Step) {
	heir := roll.Parted.Heir
	for _, n := range roll.Parted.Members {
		if heir == nil || !roll.Rolls(n) || m.seenTo(n, roll) {
			continue
		}
		need := place.Need{Release: heir.Release, Source: n, Prefer: n.Host, Why: "to rehearse the cells of " + n.Name}
		s := m.Succession(fleet.ForRollout, place.Offer{Need: need, Node: heir})
		if heir.On.Drained || m.Fleet.Leaving(heir) {
			s.Unready = heirLeaving{heir.Name}
		}
		// The app's code is rehearsed only where a crash harms nobody: on a node that holds nothing. That
		// stays until the cells have moved, since those that are written meanwhile need another trial.
		if sampling := roll.Rehearsal.Sampling; sampling != nil || rehearse.NeedsStandIn(heir) {
			empty := m.Succession(fleet.ForRollout, m.Pool.FillOne(need))
			s.Successor, s.Unrehearsed = empty.Successor, cmp.Or(s.Unrehearsed, sampling)
			if s.Unrehearsed != nil || s.Successor == nil {
				s.Unready, s.Transfers = empty.Unready, empty.Transfers
			}
		}
		steps = append(steps, s)
	}
	if len(steps) > 0 || roll.Parted.Missing {
		m.Pool.CountExtra()
	}
	return steps
}
