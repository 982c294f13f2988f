package diagnose

// IsStrict reports whether a release has strictReads.
func (d *Fleet) IsStrict(number int) bool {
	release, _ := d.Release(number)
	return release.Config.StrictReads
}

// ReadsLaxly reports whether a node of such a release has said that it reads on its lease.
func (d *Fleet) ReadsLaxly(n *Node) bool {
	return n.Report != nil && !n.Gone() && !n.Report.Storage.StrictReads && d.IsStrict(n.Release)
}
