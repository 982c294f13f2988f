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

// testimony is when a node was last asked about, and when it was last said to be alive.
type testimony struct{ asked, alive time.Time }

// Vouches reports whether a node has lately been said to be alive, and has the controller asked about it for a while.
func (w *Witness) Vouches(node string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.nodes == nil {
		w.nodes = map[string]testimony{}
	}
	alive := w.nodes[node].alive
	w.nodes[node] = testimony{time.Now(), alive}
	return time.Since(alive) < CheckInterval
}

// Exchange takes in which nodes are alive, and returns those to be asked about next.
func (w *Witness) Exchange(alive []string) (wanted []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.nodes, func(_ string, t testimony) bool { return time.Since(t.asked) > retention })
	for _, node := range alive {
		if t, asked := w.nodes[node]; asked {
			w.nodes[node] = testimony{t.asked, time.Now()}
		}
	}
	return slices.Sorted(maps.Keys(w.nodes))
}
