package tasks

import (
	"slices"
	"strings"
	"sync"
)

// mostExits bounds the nodes that exits remembers. Forgetting one only makes a check listen for its tasks.
const mostExits = 64

// exits has the last nodes that are known to have ended, or to be fenced.
type exits struct {
	mu    sync.Mutex
	nodes []string
}

// NoteExits spares the kept tasks of nodes the wait for their silence. It reports whether such a wait may have begun.
func (r *Roster) NoteExits(nodes ...string) (awaited bool) {
	r.exits.mu.Lock()
	defer r.exits.mu.Unlock()
	for _, node := range nodes {
		if !slices.Contains(r.exits.nodes, node) {
			r.exits.nodes = append(r.exits.nodes[max(len(r.exits.nodes)+1-mostExits, 0):], node)
			awaited = awaited || r.Witness.WasAsked(node)
		}
	}
	return awaited
}

// HasExited reports whether a task's node is known to have ended.
func (r *Roster) HasExited(task string) bool {
	r.exits.mu.Lock()
	defer r.exits.mu.Unlock()
	return slices.Contains(r.exits.nodes, NodeOf(task))
}

// NodeOf returns the name of the node that runs a task.
func NodeOf(task string) string {
	_, node, _ := strings.Cut(task, nodeMark)
	return node
}
