package samplebook

import (
	"cmp"
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/samples"
)

const (
	// A shape keeps perShape samples, and a route shapesPerKind shapes for each way in which it ends.
	perShape, shapesPerKind = 3, 16
	// Samples that have differed are kept besides: differedPerRoute of a route, and mostDiffered in all.
	differedPerRoute, mostDiffered = 2, 16
	// A fleet keeps up to mostSamples, whose cells add up to mostBytes.
	mostSamples, mostBytes = 1024, 256 << 20
	// longestRefresh is how often a shape's oldest sample is replaced, unless samples last less than four times as long.
	longestRefresh = 6 * time.Hour
)

func refreshOf(keep time.Duration) time.Duration { return min(keep/4, longestRefresh) }

// kind is a route, and how it ended.
type kind struct {
	route  string
	ending compare.Ending
}

func kindOf(s samples.Stored) kind { return kind{s.Route, s.Ending} }

// adds reports whether a sample is worth storing beside the others of its kind. If the index is full, a kind gets only its first and its replacements.
func adds(s samples.Stored, others []samples.Stored, refresh time.Duration, full bool) bool {
	others = slices.DeleteFunc(slices.Clone(others), func(o samples.Stored) bool { return o.DifferedFrom != 0 })
	alike := slices.DeleteFunc(slices.Clone(others), func(o samples.Stored) bool { return o.Shape != s.Shape })
	// An excused sample makes room for any call since.
	replaces := func(had []samples.Stored) bool {
		return !slices.ContainsFunc(had, func(o samples.Stored) bool {
			return s.Taken.Sub(o.Taken) < refresh && (!o.Excused || s.Release <= o.Release)
		})
	}
	switch shapes := shapesOf(others); {
	case s.DifferedFrom != 0:
		return true
	case full, s.Bytes > samples.SmallBytes, len(alike) == 0 && len(shapes) >= shapesPerKind:
		return replaces(others)
	case len(alike) < perShape && !slices.ContainsFunc(alike, func(o samples.Stored) bool { return o.Cells[0] == s.Cells[0] }):
		return true
	}
	return replaces(alike)
}

func shapesOf(list []samples.Stored) (shapes []uint32) {
	for _, s := range list {
		if !slices.Contains(shapes, s.Shape) {
			shapes = append(shapes, s.Shape)
		}
	}
	return shapes
}

// ranked is a sample with the number of newer ones of its shape, and of shapes of its kind that have newer ones. Both are -1 if it has differed.
type ranked struct {
	samples.Stored
	inShape, inKind int
}

// trim returns the samples that are to be kept, the most needed first. Each kind's newest goes before any kind's second shape,
// and each shape's newest before any shape's second. Among equals the older stays, so that a full index does not churn.
func trim(all []samples.Stored) (kept []samples.Stored) {
	list := rank(all)
	slices.SortStableFunc(list, func(a, b ranked) int {
		return cmp.Or(cmp.Compare(a.inShape, b.inShape), cmp.Compare(a.weight(), b.weight()), a.Taken.Compare(b.Taken))
	})
	var bytes int64
	differed := map[string]int{}
	for _, s := range list {
		switch {
		case s.inShape >= perShape, s.inKind >= shapesPerKind, s.Bytes > samples.SmallBytes && s.inShape+s.inKind > 0:
		case len(kept) == mostSamples, bytes+s.Bytes > mostBytes:
		case s.DifferedFrom != 0 && (differed[s.Route] == differedPerRoute || len(kept) == mostDiffered):
		default:
			if kept, bytes = append(kept, s.Stored), bytes+s.Bytes; s.DifferedFrom != 0 {
				differed[s.Route]++
			}
		}
	}
	return kept
}

// weight puts a refusal after the events that were served, since anybody can cause one.
func (s ranked) weight() int {
	if s.Ending.Refuses() && s.DifferedFrom == 0 {
		return s.inKind + 1
	}
	return s.inKind
}

func rank(all []samples.Stored) (list []ranked) {
	inShape, shapes := map[uint32]int{}, map[kind][]uint32{}
	newestFirst := func(a, b samples.Stored) int { return b.Taken.Compare(a.Taken) }
	for _, s := range slices.SortedStableFunc(slices.Values(all), newestFirst) {
		if s.DifferedFrom != 0 {
			list = append(list, ranked{s, -1, -1})
			continue
		}
		k := kindOf(s)
		if !slices.Contains(shapes[k], s.Shape) {
			shapes[k] = append(shapes[k], s.Shape)
		}
		list = append(list, ranked{s, inShape[s.Shape], slices.Index(shapes[k], s.Shape)})
		inShape[s.Shape]++
	}
	return list
}

// plenty returns the shapes that have all their samples, and a recent one.
func plenty(all []samples.Stored, since time.Time) (shapes []uint32) {
	count, recent := map[uint32]int{}, map[uint32]bool{}
	for _, s := range all {
		if s.DifferedFrom == 0 && !s.Excused {
			count[s.Shape]++
			recent[s.Shape] = recent[s.Shape] || s.Taken.After(since)
		}
	}
	for shape := range count {
		if count[shape] >= perShape && recent[shape] {
			shapes = append(shapes, shape)
		}
	}
	slices.Sort(shapes)
	return shapes
}
