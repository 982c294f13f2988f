package plan

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// A host has room for a node while it has this much free.
	leastMemory = 64 << 20
	leastDisk   = 64 << 20
	// Previews leave one part in previewReserve of a host's memory alone.
	previewReserve = 10

	// awayTime is how long a step waits for the host that it prefers, which may only be restarting its supervisor.
	awayTime = 3 * time.Second
	// Each node above a host's share waits crowdingTime longer than the last for more hosts to come back.
	crowdingTime      = 2 * time.Second
	mostCrowdingWaits = 10

	firstBackoff   = 250 * time.Millisecond
	longestBackoff = 10 * time.Second
)

// need asks for an empty node.
type need struct {
	release int
	// source holds the cells that the node is for, if any one node does.
	source *Node
	// prefer is the host to use if it has room, and avoid is one not to use.
	prefer, avoid string
	// urgent lets the node go on any host at all, if it must, and ignores the surge limit.
	urgent bool
	// notBefore delays the start.
	notBefore time.Duration
	why       string

	// node is the spare that was found. Else coming says whether one is to be expected.
	node   *Node
	coming bool
}

func (n *need) sourceName() string {
	if n.source == nil {
		return ""
	}
	return n.source.Name
}

// pool has the hosts, and the spare nodes that no need has taken yet.
type pool struct {
	hosts  []site
	byName map[string]*site
	spares []*Node
	taken  map[*Node]bool
	// surge counts the extra nodes: those that hold nothing, are being emptied or are slow to exit.
	surge int
	// inService counts the hosts that are not drained, and absent those of them that do
	// not answer. lastArrival is when one last began to.
	inService, absent int
	lastArrival       time.Duration
}

// site is a host with this fleet's use of it.
type site struct {
	Host
	index int
	// own counts the fleet's nodes, and holders those that hold ranges.
	own, holders int
}

func (s *site) better(other *site) bool {
	if s.Doubted != other.Doubted {
		return other.Doubted
	}
	return cmp.Or(cmp.Compare(s.own, other.own), cmp.Compare(s.Nodes, other.Nodes)) < 0
}

func (s *site) soonBack() bool { return s != nil && !s.Drained && s.Away > 0 && s.Away < awayTime }

func newPool(o Observed) pool {
	p := pool{hosts: make([]site, len(o.Hosts)), byName: make(map[string]*site, len(o.Hosts)), taken: map[*Node]bool{}}
	for i, h := range o.Hosts {
		p.hosts[i] = site{Host: h, index: i}
		p.byName[h.Name] = &p.hosts[i]
		if h.Drained {
			continue
		}
		if p.inService++; h.Reachable {
			p.lastArrival = max(p.lastArrival, h.Arrived)
		} else {
			p.absent++
		}
	}
	for _, n := range o.Nodes {
		if n.Gone() {
			if n.Retiring != 0 && n.Exited == 0 && p.reachable(n.Host) { // It is about to be killed.
				p.surge++
			}
			continue
		}
		if s := p.byName[n.Host]; s != nil {
			s.own++
			if n.Holds() {
				s.holders++
			}
		}
		if !n.Holds() {
			p.surge++
		}
		if n.idle() && n.Retiring == 0 && !n.Expiring {
			p.spares = append(p.spares, n)
		}
	}
	return p
}

func (p *pool) reachable(host string) bool { return p.byName[host] != nil && p.byName[host].Reachable }

func (p *pool) drained(host string) bool { return p.byName[host] != nil && p.byName[host].Drained }

// refusal says why a host cannot take one more of the fleet's nodes, or is empty.
func (p *planner) refusal(s *site) string {
	switch {
	case !s.Reachable:
		return "does not answer"
	case p.preview() && s.CannotConfine != "":
		return "cannot confine a preview: " + s.CannotConfine
	case s.Shunned:
		return "has just failed to start a node"
	case !p.preview() && s.MaxNodes > 0 && s.Trusted >= s.MaxNodes:
		return "runs as many nodes as it may"
	case s.MemoryBytes > 0 && (s.MemoryFree < leastMemory || p.preview() && s.MemoryFree < s.MemoryBytes/previewReserve):
		return "is short of memory"
	case s.DiskFree > 0 && s.DiskFree < leastDisk:
		return "is short of disk"
	case s.Drained:
		return isDrained
	}
	return ""
}

const isDrained = "is drained"

// refusalOf also wants room for the cells that the node is to take, unless they cannot wait for that.
func (p *planner) refusalOf(s *site, need *need) string {
	if refusal := p.refusal(s); refusal != "" || need.urgent || need.source == nil || need.source.Report == nil {
		return refusal
	}
	switch report := need.source.Report; {
	case s.MemoryBytes > 0 && s.MemoryFree < report.Usage.MemoryBytes:
		return "has too little memory for the cells of " + need.source.Name
	case s.DiskFree > 0 && s.DiskFree < report.Storage.DiskBytes && s.Name != need.source.Host:
		return "has too little disk for the cells of " + need.source.Name
	}
	return ""
}

// preferred returns the host that a need prefers, if it can be used.
func (p *planner) preferred(need *need) *site {
	if s := p.pool.byName[need.prefer]; s != nil && !s.Doubted && p.refusalOf(s, need) == "" {
		return s
	}
	return nil
}

