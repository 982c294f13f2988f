package diagnose

import "sluice.dev/sluice/internal/controller/timing"

// Staying reports whether a node is to keep its cells where it is. The load is balanced only among such nodes,
// so that balancing never works against a drain or the emptying of a slow host.
func (d *Fleet) Staying(n *Node) bool {
	// Safeguard: no balancing on a host that is being emptied.
	return n.Serving() && n.On.Sound() && !d.Unreached(n) && !d.Leaving(n) && !d.Expiring(n) && !n.Apart
}

// CatchingUp reports whether a node has just taken over from a lost one.
func (d *Fleet) CatchingUp() bool {
	// Safeguard: no relief just after a failover.
	return d.Holders.Any(func(n *Node) bool { return n.Strain.TookOver != 0 && d.Since(n.Strain.TookOver) < timing.CatchUp })
}
