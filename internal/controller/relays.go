package controller

import (
	"context"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/lane"
)

// relaysFor chooses a node's relays. A preview's bytes are hostile, and share a PUT with no others. The caller has the lock.
func (r *runner) relaysFor(n *observe.Node) []string {
	if r.policy.Confined {
		return nil
	}
	size := r.known.Record.Progress.Size
	group := lane.Group(n.Name, size)
	if r.relays[group] == nil {
		r.relays[group] = lane.Choose(r.id, n.Name, size, r.term.hosts.relays())
	}
	return r.relays[group]
}

// relaysInUse returns the addresses of those that are some node's first choice.
func (t *term) relaysInUse() map[string]bool {
	used := map[string]bool{}
	for _, r := range t.runners() {
		r.mu.Lock()
		for _, n := range r.known.Nodes {
			if chosen := r.relaysFor(n); len(chosen) > 0 && !n.Gone() {
				used[chosen[0]] = true
			}
		}
		r.mu.Unlock()
	}
	return used
}

func (r *runner) withoutRelay() (nodes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range r.known.Nodes {
		if n.Serving() && n.Said().Storage.WithoutRelay {
			nodes++
		}
	}
	return nodes
}

// relays describes every host as a relay. One that has yet to be asked counts as fit, so a new leader moves no node to another lane.
func (h *hostTable) relays() []lane.Host {
	h.mu.Lock()
	defer h.mu.Unlock()
	hosts, now := make([]lane.Host, len(h.sorted)), h.term.now()
	for i, m := range h.sorted {
		hosts[i] = lane.Host{Name: m.Name, Addr: m.Addr, Zone: m.Zone, Unfit: m.tried.Load() && !m.reachable(now) || h.drained(m) || h.judge.Of(m.Name).Named()}
	}
	return hosts
}

// silentRelays returns the addresses of the hosts that have stopped answering.
func (h *hostTable) silentRelays() (addrs []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, m := range h.sorted {
		if m.tried.Load() && !m.reachable(h.term.now()) {
			addrs = append(addrs, m.Addr)
		}
	}
	return addrs
}

// logHead is how far a node's log has come. A preview could name any lanes in its record, and has none.
func (r *runner) logHead(ctx context.Context, node string, from uint64) (uint64, error) {
	if r.policy.Confined {
		return nodelog.Head(ctx, r.data, node, from)
	}
	// Safeguard: watching logs in lanes.
	return r.logs.Head(ctx, node, from)
}
