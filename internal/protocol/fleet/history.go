package fleet

import "slices"

// Forget returns p without the states of releases that never reached every cell, and are too old for the history. It keeps those
// that are in use, and those that decide what a rollback brings back. Only the controller knows which releases may have cells.
func (f Fleet) Forget(p Progress, inUse func(release int) bool) Progress {
	oldest := f.Newest().Number - keptReleases + 1
	if len(p.States) < keptReleases {
		return p
	}
	tried, _ := f.lastRelease(f.pastCanary)
	p.States = slices.DeleteFunc(slices.Clone(p.States), func(s State) bool {
		r, _ := f.Release(s.Release)
		return s.Release < oldest && !s.Reached() && !r.SkipsStops() && r.Number != tried.Number && !inUse(s.Release)
	})
	return p
}

// WithProgress returns the fleet with what its controller has planned. A release whose state is forgotten leaves the history.
func (f Fleet) WithProgress(p Progress) Fleet {
	was := f.Progress
	f.Progress, f.Releases = p, slices.DeleteFunc(slices.Clone(f.Releases), func(r Release) bool {
		_, had := was.find(r.Number)
		_, has := p.find(r.Number)
		return had && !has
	})
	return f.droppedByVerdict(was).resetIfRefused()
}
