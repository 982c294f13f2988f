package comparison

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// maxDifferences bounds the record.
const maxDifferences = 300

// sumUp adds what has been found to a comparison that says what has not.
func (m Memo) sumUp(s subject, result fleet.Comparison) *fleet.Comparison {
	found := s.movedRoutes()
	if m.try.newKeepsExiting() {
		found = append(found, compare.Difference{Route: processRoute, Spot: compare.Spot{Path: string(compare.Exits), Kind: compare.Exits}, Samples: exitsToDiffer, Compared: exitsToDiffer})
	}
	// What is noise beside one old release may be a difference from another.
	all, each := compare.Findings{}, m.past.byRelease()
	for _, old := range slices.Sorted(maps.Keys(each)) {
		differences := each[old].Differences()
		if len(differences) > 0 && (result.With == 0 || old == m.try.with) {
			result.With = old
		}
		found = append(found, differences...)
		all.Add(each[old])
	}
	result.With, result.Gaps = cmp.Or(result.With, m.try.with), all.Gaps()
	for _, route := range all {
		result.Samples += route.Compared
	}
	for i := range result.Gaps {
		result.Gaps[i].Route = s.Mask(result.Gaps[i].Route)
	}
	result.OldExits = result.Unfinished != "" && slices.ContainsFunc(m.try.sets, func(s set) bool { return s.over && s.exits > s.newExits })
	result.Served = slices.Compact(slices.Sorted(slices.Values(append(m.past.differingWhenServed(s), result.Served...))))
	result.Differences = masked(s, append(found, result.Differences...))
	return cutToSize(result.AcceptingOnly(s.Record.Accepts(s.release)))
}

// cutToSize leaves out the last differences. Those that wait come first.
func cutToSize(result fleet.Comparison) *fleet.Comparison {
	shown := min(len(result.Differences), maxDifferences)
	result.Differences, result.More = result.Differences[:shown], len(result.Differences)-shown
	return &result
}

// withBadReleases adds the samples of holders that have had no part to those that were left out for some reason, which may be empty.
func (s subject) withBadReleases(why string) string {
	var all []string
	for _, n := range s.Holders {
		if n.Release != s.release.Number && s.Broken(n.Release) {
			all = append(all, fmt.Sprintf("those on the nodes of release %d, which is judged bad or cannot serve", n.Release))
		}
	}
	slices.Sort(all)
	if all = slices.Compact(all); why != "" {
		all = slices.Insert(all, 0, why)
	}
	return strings.Join(all, "; ")
}

// masked returns differences without secrets, and each only once.
func masked(s subject, all []compare.Difference) (shown []compare.Difference) {
	had := map[compare.Difference]bool{}
	for _, d := range all {
		d.Route, d.Path = s.Mask(d.Route), s.Mask(d.Path)
		if key := (compare.Difference{Route: d.Route, Spot: d.Spot}); !had[key] {
			shown, had[key] = append(shown, d), true
		}
	}
	return shown
}
