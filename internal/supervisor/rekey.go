package supervisor

import (
	"context"

	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/rekey"
)

// withOwnKeys gives a process this host's keys in place of its order's, which may have been on its way for several steps of a change of the secret.
// The caller holds s.starting.
func (s *Supervisor) withOwnKeys(c launch.Config, n rekey.Node) launch.Config {
	if s.config.Cluster == nil {
		return c
	}
	return c.With(n.Keys(*s.config.Cluster))
}

func (n *node) keyHolder() rekey.Node {
	return rekey.Node{Name: n.Node.Name, Addr: n.Node.Addr, FleetID: n.FleetID, Grant: n.Grant, Confined: n.Confine != nil}
}

// PassKeysOn gives the running nodes this host's present keys. Any node that it misses is started with them.
func (s *Supervisor) PassKeysOn(ctx context.Context) []rekey.Laggard {
	s.starting.Lock()
	running := s.running()
	s.starting.Unlock()
	var nodes []rekey.Node
	s.mu.Lock()
	for _, n := range running {
		nodes = append(nodes, n.keyHolder())
	}
	s.mu.Unlock()
	return rekey.PassOn(ctx, *s.config.Cluster, nodes)
}
