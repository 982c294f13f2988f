// Package diagnose says what state each node, host and release is in, from what has been
// observed. It is pure. node.go has every symptom for which a node is lost.
package diagnose

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/blame"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Fleet is what was observed, with its diagnosis.
type Fleet struct {
	*observe.Fleet
	// Hosts, Nodes and Holders are in order of name.
	Hosts          []Host
	Nodes, Holders Nodes
	// Newest is the release that the fleet is to run.
	Newest  fleet.Release
	Charges blame.Charges
	// Serving counts the holders that are not gone.
	Serving int
	// Apart counts the holders for which that is set.
	Apart int
	// Arriving counts the empty nodes that are being given ranges, or may have been since their last report.
	Arriving int
	// InService counts the hosts that are not drained, and Absent those of them that are silent.
	InService, Absent int
	// LeavesLag says that a rollback is taking cells from a release which cannot keep up with saving. That
	// may well be the release's own doing, and then it slows every node's saves until its last cell has left.
	// LeavesFlood says that it is: the release writes more than its nodes can save.
	LeavesLag, LeavesFlood bool
	// Unsaved says that some holder cannot save, or was given up for that and has yet to be recovered.
	// StoreInDoubt says that nodes on most hosts have lately had that trouble too, so that a new one is likely to.
	Unsaved, StoreInDoubt bool
	// Widespread is when most holders were last in trouble at once.
	Widespread time.Duration

	// drainsUnheard says that a drained host has never answered this leader.
	drainsUnheard bool
	// replacing says that the newest release is on its way to replace the others. A pause from before it was
	// made only delays that: whoever deployed it has not asked for cells to stay with a release that cannot serve them.
	replacing bool
	// heldRanges has those with a cell of a held group.
	heldRanges map[keyspace.Range]bool
	// unstartable has the answers of CannotStart.
	unstartable map[int]bool
	// heirs names the node that the claim gives all of another's ranges to, and givers those from which it gives a node any.
	givers map[string][]string
	heirs  map[string]string
	hosts  map[string]*Host
	nodes  map[string]*Node
}

// Of diagnoses a fleet. Widespread is that of the last diagnosis.
func Of(o *observe.Fleet, widespread time.Duration) *Fleet {
	d := &Fleet{
		Fleet: o, Hosts: make([]Host, len(o.Hosts)), Nodes: make([]*Node, len(o.Nodes)), Widespread: widespread, Newest: o.Record.Newest(),
		Charges: o.Losses.Charges(o.Now, o.Deployed, o.Ready),
		hosts:   make(map[string]*Host, len(o.Hosts)), nodes: make(map[string]*Node, len(o.Nodes)),
	}
	d.heirs, d.givers = map[string]string{}, map[string][]string{}
	for _, t := range o.Record.Progress.Transfers() {
		if d.givers[t.To] = append(d.givers[t.To], t.From); len(t.Ranges) == 0 {
			d.heirs[t.From] = t.To
		}
	}
	d.replacing = !o.Record.PausedAtNewest() && o.Record.Progress.Verdict(d.Newest.Number) == ""
	for i, h := range o.Hosts {
		d.Hosts[i], d.hosts[h.Name] = d.host(h), &d.Hosts[i]
		if h.Drained {
			d.drainsUnheard = d.drainsUnheard || h.Arrived == 0
			continue
		}
		d.InService++
		if h.Silent > 0 {
			d.Absent++
		}
	}
	nodes := make([]Node, len(o.Nodes))
	for i, seen := range o.Nodes {
		n := &nodes[i]
		*n = Node{Node: seen, On: d.Host(seen.Host), Answers: seen.Report != nil && !seen.Garbled && o.Since(seen.SilentSince) < timing.NoAnswer}
		n.CannotSave = o.CannotSave(seen)
		d.Nodes[i], d.nodes[n.Name] = n, n
		if n.Holds() {
			d.Holders = append(d.Holders, n)
		}
		if n.Gone() {
			n.On.Lost += min(len(n.Ranges), 1)
			continue
		}
		n.On.Own++
		if n.Holds() {
			n.On.Holders++
			d.Serving++
		} else if !n.Current() {
			d.Arriving++
		}
	}
	d.group()
	if o.Surveyed {
		d.Widespread = d.widespread()
	}
	d.unstartable = make(map[int]bool, len(d.Charges.Releases))
	for number := range d.Charges.Releases {
		d.unstartable[number] = d.cannotStart(number)
	}
	d.Unsaved = d.Holders.Any((*Node).Storeless)
	d.StoreInDoubt = d.Unsaved && d.mostHostsStoreless()
	d.LeavesLag, d.LeavesFlood = d.leaves(o.Lagged), d.leaves(o.Flooded)
	taskNodes := map[string]bool{}
	for _, h := range d.Holders {
		for _, name := range h.Said().TaskNodes {
			taskNodes[name] = true
		}
	}
	for _, n := range d.Nodes {
		n.namedForTasks = n.Report == nil && !n.Launching && taskNodes[n.Name]
		n.State, n.Symptom = d.state(n)
		leaves := d.evicts(n)
		n.ShutOut, n.Evicted, n.Vacating = d.shutOut(n), leaves && !n.On.Slow.InTurn, leaves && n.On.Slow.InTurn
	}
	return d
}

// Node returns the named node, or nil.
func (d *Fleet) Node(name string) *Node { return d.nodes[name] }

// Host returns the named host. One that is unknown is silent, and has no nodes. A node whose
// host is not known may be on any that this leader has not heard from, so it must leave if one of those is drained.
func (d *Fleet) Host(name string) *Host {
	if h := d.hosts[name]; h != nil {
		return h
	}
	return &Host{State: Silent, Host: observe.Host{Drained: name == "" && d.drainsUnheard}}
}

// widespread returns when most holders were last in trouble. The fault is then more likely the controller's or the store's
// than theirs, unless a single node or host explains it. A host's silence shows later than its nodes', and so takes that back.
func (d *Fleet) widespread() time.Duration {
	// Safeguard: a slow leader does not blame nodes.
	if d.LeaderInDoubt {
		return d.Now
	}
	var troubled []*Node
	for _, n := range d.Holders {
		if !n.Gone() && (!n.Answers || n.CannotSave) {
			troubled = append(troubled, n)
		}
	}
	if 2*len(troubled) <= d.Serving {
		return d.Widespread
	}
	last := troubled[len(troubled)-1]
	severalHosts := slices.ContainsFunc(troubled, func(n *Node) bool { return n.Host == "" || n.Host != last.Host })
	switch silent := last.On.State == Silent; {
	case !silent && d.Serving == 1:
		return d.Widespread
	case silent && !severalHosts && 2*d.Absent < d.InService:
		return 0
	}
	return d.Now
}

// leaves reports whether a rollback has cells to move from a release that has lately had some trouble with saving.
// In a flood each node's lag comes and goes, as it refuses writes and takes them again.
func (d *Fleet) leaves(troubled map[int]time.Duration) bool {
	return d.Newest.RollbackTo != 0 && d.replacing && d.Holders.Any(func(n *Node) bool {
		at := troubled[n.Release]
		return at != 0 && d.Since(at) < timing.Lately && !d.IsNew(n) && !d.Record.Renumbers(n.Release, d.Newest)
	})
}
