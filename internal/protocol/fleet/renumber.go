package fleet

// Renumbers reports whether a node of one release may take the number of a later one where it stands. The later
// must run the very same, and must skip the stops: otherwise the node's cells would count as exposed to it.
func (f Fleet) Renumbers(from int, to Release) bool {
	// Safeguard: renumbering only to a release that has passed.
	if from >= to.Number || !to.SkipsStops() {
		return false
	}
	was, known := f.Release(from)
	// Safeguard: renumbering only for the same program.
	// Safeguard: renumbering only for the same settings.
	return known && was.Digest == to.Digest && was.Config.same(to.Config)
}

// MayHaveTaken reports whether a node that is known under one number can since have been given another.
// The first may have left the history. What it ran has not, since the one that it took runs the same.
func (f Fleet) MayHaveTaken(from, to int) bool {
	taken, _ := f.Release(to)
	_, known := f.Release(from)
	return f.Renumbers(from, taken) || !known && from < to && taken.SkipsStops()
}
