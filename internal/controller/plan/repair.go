package plan

import (
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
)

const (
	// A holder that has been silent for suspectAfter gets a replacement started, which disturbs nobody.
	suspectAfter = time.Second
	// A live node appends every second, so a log that stands still for deadAfter is a lost node's.
	deadAfter = 2500 * time.Millisecond
	// A node whose log grows is given up after cutOffAfter if its host is silent too, else after wedgedAfter.
	cutOffAfter = 1500 * time.Millisecond
	wedgedAfter = 10 * time.Second
	// replacementTime is how long a lost node's ranges wait for a new node, if others could take them.
	replacementTime = 1500 * time.Millisecond
	// provisionTime is how long unheld ranges wait for all of a fleet's nodes, once one is ready.
	provisionTime = 10 * time.Second
	// mostTakeovers at once keep a whole fleet's start, or restart, from swamping the store.
	mostTakeovers = 24
)

// diagnosis is the case against a holder.
type diagnosis struct {
	suspect, lost bool
	why           string
	// proof is how long a replacement must have worked, to show that the node could have too.
	proof time.Duration
}

// census counts the holders in trouble. When most are, the fault is more likely the
// controller's or the store's than theirs.
type census struct {
	serving, troubled, well, fencing int
	// oneHost says that all in trouble are on one silent host, while most hosts answer. The fault is then that host's.
	oneHost bool
}

func (p *planner) takeCensus() census {
	var c census
	hosts := map[string]bool{}
	for _, n := range p.holders {
		switch {
		case n.Gone():
			if n.Exited == 0 && n.Cooldown[Recover] == UnderWay {
				c.fencing++
			}
			// Counting the lost keeps a partition from being fenced a half at a time.
			if n.Exited != 0 {
				continue
			}
			c.troubled, hosts[n.Host] = c.troubled+1, true
		case n.Report != nil && !p.answering(n) || n.Lagging() || p.since(n.SilentSince) >= suspectAfter:
			c.troubled, hosts[n.Host] = c.troubled+1, true
		default:
			c.well++
		}
		c.serving++
	}
	for host := range hosts {
		c.oneHost = len(hosts) == 1 && host != "" && !p.pool.reachable(host) && 2*p.pool.absent < p.pool.inService
	}
	return c
}

// diagnose counts silence only for as long as the store was seen to work.
func (p *planner) diagnose(n *Node, c census) diagnosis {
	if n.Exited != 0 {
		return diagnosis{suspect: true, lost: true, why: "it exited"}
	} else if n.Condemned != 0 {
		return diagnosis{suspect: true, lost: true, why: "it was given up for lost"}
	}
	log, silent := n.Log, p.since(n.SilentSince)
	if log.Looked == 0 || p.since(log.Looked) > time.Second {
		return diagnosis{}
	}
	watched := min(log.Looked-log.Began, p.StoreSteady)
	still := min(log.Looked-log.Seen, watched)
	// Nodes come back from a fault that they shared one by one, and the last are no worse than the first.
	straggler := p.d.Memo.Widespread != 0 && p.since(p.d.Memo.Widespread) < wedgedAfter
	switch {
	case p.answering(n) && n.Lagging():
		d := diagnosis{suspect: still >= suspectAfter, lost: still >= deadAfter, why: "it cannot reach the store"}
		if straggler {
			d.suspect, d.proof = still >= wedgedAfter, wedgedAfter
		}
		return d
	case silent < suspectAfter || watched < suspectAfter/2:
		return diagnosis{}
	case !log.Moved || still >= cutOffAfter:
		return diagnosis{suspect: true, lost: still >= deadAfter, why: "it is silent and its log stands still"}
	case n.Garbled || straggler || c.serving == 1 && !p.pool.reachable(n.Host) && !c.oneHost:
		return diagnosis{}
	}
	patience := cutOffAfter
	if p.pool.reachable(n.Host) || n.Host == "" {
		patience = wedgedAfter
	}
	silent = min(silent, watched+suspectAfter)
	return diagnosis{suspect: silent >= patience-suspectAfter, lost: silent >= patience, why: "it reaches the store but cannot be reached"}
}

// repair is never gated: it is how unknown health becomes known again.
func (p *planner) repair() {
	c := p.takeCensus()
	if c.serving > 1 && 2*c.troubled > c.serving && !c.oneHost {
		p.d.Memo.Widespread = p.Now
	}
	var needs []*need
	var cases []diagnosis
	for _, n := range p.holders {
		if d := p.diagnose(n, c); d.suspect && !p.recovering(n) {
			needs, cases = append(needs, p.replacement(n, d)), append(cases, d)
		} else if len(n.Owed) > 0 && n.current() && !n.Gone() && p.answering(n) {
			p.do(n, Action{Kind: Acquire, Ranges: n.Owed, Why: "leases name it that it does not serve"})
		}
	}
	p.fill(needs)

	fences, recoveries := max(3, len(p.holders)/8)-c.fencing, mostTakeovers-p.Moving
	for i, need := range needs {
		lost := need.source
		if !cases[i].lost || recoveries <= 0 || lost.Exited == 0 && fences <= 0 {
			continue
		}
		takers := p.takers(need, c)
		if len(takers) == 0 || takers[0].Report.Uptime < cases[i].proof {
			continue
		}
		moves := deal(lost.Ranges, takers)
		if p.do(lost, Action{Kind: Recover, Other: moves[0].To.Name, Moves: moves, Why: cases[i].why}) {
			if recoveries--; lost.Exited == 0 {
				fences--
			}
		}
	}
}