// nextHost returns the first host in service after the given one, going round. Moving
// every node on by one host keeps a fleet as evenly spread as it was.
func (p *planner) nextHost(after string) string {
	s, hosts := p.pool.byName[after], p.pool.hosts
	for i := 1; s != nil && i < len(hosts); i++ {
		if next := &hosts[(s.index+i)%len(hosts)]; (next.Reachable || next.soonBack()) && !next.Drained {
			return next.Name
		}
	}
	return ""
}

// fill finds each need a spare, or starts one. Earlier needs are served first.
func (p *planner) fill(needs []*need) {
	type purpose struct {
		source  string
		release int
	}
	meant := map[purpose]*Node{}
	for _, n := range slices.Backward(p.pool.spares) {
		if n.For != "" && !p.pool.taken[n] {
			meant[purpose{n.For, n.Release}] = n
		}
	}
	for _, need := range needs {
		if n := meant[purpose{need.sourceName(), need.release}]; n != nil && p.fits(n, need) {
			p.take(n, need)
		}
	}
	lent := map[string]bool{}
	for _, need := range needs {
		if need.node != nil {
			continue
		}
		p.pool.spares = slices.DeleteFunc(p.pool.spares, func(n *Node) bool { return p.pool.taken[n] })
		insist := p.preferred(need) != nil
		i := slices.IndexFunc(p.pool.spares, func(n *Node) bool {
			// Only a repair may take a spare away from the node that it is meant for, and only one
			// from each host, or a lost host's nodes could all be restored on a single other.
			meantFor := p.byName[n.For]
			free := need.urgent && !lent[n.Host] || meantFor == nil || !meantFor.Holds()
			return p.fits(n, need) && (meantFor != nil && meantFor == need.source || free && (!insist || n.Host == need.prefer))
		})
		if i >= 0 {
			p.take(p.pool.spares[i], need)
			lent[need.node.Host] = true
		} else {
			p.start(need)
		}
	}
}

func (p *planner) fits(n *Node, need *need) bool {
	allowed := need.urgent || n.Host != need.avoid && !p.pool.drained(n.Host)
	return !p.pool.taken[n] && n.Release == need.release && allowed
}

func (p *planner) take(n *Node, need *need) {
	need.node, need.coming, p.pool.taken[n] = n, true, true
}

// surgeLimit is how many extra nodes may run. Starting and preparing a node takes
// several steps' time, so the default keeps many steps ahead.
func (p *planner) surgeLimit() int {
	policy := p.f.Spec.Rollout
	return cmp.Or(policy.Surge, max(8, 4*policy.Width, p.next.Size/4))
}

func (p *planner) start(need *need) {
	if !need.urgent && need.source != nil && (p.pool.surge >= p.surgeLimit() || p.pool.byName[need.prefer].soonBack()) {
		need.coming = true
		return
	}
	s, tally := p.place(need), p.Tallies[need.release]
	if s == nil {
		if tally.StartFailures == 0 { // Otherwise hosts are shunned for the release's fault, and lack no room.
			p.d.Unplaced++
		}
		return
	}
	need.coming = true
	p.pool.surge++
	adds := need.urgent || need.source == nil // A successor soon frees the room that it takes.
	if p.Now < max(need.notBefore, tally.FailedAt+backoff(tally.StartFailures)) || adds && p.Now < p.crowdingAllowed(s) {
		return
	}
	s.own++
	s.Nodes++
	s.Trusted++
	p.d.Actions = append(p.d.Actions, Action{Kind: Start, Release: need.release, Host: s.Name, Other: need.sourceName(), Why: need.why})
}

// crowdingAllowed returns from when a host may be given more than its share. Hosts come
// back from a power cut one by one, and the first must not be buried under every node.
func (p *planner) crowdingAllowed(s *site) time.Duration {
	share := (p.next.Size+p.pool.inService-1)/max(p.pool.inService, 1) + 1
	if p.pool.absent == 0 || s.own < share {
		return 0
	}
	return p.pool.lastArrival + time.Duration(min(s.own-share+1, mostCrowdingWaits))*crowdingTime
}

// backoff is the wait after some failures in a row. The first is free.
func backoff(failures int) time.Duration {
	if failures < 2 {
		return 0
	}
	return min(firstBackoff<<min(failures-2, 16), longestBackoff)
}

// place picks the preferred host, or else the one with the fewest of the fleet's nodes.
func (p *planner) place(need *need) *site {
	if _, known := p.f.Release(need.release); !known {
		p.unplaced = fmt.Sprintf("release %d is no longer in the fleet's history", need.release)
		return nil
	}
	if p.Barred {
		p.unplaced = fmt.Sprintf("%d previews of %s are awake, which is its quota", p.f.Spec.Previews.MaxAwake, p.f.Parent)
		return nil
	}
	if s := p.preferred(need); s != nil {
		return s
	}
	var best, lastResort, refuser *site
	for i := range p.pool.hosts {
		s := &p.pool.hosts[i]
		switch refusal := p.refusalOf(s, need); {
		case refusal == "" && s.Name != need.avoid:
			if best == nil || s.better(best) {
				best = s
			}
		case need.urgent && (refusal == "" || refusal == isDrained):
			lastResort = s
		case refusal != "" && (refuser == nil || !refuser.Reachable):
			refuser = s
		}
	}
	best = cmp.Or(best, lastResort)
	if best == nil && p.unplaced == "" {
		if p.unplaced = "no host can take a node"; refuser != nil {
			p.unplaced += fmt.Sprintf(": %s %s", refuser.Name, p.refusalOf(refuser, need))
		}
	}
	return best
}
