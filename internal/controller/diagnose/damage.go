package diagnose

// LeavesDamage reports whether a node has damaged data, and a rollback is under way that waits neither for that nor for the node's
// restoring, which may never end. An object may be lost for good, and that must not keep the sound cells on a bad release.
func (d *Fleet) LeavesDamage(n *Node) bool {
	return n.Said().Storage.Damage != "" && d.Newest.SkipsStops() && !d.Reached()
}
