package comparison

import (
	"maps"
	"slices"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// What a try has found to be the same is saved once it ends, so that a new leader runs only the rest. A first try saves nothing
// unless it is interrupted, since to repeat that costs less. Once a route has looked different, a new leader runs everything again.

// Tried returns what the record of a rollout that has no result yet is to say, given the routes that have looked different.
func (m Memo) Tried(f *diagnose.Fleet, suspects []string) (all []fleet.Tried) {
	if len(suspects) > 0 || m.hold.began != 0 {
		return nil
	}
	s, shapes, findings := subjectOf(f, m.release), m.past.shapes(), m.past.byRelease()
	for _, old := range slices.Sorted(maps.Keys(findings)) {
		beside := slices.DeleteFunc(slices.Clone(m.past), func(r report) bool { return r.old != old })
		tried := fleet.Tried{With: old, Shapes: shapes[old], Routes: findings[old]}
		if runs := beside.storedRuns(s); len(runs) > 0 {
			tried.Stored = runs
		}
		hasSecret := false
		for route, found := range tried.Routes {
			found.Counts, hasSecret = nil, hasSecret || s.Mask(route) != route
		}
		if len(tried.Routes) > 0 && !hasSecret {
			all = append(all, tried)
		}
	}
	return all
}

// resumed returns what earlier leaders have saved of a release's comparison, as reports of no holder.
func resumed(r fleet.Rollout, release int) (past evidence) {
	// Safeguard: no saved list outlasts a difference.
	if r.Release != release || len(r.Suspects) > 0 {
		return nil
	}
	for _, tried := range r.Tried {
		found := &control.Comparison{Findings: compare.Findings{}, Shapes: tried.Shapes, Stored: tried.Stored}
		found.Findings.Add(tried.Routes)
		past = append(past, report{old: tried.With, found: found})
	}
	return past
}

// ofHolders leaves out what was resumed.
func (e evidence) ofHolders() evidence {
	return slices.DeleteFunc(slices.Clone(e), func(r report) bool { return r.holder == "" })
}
