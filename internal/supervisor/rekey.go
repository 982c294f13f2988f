package supervisor

import (
	"context"
	"log/slog"
	"sync"

	"sluice.dev/sluice/internal/protocol/cluster"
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

// keyring names this host's present keys. Any that it gives out afterwards are no older.
func (s *Supervisor) keyring() (ring cluster.Keyring) {
	if s.config.Cluster != nil {
		ring = s.config.Cluster.Keyring()
	}
	return ring
}

// PassKeysOn gives the running nodes this host's present keys. Any node that it misses is started with them.
// A preview's node is never a laggard, since nothing that it does may hold up a rotation.
func (s *Supervisor) PassKeysOn(ctx context.Context) []rekey.Laggard {
	s.starting.Lock()
	running := s.running()
	s.starting.Unlock()
	var trusted []rekey.Node
	var previews sync.WaitGroup
	defer previews.Wait()
	s.mu.Lock()
	for _, n := range running {
		if holder := n.keyHolder(); holder.Confined {
			previews.Go(func() { s.rekeyOrEnd(n, holder) })
		} else {
			trusted = append(trusted, holder)
		}
	}
	s.mu.Unlock()
	return rekey.PassOn(ctx, *s.config.Cluster, trusted)
}

// rekeyOrEnd kills a node that may lack the present keys and does not take them. A caller that leaves does not shorten its time for that.
func (s *Supervisor) rekeyOrEnd(n *node, holder rekey.Node) {
	n.rekeying.Lock() // Of two offers at once, the node would refuse one.
	defer n.rekeying.Unlock()
	ring := s.keyring()
	if n.keyring == ring || len(rekey.PassOn(s.ctx, *s.config.Cluster, []rekey.Node{holder})) == 0 {
		n.keyring = ring
	} else if s.ctx.Err() == nil {
		slog.Warn("ending a preview's node that does not take the cluster's keys", "node", holder.Name)
		n.kill()
	}
}
