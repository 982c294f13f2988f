package evidence

import "sluice.dev/sluice/internal/protocol/keyspace"

// Returned is the evidence on the cells that a node has been given since it took a rollback's number where it stood.
// They may carry what the release that is being left wrote. The cells that the node kept have never been on that release.
type Returned struct {
	// Release is that number. The counts run from when the node took it.
	Release int      `json:"release"`
	Series  []Series `json:"series,omitempty"`
}

// returned counts for Returned.
type returned struct {
	*Tally
	release int
	kept    rangeSet
}

// Stay counts the cells outside the kept ranges apart from now on, since the node is taking a rollback's number.
// Those that an earlier rollback brought are among the kept ones. A repeated call changes nothing.
func (t *Tally) Stay(release int, kept []keyspace.Range) {
	next := &returned{NewTally(), release, setOf(kept)}
	next.Inherit(t.History(nil, false))
	t.mu.Lock()
	defer t.mu.Unlock()
	last := t.returned.Load()
	if last != nil && last.release >= release {
		return
	}
	if last != nil {
		t.pasts.inherit(last.pasts.export(next.kept.has, false))
	}
	next.version = t.version
	t.returned.Store(next)
}

// tallyOf returns the tally in which a cell's calls count.
func (t *Tally) tallyOf(cell keyspace.Hash) *Tally {
	if r := t.returned.Load(); r != nil && !r.kept.has(cell) {
		return r.Tally
	}
	return t
}

// rangeSet says whether a cell is in any of some ranges.
type rangeSet struct {
	ranges  map[keyspace.Range]bool
	deepest int
}

func setOf(ranges []keyspace.Range) rangeSet {
	s := rangeSet{ranges: map[keyspace.Range]bool{}}
	for _, r := range ranges {
		s.ranges[r], s.deepest = true, max(s.deepest, r.Depth())
	}
	return s
}

func (s rangeSet) has(cell keyspace.Hash) bool {
	_, _, found := keyspace.Lookup(s.ranges, cell, s.deepest)
	return found
}
