package supervisor

import (
	"context"
	"maps"
	"path/filepath"
	"slices"

	"sluice.dev/sluice/internal/supervisor/collect"
)

// observe has each of the host's observers follow a node that has been listed, whether it runs or has exited.
func (s *Supervisor) observe(n *node) {
	described := s.describe(n)
	for _, observer := range s.config.Observers {
		go observer(s.ctx, described) // Close does not wait for it, since its collector may not be reading.
	}
}

// Observer follows one node, until that has exited or ctx ends.
type Observer func(ctx context.Context, n collect.Node)

func (s *Supervisor) describe(n *node) collect.Node {
	s.mu.Lock()
	defer s.mu.Unlock()
	return collect.Node{
		Name: n.Node.Name, Addr: n.Node.Addr, Fleet: n.Fleet, FleetID: n.FleetID, Confined: n.Confine != nil,
		Release: n.Node.Release, Secrets: n.secrets, Adopted: n.born.IsZero(),
		Log: n.home.log(), Bookmark: filepath.Join(string(n.home), "forwarded"), Exited: n.exited,
	}
}

// listed returns the nodes that have not been removed.
func (s *Supervisor) listed() []*node {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.nodes))
}

// Running lists the nodes that have not exited.
func (s *Supervisor) Running() (nodes []collect.Node) {
	for _, n := range s.running() {
		nodes = append(nodes, s.describe(n))
	}
	return nodes
}
