package tasks

import (
	"slices"
	"strings"
	"sync"
)

// mostExits bounds the nodes that exits remembers. Forgetting one only makes a check listen for its tasks.
const mostExits = 64

// exits has the last nodes whose processes are known to have ended.
type exits struct {
	mu    sync.Mutex
	nodes []string
}

// NoteExit spares a node's kept tasks the wait for their silence.
func (r *Roster) NoteExit(node string) {
	r.exits.mu.Lock()
	defer r.exits.mu.Unlock()
	if !slices.Contains(r.exits.nodes, node) {
		r.exits.nodes = append(r.exits.nodes[max(len(r.exits.nodes)+1-mostExits, 0):], node)
	}
}

// HasExited reports whether a task's node is known to have ended.
func (r *Roster) HasExited(task string) bool {
	_, node, _ := strings.Cut(task, nodeMark)
	r.exits.mu.Lock()
	defer r.exits.mu.Unlock()
	return slices.Contains(r.exits.nodes, node)
}
