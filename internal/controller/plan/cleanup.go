package plan

import (
	"slices"
	"time"
)

const (
	// exitTime is how long a retiring node gets to exit.
	exitTime = 10 * time.Second
	// A fenced node that wakes finds its seal and exits, which lets it answer the
	// requests that it holds. It is killed if it has not after fencedTime.
	fencedTime = time.Minute
	// An emptied or dead node's files may speed up its successors, and are kept for them for up to filesTime.
	filesTime = 5 * time.Minute
)

// cleanUp takes nodes that hold nothing through retiring, exiting and being forgotten.
func (p *planner) cleanUp() {
	accounted := p.Unknown == 0
	restored := p.gate.fresh && p.gate.restored
	for _, n := range p.Nodes {
		switch {
		case n.Holds() || n.Launching:
		case n.Gone():
			p.bury(n, accounted, restored)
		case p.overdue(n):
			p.do(n, Action{Kind: Condemn, Why: "it did not become ready"})
		case n.Retiring != 0 && p.since(n.Retiring) >= exitTime:
			p.do(n, Action{Kind: Condemn, Why: "it hangs while stopping"})
		case n.Retiring == 0 && p.deadSpare(n):
			p.do(n, Action{Kind: Condemn, Why: "it is silent, and holds nothing"})
		case n.Retiring == 0 && p.strandedSpare(n):
			p.do(n, Action{Kind: Condemn, Why: "it cannot reach the store, and holds nothing"})
		case n.Retiring == 0 && n.idle() && n.Stalled:
			p.do(n, Action{Kind: Condemn, Why: "it cannot copy from other nodes"})
		case !n.idle() || p.pool.taken[n] || !accounted || p.Moving+p.arriving > 0:
		case n.Report == nil && p.since(n.Born) >= suspectAfter:
			p.do(n, Action{Kind: Condemn, Why: "it is not needed"})
		case n.Report != nil && (restored || n.Changed == 0 || p.since(p.Settled) >= filesTime):
			p.do(n, Action{Kind: Retire})
		}
	}
}

func (p *planner) deadSpare(n *Node) bool {
	unheardOf := n.Report == nil && !p.pool.reachable(n.Host) && p.since(n.Born) >= deadAfter
	return unheardOf || n.Report != nil && !n.Garbled && min(p.since(n.SilentSince), p.StoreSteady) >= deadAfter
}

// strandedSpare reports whether an empty node answers but could never be given ranges. On an
// overloaded store a taker's own recovery delays its log, so each failed one earns the next more time.
func (p *planner) strandedSpare(n *Node) bool {
	patience := deadAfter
	if lost := p.byName[n.For]; lost != nil {
		patience <<= min(lost.Failures[Recover], 4)
	}
	return n.Report != nil && min(n.Report.Storage.LogLag, p.StoreSteady) >= patience
}

// bury ends the process of a node that is gone and holds nothing, then deletes its log and its files.
func (p *planner) bury(n *Node, accounted, restored bool) {
	reachable := p.pool.reachable(n.Host)
	if n.Exited == 0 && reachable {
		fenced := n.Cooldown[Recover] != 0
		inTheWay := p.d.Unplaced > 0 || p.pool.drained(n.Host) || p.roll.open && !p.roll.hasOld
		if !fenced || inTheWay || p.since(n.Condemned) >= fencedTime {
			p.do(n, Action{Kind: Kill})
		}
		return
	}
	// Until every range is accounted for, a lease may yet turn out to name the node.
	if !accounted || n.Involved > 0 || n.Cooldown[Recover] == UnderWay {
		return
	}
	if i := slices.IndexFunc(p.holders, p.healthy); i >= 0 && !n.Swept {
		p.do(n, Action{Kind: Sweep, Other: p.holders[i].Name})
	} else if !reachable {
		p.do(n, Action{Kind: Remove})
	} else if restored || n.Report == nil || n.Strikes > 0 || p.since(n.Exited) >= filesTime {
		p.do(n, Action{Kind: Remove, Host: n.Host})
	}
}

// endAll ends and forgets every node, and reports whether none is left.
func (p *planner) endAll(gently bool) bool {
	for _, n := range p.Nodes {
		switch {
		case n.Launching:
		case !p.pool.reachable(n.Host):
			p.do(n, Action{Kind: Remove})
		case n.Exited != 0:
			p.do(n, Action{Kind: Remove, Host: n.Host})
		case gently && p.answering(n) && p.since(n.Retiring) < exitTime:
			p.do(n, Action{Kind: Retire})
		case !gently || p.since(n.Retiring) >= exitTime || p.since(n.SilentSince) >= suspectAfter:
			p.do(n, Action{Kind: Kill})
		}
	}
	if len(p.Nodes) > 0 || !p.Surveyed {
		p.d.Again = p.Now + busyTick
		return false
	}
	return true
}

// tearDown removes a deleted fleet, and any node of it that turns up afterwards.
func (p *planner) tearDown() {
	p.d.Reason = "being deleted"
	switch gone := p.endAll(false); {
	case gone && p.f.Exists():
		p.doForFleet(Action{Kind: Purge})
	case gone:
		p.d.Again = 0
	}
}
