package comparison

import (
	"maps"
	"slices"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/protocol/samples"
)

// Besides its own samples, each holder runs a share of the stored ones. Those need no particular node, so what one holder
// has not run goes to another in the next try. Each group must have a sample that counts, or none that is left to run.

// shareStored gives each group of stored samples to one holder, the oldest sample first. Holders of the release with most cells get them if they can.
func (t *try) shareStored(due []*diagnose.Node, left []samples.Stored) {
	able := slices.DeleteFunc(slices.Clone(due), func(n *diagnose.Node) bool { return n.Said().Protocol < samples.Since })
	if slices.ContainsFunc(able, func(n *diagnose.Node) bool { return n.Release == t.with }) {
		able = slices.DeleteFunc(able, func(n *diagnose.Node) bool { return n.Release != t.with })
	}
	if len(able) == 0 {
		return
	}
	t.stored = left
	groups := map[uint64][]samples.Stored{}
	for _, one := range slices.SortedFunc(slices.Values(left), func(a, b samples.Stored) int { return a.Taken.Compare(b.Taken) }) {
		// A later release may have routes that this one lacks, and they are not untested.
		one.Wrote = one.Wrote && one.Release <= t.with
		groups[one.Group()] = append(groups[one.Group()], one)
	}
	for i, group := range slices.Sorted(maps.Keys(groups)) {
		name := able[(i+t.number-1)%len(able)].Name
		h := t.holders[name]
		h.stored = append(h.stored, groups[group]...)
		t.holders[name] = h
	}
}

// storedRuns says, of each stored sample that has run beside a sound release, whether it has counted.
type storedRuns map[string]bool

func (e evidence) storedRuns(s subject) storedRuns {
	all := storedRuns{}
	for _, r := range e {
		for object, counted := range r.found.Stored {
			if !s.Broken(r.old) {
				all[object] = all[object] || counted
			}
		}
	}
	return all
}

// left returns those of some samples that have not run, and of whose group none has counted.
func (runs storedRuns) left(list []samples.Stored) []samples.Stored {
	done := map[uint64]bool{}
	for _, one := range list {
		done[one.Group()] = done[one.Group()] || runs[one.Object]
	}
	return slices.DeleteFunc(slices.Clone(list), func(one samples.Stored) bool {
		_, ran := runs[one.Object]
		return ran || done[one.Group()]
	})
}

// unrun returns the routes of the stored samples that a try was to run and has not. One that has left the index since is owed no longer.
func (t try) unrun(s subject, e evidence) (routes []string) {
	runs, present := e.storedRuns(s), map[string]bool{}
	for _, one := range s.Sealing.Samples {
		present[one.Object] = !one.Excused
	}
	for _, one := range runs.left(t.stored) {
		if present[one.Object] {
			routes = append(routes, one.Route)
		}
	}
	slices.Sort(routes)
	return slices.Compact(routes)
}

// untested returns the routes that have written, and of whose writes none has counted.
func (e evidence) untested() (routes []string) {
	for _, found := range e.byRelease() {
		for route := range found {
			if found.IsUntested(route) {
				routes = append(routes, route)
			}
		}
	}
	slices.Sort(routes)
	return slices.Compact(routes)
}
