package heartbeat

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// Witness has the controller's word on the nodes whose tasks this node waits for. Silence alone cannot tell a node that is dead
// from one that is cut off from this one. The zero Witness is ready for concurrent use.
type Witness struct {
	mu    sync.Mutex
	nodes map[string]testimony
}

// testimony is when a node was last asked about, when it was last said to be alive, and when it was last taken for dead.
type testimony struct{ asked, alive, dead time.Time }

// Vouches reports whether a node has lately been said to be alive, and has the controller asked about it for a while.
func (w *Witness) Vouches(node string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.nodes == nil {
		w.nodes = map[string]testimony{}
	}
	t := w.nodes[node]
	t.asked = time.Now()
	w.nodes[node] = t
	return time.Since(t.alive) < CheckInterval
}

// WasAsked reports whether Vouches has lately been called for a node.
func (w *Witness) WasAsked(node string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	_, asked := w.nodes[node]
	return asked
}

// TakeForDead notes that a task was given up because nothing showed its node to be alive.
func (w *Witness) TakeForDead(node string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if t, asked := w.nodes[node]; asked {
		t.dead = time.Now()
		w.nodes[node] = t
	}
}

// Dead returns the nodes that have just been taken for dead.
func (w *Witness) Dead() (nodes []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for node, t := range w.nodes {
		if time.Since(t.dead) < timeout {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// Exchange takes in which nodes are alive, and returns those to be asked about next.
func (w *Witness) Exchange(alive []string) (wanted []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.nodes, func(_ string, t testimony) bool { return time.Since(t.asked) > retention })
	for _, node := range alive {
		if t, asked := w.nodes[node]; asked {
			w.nodes[node] = testimony{asked: t.asked, alive: time.Now()}
		}
	}
	return slices.Sorted(maps.Keys(w.nodes))
}
