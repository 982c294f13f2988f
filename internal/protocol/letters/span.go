package letters

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// trackedOrigins is the least origin of a run. Earlier versions chose lower ones, and accept any below twice this.
const trackedOrigins = 1 << 61

// NewOrigin returns an origin for a new run.
func NewOrigin() int64 { return trackedOrigins + rand.Int64N(trackedOrigins) }

// IsTracked reports whether an origin is that of a run. The numbers of any other rise, but with gaps.
func IsTracked(origin int64) bool { return origin >= trackedOrigins }

// Span is the letters of one origin from number First to number Last.
type Span struct {
	Origin int64 `json:"origin,string"`
	First  int64 `json:"first"`
	Last   int64 `json:"last"`
}

// Spans is a set of letters. No two of its spans share a letter.
type Spans []Span

// Has reports whether a letter is in the set.
func (set Spans) Has(origin, number int64) bool {
	return slices.ContainsFunc(set, func(s Span) bool { return s.Origin == origin && s.First <= number && number <= s.Last })
}

// Minus returns the letters that are not in other.
func (set Spans) Minus(other Spans) Spans {
	for _, cut := range other {
		var rest Spans
		for _, s := range set {
			if s.Origin != cut.Origin {
				rest = append(rest, s)
				continue
			}
			rest = rest.with(Span{s.Origin, s.First, min(s.Last, cut.First-1)})
			rest = rest.with(Span{s.Origin, max(s.First, cut.Last+1), s.Last})
		}
		set = rest
	}
	return set
}

// Intersect returns the letters that are also in other.
func (set Spans) Intersect(other Spans) Spans { return set.Minus(set.Minus(other)) }

// Union returns the letters of both sets, in order of their numbers.
func (set Spans) Union(other Spans) Spans {
	all := slices.Concat(set, other.Minus(set))
	slices.SortFunc(all, func(a, b Span) int { return cmp.Or(cmp.Compare(a.Origin, b.Origin), cmp.Compare(a.First, b.First)) })
	var joined Spans
	for _, s := range all {
		if n := len(joined) - 1; n >= 0 && joined[n].Origin == s.Origin && joined[n].Last+1 == s.First {
			joined[n].Last = s.Last
		} else {
			joined = append(joined, s)
		}
	}
	slices.SortStableFunc(joined, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	return joined
}

// with appends a span, unless it is empty.
func (set Spans) with(s Span) Spans {
	if s.First > s.Last {
		return set
	}
	return append(set, s)
}

// after returns the letters whose numbers are above number.
func (set Spans) after(number int64) (later Spans) {
	for _, s := range set {
		later = later.with(Span{s.Origin, max(s.First, number+1), s.Last})
	}
	return later
}

// highest returns the highest number in the set. An empty set ends before the first letter, at zero.
func (set Spans) highest() (number int64) {
	for _, s := range set {
		number = max(number, s.Last)
	}
	return number
}

// Lowest returns the lowest number in the set, if there is one.
func (set Spans) Lowest() (number int64, ok bool) {
	if len(set) == 0 {
		return 0, false
	}
	return slices.MinFunc(set, func(a, b Span) int { return cmp.Compare(a.First, b.First) }).First, true
}

func (set Spans) filter(keep func(Span) bool) (kept Spans) {
	for _, s := range set {
		if keep(s) {
			kept = append(kept, s)
		}
	}
	return kept
}

// Tracked returns the letters that belong to runs.
func (set Spans) Tracked() Spans { return set.filter(func(s Span) bool { return IsTracked(s.Origin) }) }

func (set Spans) untracked() Spans { return set.Minus(set.Tracked()) }

func (set Spans) hasOrigin(origin int64) bool {
	return slices.ContainsFunc(set, func(s Span) bool { return s.Origin == origin })
}
