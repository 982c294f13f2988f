package plan

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	// A copy is made again after refreshAfter, and is no head start any more after staleAfter.
	refreshAfter = 15 * time.Second
	staleAfter   = time.Minute
	// calmTime is how long a fleet must have been left alone before it is rebalanced.
	calmTime = 20 * time.Second
)

// step is a claim that could be made once its targets are ready.
type step struct {
	fleet.Claim
	// waitsFor says what keeps the targets from being ready, or is empty.
	waitsFor string
}

// prepareSteps lists the steps that the fleet needs, most pressing first, and gets
// their targets started and warm. None of that disturbs a cell, so it is not gated.
func (p *planner) prepareSteps() []step {
	var steps []step
	if len(p.holders) > 0 && len(p.Unheld) == 0 {
		steps = slices.Concat(p.growth(), p.successions())
	}
	if len(steps) == 0 && !p.roll.open {
		steps = p.shrinkage()
	}
	if len(steps) == 0 && !p.roll.open && p.since(p.Disturbed) >= calmTime {
		steps = p.rebalancing()
	}
	if len(steps) == 0 && p.drowsy() {
		steps = []step{{Claim: fleet.Claim{Purpose: fleet.ForSleep, Transfers: []fleet.Transfer{{From: p.holders[0].Name}}, Why: "it is idle"}}}
	}
	return steps
}

func (p *planner) missing() int { return p.next.Size - len(p.holders) - p.arriving }

// growth adds nodes, one a step.
func (p *planner) growth() []step {
	missing := p.missing()
	if missing <= 0 || p.Unknown > 0 && p.Moving == 0 {
		return nil
	}
	// A rollout that is under way takes the new nodes as its own, so that no cell moves twice.
	rolling := p.roll.hasOld && !p.roll.held && p.d.Moved > 0
	release := p.newest.Number
	if !rolling {
		release = p.commonestRelease()
	}
	needs := make([]*need, missing)
	for i := range needs {
		needs[i] = &need{release: release, why: fmt.Sprintf("to grow to %d nodes: %s", p.next.Size, p.next.SizeReason)}
	}
	p.fill(needs)
	first := needs[max(slices.IndexFunc(needs, func(n *need) bool { return n.node != nil && p.healthy(n.node) }), 0)]
	s := step{Claim: fleet.Claim{Purpose: fleet.ForGrowth, Why: first.why}, waitsFor: p.unready(first)}
	if s.waitsFor != "" {
		return []step{s}
	}
	var donors []*Node
	for _, n := range p.holders {
		if p.healthy(n) && !p.leaving(n) && (n.Release < release) == rolling && n.Release <= release {
			donors = append(donors, n)
		}
	}
	if s.Transfers = skim(donors, 1/float64(p.next.Size), first.node); len(s.Transfers) == 0 {
		s.waitsFor = "no node has a range to spare until some are split"
		return []step{s}
	}
	return []step{p.warm(s)}
}

func (p *planner) commonestRelease() int {
	shares, commonest := map[int]float64{}, p.holders[0].Release
	for _, n := range p.holders {
		if shares[n.Release] += n.Share; shares[n.Release] > shares[commonest] {
			commonest = n.Release
		}
	}
	return commonest
}

// successions gives each node that must go, for its release or for its host, one node to take all its cells.
func (p *planner) successions() []step {
	var needs []*need
	for _, n := range p.holders {
		if need := p.successor(n); need != nil {
			needs = append(needs, need)
		}
	}
	urgency := func(n *Node) int {
		switch {
		case p.broken(n.Release):
			return 0
		case p.pool.drained(n.Host):
			return 1
		case n.Release != p.lastCompleted():
			return 2
		}
		return 3
	}
	slices.SortStableFunc(needs, func(a, b *need) int { return cmp.Compare(urgency(a.source), urgency(b.source)) })
	p.fill(needs)

	var steps []step
	for _, need := range needs {
		purpose := fleet.ForDrain
		if need.release > need.source.Release {
			purpose = fleet.ForRollout
		}
		switch {
		case need.node != nil || len(steps) == 0 && need.coming:
			steps = append(steps, p.succession(purpose, need))
		case need.coming:
		case p.pool.drained(need.source.Host) && !p.preview() && len(steps) == 0 && len(p.peers(need.source.Release, need.source)) > 0:
			steps = append(steps, p.dispersal(fleet.ForDrain, need.source, "to drain "+need.source.Host+", with no room for a new node"))
		case len(steps) == 0:
			steps = append(steps, p.succession(purpose, need))
		}
	}
	return steps
}

func (p *planner) successor(n *Node) *need {
	drained := p.pool.drained(n.Host)
	switch {
	case n.Gone() || p.leaving(n):
		return nil
	case n.Release < p.newest.Number && p.roll.advancing():
		s := &need{release: p.newest.Number, source: n, prefer: n.Host, why: "to succeed " + n.Name}
		if p.newest.ReplaceHosts {
			s.prefer, s.avoid = p.nextHost(n.Host), n.Host
		}
		return s
	case drained:
		return &need{release: n.Release, source: n, avoid: n.Host, why: "to drain " + n.Host}
	case n.Expiring:
		return &need{release: n.Release, source: n, prefer: n.Host, why: "the credentials of " + n.Name + " are about to lapse"}
	}
	return nil
}

