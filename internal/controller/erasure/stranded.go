package erasure

import (
	"fmt"
	"maps"
	"slices"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

// A node that cannot be recovered never flushes, and is not removed until an operator mends its log. Instead its log is read, in
// each round of flushes, and its host deletes its files with the next scrub. Only the purges whose cells are in that log wait for it.

// stranded reports whether a node's log stays in the store, and nothing more can be added to it.
func (p *planner) stranded(n Node) bool {
	reachable := slices.ContainsFunc(p.Hosts, func(h Host) bool { return h.Name == n.Host && !h.Silent })
	// A preview may store anything, at any length.
	return n.State == Gone && n.Damage != "" && (n.Exited || !reachable) && !p.Preview
}

// readLogs orders that for the nodes that owe a flush. While a purge waits for a lane it does so for all, since
// a lane whose relay has died since the last reading stays as long as the log does.
func (p *planner) readLogs(owing []Node) {
	// Safeguard: reading a damaged log again while a lane is awaited.
	if slices.ContainsFunc(p.erased, func(one *progress) bool { return len(p.awaitedLanes(one)) > 0 }) {
		owing = p.Nodes
	}
	for _, n := range owing {
		if p.stranded(n) {
			p.order(ReadLog, n.Name, nil)
		}
	}
}

// damagedOn returns a host's nodes that cannot be recovered. One whose log has been read stays among them, even if its damage is no longer known.
func (p *planner) damagedOn(host string) (names []string) {
	for _, n := range p.Nodes {
		_, read := p.logs[n.Name]
		// Safeguard: deleting the files of every node whose log was read.
		if n.Host == host && (read || n.State == Gone && n.Damage != "" && !p.Preview) {
			names = append(names, n.Name)
		}
	}
	return names
}

// noteHost has the hosts scrub again when a node whose log has been read turns up on one. Earlier scrubs have left its files.
func (j *Job) noteHost(n Node) {
	if _, read := j.logs[n.Name]; !read || j.logHosts[n.Name] == n.Host {
		return
	}
	j.logHosts[n.Name] = n.Host
	for _, p := range j.purges {
		// Safeguard: another scrub once a damaged node's host is known.
		if p.erased != 0 {
			p.flushed = j.now
		}
	}
}

// keeperOf returns a node whose log was found to have a purge's cell, if there is one.
func (p *planner) keeperOf(one *progress) (Node, bool) {
	if len(p.logs) == 0 {
		return Node{}, false
	}
	hash := keyspace.HashOf(one.Cell)
	// Safeguard: a purge waits for a damaged log that has its cell.
	i := slices.IndexFunc(p.Nodes, func(n Node) bool { return p.logs[n.Name].Cells[hash] })
	if i < 0 {
		return Node{}, false
	}
	return p.Nodes[i], true
}

// awaitedLanes leaves out those that were read with a node's log.
func (p *planner) awaitedLanes(one *progress) (ids []string) {
	ids = slices.Collect(maps.Keys(one.lanes))
	for _, log := range p.logs {
		ids = slices.DeleteFunc(ids, func(id string) bool { return slices.Contains(log.Lanes, id) })
	}
	return ids
}

// strandedAuthors returns the nodes whose tail objects were read with a log that has borrowed them, and stay as long as it does.
func (p *planner) strandedAuthors() (names []string) {
	for _, log := range p.logs {
		names = append(names, log.Authors...)
	}
	return names
}

// noteRemoved takes a removed node whose log had a purge's cell for one that has only now flushed.
func (j *Job) noteRemoved(node string) {
	for _, p := range j.purges {
		if p.erased != 0 && j.logs[node].Cells[keyspace.HashOf(p.Cell)] {
			p.quiet, p.flushed = j.now, j.now
		}
	}
	delete(j.logs, node)
	delete(j.logHosts, node)
}

// forGone says what a purge waits for at a node that will not flush.
func (p *planner) forGone(n Node) string {
	switch {
	case p.stranded(n):
		return p.trying(fmt.Sprintf("reading the log of node %s, which cannot be recovered", n.Name), ReadLog, n.Name)
	case n.Damage != "" && !p.Preview:
		return fmt.Sprintf("waiting for node %s, which cannot be recovered, to exit", n.Name)
	}
	return forLost(n)
}
