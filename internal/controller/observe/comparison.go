package observe

import (
	"maps"
	"slices"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
)

// These bound what a preview may say of a comparison.
const mostPreviewRoutes, mostPreviewCounts, mostPreviewSkips, mostPreviewText = 256, 2048, 32, 1024

// boundComparison returns a preview's report on a comparison, cut to a size that costs the controller little.
// If anything is cut, the findings are unfinished at compare.OtherRoutes.
func boundComparison(said control.Comparison) *control.Comparison {
	var b bounds
	kept := &control.Comparison{
		Set: said.Set, Comparing: said.Comparing, Began: said.Began, Broken: said.Broken, Findings: compare.Findings{},
		Owed: b.routes(said.Owed), OwedServed: b.routes(said.OwedServed), Hurried: b.routes(said.Hurried),
		Shapes: within(&b, said.Shapes, mostPreviewCounts), Missed: map[uint32]string{},
	}
	for _, shape := range within(&b, slices.Sorted(maps.Keys(said.Missed)), mostPreviewRoutes) {
		if b.fits(said.Missed[shape]) {
			kept.Missed[shape] = said.Missed[shape]
		}
	}
	room := mostPreviewCounts
	for _, name := range b.routes(slices.Sorted(maps.Keys(said.Findings))) {
		if said.Findings[name] == nil {
			continue
		}
		route := *said.Findings[name]
		route.Counts = slices.DeleteFunc(within(&b, route.Counts, room), func(c compare.Count) bool { return !b.fits(c.Path, string(c.Kind), c.Old, c.New) })
		room -= len(route.Counts)
		maps.DeleteFunc(route.Skipped, func(why compare.Skip, _ int) bool { return !b.fits(string(why)) })
		if len(route.Skipped) > mostPreviewSkips {
			route.Skipped, b.cut = nil, true
		}
		kept.Findings[name] = &route
	}
	if b.cut {
		kept.Findings.Add(compare.Findings{compare.OtherRoutes: {Crowded: true}})
	}
	return kept
}

// bounds notes whether anything has been cut.
type bounds struct{ cut bool }

// within returns a copy, so that nothing keeps the rest in memory.
func within[T any](b *bounds, list []T, length int) []T {
	b.cut = b.cut || len(list) > length
	return slices.Clone(atMost(list, length))
}

func (b *bounds) fits(texts ...string) bool {
	long := slices.ContainsFunc(texts, func(text string) bool { return len(text) > mostPreviewText })
	b.cut = b.cut || long
	return !long
}

func (b *bounds) routes(names []string) []string {
	return slices.DeleteFunc(within(b, names, mostPreviewRoutes), func(name string) bool { return !b.fits(name) })
}