func (p *planner) succession(purpose fleet.Purpose, need *need) step {
	s := step{Claim: fleet.Claim{Purpose: purpose, Why: need.why}, waitsFor: p.unready(need)}
	if s.waitsFor != "" {
		return s
	}
	s.Transfers = []fleet.Transfer{{From: need.source.Name, To: need.node.Name}}
	return p.warm(s)
}

// dispersal empties a node into its peers.
func (p *planner) dispersal(purpose fleet.Purpose, n *Node, why string) step {
	s := step{Claim: fleet.Claim{Purpose: purpose, Why: why}}
	peers := p.peers(n.Release, n)
	if len(peers) == 0 {
		s.waitsFor = "no node can take the cells of " + n.Name
		return s
	}
	for _, move := range deal(n.Ranges, peers) {
		s.Transfers = append(s.Transfers, fleet.Transfer{From: n.Name, To: move.To.Name, Ranges: move.Ranges})
	}
	return p.warm(s)
}

// shrinkage takes away the smallest node of the host that has the most.
func (p *planner) shrinkage() []step {
	if len(p.holders) <= p.next.Size {
		return nil
	}
	victim := slices.MinFunc(p.holders, func(a, b *Node) int { return cmp.Or(cmp.Compare(p.crowd(b), p.crowd(a)), byShare(a, b)) })
	return []step{p.dispersal(fleet.ForShrink, victim, fmt.Sprintf("to shrink to %d nodes: %s", p.next.Size, p.next.SizeReason))}
}

func (p *planner) crowd(n *Node) int {
	if s := p.pool.byName[n.Host]; s != nil {
		return s.holders
	}
	return 0
}

// rebalancing spreads nodes over hosts, and then load over nodes.
func (p *planner) rebalancing() []step {
	if len(p.holders) == 0 || p.preview() || p.arriving+p.Moving > 0 {
		return nil
	}
	var emptiest *site
	for i := range p.pool.hosts {
		// A host that has just become full by starting the successor is still the one.
		if s := &p.pool.hosts[i]; !s.Doubted && (p.refusal(s) == "" || s.own > s.holders && !s.Drained) && (emptiest == nil || s.holders < emptiest.holders) {
			emptiest = s
		}
	}
	crowded := slices.MaxFunc(p.holders, func(a, b *Node) int { return cmp.Compare(p.crowd(a), p.crowd(b)) })
	if emptiest != nil && p.crowd(crowded) > emptiest.holders+1 {
		spread := &need{release: crowded.Release, source: crowded, prefer: emptiest.Name, avoid: crowded.Host, why: "to spread the fleet over its hosts"}
		p.fill([]*need{spread})
		return []step{p.succession(fleet.ForBalance, spread)}
	}
	move := p.Advice.Move
	from, to := p.byName[move.From], p.byName[move.To]
	if from == nil || to == nil || !to.Serving() || to.Release != from.Release || len(held(from, move.Ranges)) == 0 {
		return nil
	}
	return []step{p.warm(step{Claim: fleet.Claim{Purpose: fleet.ForBalance, Transfers: []fleet.Transfer{move}, Why: p.Advice.MoveReason}})}
}

// unready says why a need has no node that can take ranges, or is empty.
func (p *planner) unready(need *need) string {
	switch n := need.node; {
	case n == nil && !need.coming:
		return p.unplaced
	case n == nil:
		return fmt.Sprintf("a node of release %d is yet to start", need.release)
	case n.Report == nil:
		return n.Name + " is starting"
	case !p.healthy(n):
		return n.Name + " is not healthy"
	}
	return ""
}

// warm has a step's targets copy what they are to take, and says if the step must wait for that.
func (p *planner) warm(s step) step {
	ordered := map[string]bool{}
	for _, t := range s.Transfers {
		from, to := p.byName[t.From], p.byName[t.To]
		if !p.answering(from) || !p.fresh(to) {
			s.waitsFor = fmt.Sprintf("%s or %s has not reported", from.Name, to.Name)
		}
		if p.isolated(from) {
			continue
		}
		prepared := to.Prepared[from.Name]
		if prepared == 0 || p.since(prepared) >= staleAfter {
			s.waitsFor = fmt.Sprintf("%s is copying from %s", to.Name, from.Name)
		}
		// What the source has yet to restore, the target would read from the store a second time.
		whole := p.waived(from) || from.current() && from.Report != nil && from.Report.Storage.Restoring == 0
		if (prepared == 0 || p.since(prepared) >= refreshAfter) && whole && p.healthy(to) && !ordered[to.Name] {
			ordered[to.Name] = p.do(to, Action{Kind: Prepare, Other: from.Name, Ranges: held(from, t.Ranges)})
		}
	}
	return s
}
