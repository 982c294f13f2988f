package compare

import (
	"maps"
	"slices"
)

// Noise is of two kinds. A value that is drawn for each run cannot make one sample differ again and again, so Streaks rules it out.
// One that each process fixes, such as a hash with a random seed, can. So a holder vets what looks certain in fresh processes.

// lostRepeats is Repeats for a single value among others that vary. It is more, since each of them has its own chance.
const lostRepeats = 16

// Streaks has what one sample's runs have shown without a break.
type Streaks struct {
	runs int
	// differed counts the runs in a row in which a spot has.
	differed map[Spot]int
	// lost has the values that each run so far has lost.
	lost map[Spot][]uint32
}

// Mark takes the sample's next runs, and returns them with what they have proven.
func (s *Streaks) Mark(seen Observation) Observation {
	if s.runs++; s.runs == 1 {
		s.lost = maps.Clone(seen.lost)
	}
	for at, values := range s.lost {
		if s.lost[at] = common(values, seen.lost[at]); len(s.lost[at]) == 0 {
			delete(s.lost, at)
		}
	}
	before := s.differed
	seen.Counts, s.differed = slices.Clone(seen.Counts), map[Spot]int{}
	for i, c := range seen.Counts {
		if c.Differed > 0 {
			s.differed[c.Spot] = before[c.Spot] + 1
		}
		if s.differed[c.Spot] == Repeats || s.runs == lostRepeats && s.lost[c.Spot] != nil {
			seen.Counts[i] = Count{Spot: c.Spot, Old: c.Old, New: c.New, Differed: 1, Proven: 1}
		}
	}
	return seen
}

// MayProve reports whether more runs could prove a value lost, at a spot of which a route's findings have no proof.
func (s *Streaks) MayProve(f Findings, route string) bool {
	for at := range s.lost {
		if c := f.count(route, at); s.runs < lostRepeats && c.Proven == 0 && !c.Certain() {
			return true
		}
	}
	return false
}

// common takes sorted lists.
func common(a, b []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(a), func(value uint32) bool {
		_, found := slices.BinarySearch(b, value)
		return !found
	})
}

// ToVet returns those of some spots that look certain or have a seed, and at which no difference stands yet.
func (f Findings) ToVet(route string, spots []Spot) []Spot {
	return slices.DeleteFunc(slices.Clone(spots), func(at Spot) bool {
		c := f.count(route, at)
		return c.Stands > 0 || c.Seeded == 0 && !c.Certain()
	})
}

// HasSeed reports whether a value that each process fixes has explained a difference at a spot.
func (f Findings) HasSeed(route string, at Spot) bool { return f.count(route, at).Seeded > 0 }

// MayHaveSeed reports whether one could. A process that fails, calls out or works more does so for a reason.
func (at Spot) MayHaveSeed() bool {
	return slices.Contains([]Kind{Missing, Type, Value, Length, Order}, at.Kind)
}

// NoteVetted counts a sample that has differed at some spots. A seed explains the seeded ones, and the others stand.
func (f Findings) NoteVetted(route string, spots, seeded []Spot) {
	for _, at := range spots {
		if slices.Contains(seeded, at) {
			f.route(route).add(Count{Spot: at, Seeded: 1})
		} else {
			f.route(route).add(Count{Spot: at, Stands: 1})
		}
	}
}

func (f Findings) count(route string, at Spot) Count {
	counts := f.of(route).Counts
	if i := slices.IndexFunc(counts, func(c Count) bool { return c.Spot == at }); i >= 0 {
		return counts[i]
	}
	return Count{}
}