// recovering reports whether the outcome of an order to recover n has yet to show.
func (p *planner) recovering(n *Node) bool {
	return n.Cooldown[Recover] == UnderWay || n.Cooldown[Recover] != 0 && slices.ContainsFunc(p.Nodes, func(taker *Node) bool {
		return taker.For == n.Name && !taker.Gone() && !taker.current()
	})
}

// replacement keeps the ranges on their release, unless that is broken and its cure is at hand.
func (p *planner) replacement(n *Node, d diagnosis) *need {
	r := &need{release: n.Release, source: n, prefer: n.Host, urgent: true, why: fmt.Sprintf("to replace %s: %s", n.Name, d.why)}
	if _, known := p.f.Release(n.Release); p.broken(n.Release) || !known {
		r.release = p.newest.Number
	} else if wait := backoff(n.Strikes); n.Exited != 0 && wait > 0 {
		r.notBefore = n.Exited + wait
	}
	// The same host has the node's files, but may be what is wrong.
	if n.Exited == 0 && (n.Lagging() || p.overcrowded(n)) || n.Strikes > crashLoop && n.Strikes%2 == 1 && (!n.Crashed || n.Strikes > 3*crashLoop) {
		r.prefer, r.avoid = "", n.Host
	}
	return r
}

// overcrowded reports whether n's host has two more of the fleet's nodes than another that could take one.
func (p *planner) overcrowded(n *Node) bool {
	return p.crowd(n) > 1 && slices.ContainsFunc(p.pool.hosts, func(s site) bool { return s.own+2 <= p.crowd(n) && p.refusal(&s) == "" })
}

// takers returns the replacement once it is ready, or else the lost node's peers if it is slow to come.
func (p *planner) takers(r *need, c census) []*Node {
	if r.node != nil && p.healthy(r.node) {
		return []*Node{r.node}
	}
	lost := r.source
	late := r.node != nil && !r.node.Launching && p.since(r.node.Born) >= replacementTime || p.since(lost.Exited) >= 3*replacementTime
	// Whatever crashed one node could take down each of its peers in turn.
	// Nor can a few survivors carry a whole fleet.
	if r.coming && (!late || lost.Crashed || 2*c.well < len(p.holders)) || p.preview() {
		return nil
	}
	return p.peers(r.release, lost)
}

const mostPeers = 8

// peers returns the least loaded healthy holders of a release.
func (p *planner) peers(release int, except *Node) []*Node {
	var peers []*Node
	for _, n := range p.holders {
		if n != except && n.Release == release && p.healthy(n) && !p.leaving(n) && !p.pool.drained(n.Host) {
			peers = append(peers, n)
		}
	}
	slices.SortStableFunc(peers, byShare)
	return peers[:min(len(peers), mostPeers)]
}

// provide finds holders for unheld ranges: a new fleet's, or those of a preview that wakes.
func (p *planner) provide() {
	if len(p.Unheld) == 0 || p.goingToSleep() {
		p.d.Memo.Unheld = 0
		return
	}
	release := p.newest.Number
	if fallback := max(p.Floor, p.lastCompleted()); p.roll.halted && fallback != 0 {
		release = fallback
	}
	if p.stillborn(release) {
		p.next.Asleep = true
		return
	}
	needs := make([]*need, max(p.missing(), 0))
	for i := range needs {
		needs[i] = &need{release: release, urgent: true, why: "to serve ranges that have no holder"}
	}
	peers := p.peers(release, nil)
	if len(needs)+len(peers)+p.arriving == 0 {
		needs = []*need{{release: release, urgent: true, why: "to serve ranges that no running node may"}}
	}
	p.fill(needs)

	var takers []*Node
	complete := p.Unknown == 0
	for _, need := range needs {
		if need.node != nil && p.healthy(need.node) {
			takers = append(takers, need.node)
		} else if need.coming {
			complete = false
		}
	}
	if len(takers) == 0 {
		takers = peers
	}
	p.timer(&p.d.Memo.Unheld, len(takers) > 0)
	if len(takers) == 0 || p.Moving+p.arriving > 0 || !complete && p.since(p.d.Memo.Unheld) < provisionTime {
		return
	}
	moves := deal(p.Unheld, takers)
	for _, move := range moves[:min(len(moves), mostTakeovers)] {
		p.do(p.byName[move.To.Name], Action{Kind: Acquire, Ranges: move.Ranges, Why: "they had no holder"})
	}
}

// Quiet returns what a fencer may assume of the node's log.
func (w LogWatch) Quiet(now time.Duration) control.Quiet {
	if w.Seen == 0 {
		return control.Quiet{}
	}
	return control.Quiet{Next: w.Next, For: now - w.Seen}
}
