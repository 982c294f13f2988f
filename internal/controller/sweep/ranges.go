package sweep

import "sluice.dev/sluice/internal/protocol/keyspace"

// Wanted picks the ranges that some work concerns. It is true for a range if it is true for a part of it.
type Wanted func(keyspace.Range) bool

// Everywhere wants every range.
func Everywhere(keyspace.Range) bool { return true }

// Around wants the ranges of some items, which are in order of their hashes.
func Around[T any](items []T, hash func(T) keyspace.Hash) Wanted {
	return func(span keyspace.Range) bool { return len(keyspace.Within(items, span, hash)) > 0 }
}

// Set is a set of ranges, any of which may be a part of another.
type Set struct {
	members map[keyspace.Range]bool
	// above has the ranges of which a member is a part.
	above map[keyspace.Range]bool
}

// NewSet returns an empty one.
func NewSet() Set { return Set{map[keyspace.Range]bool{}, map[keyspace.Range]bool{}} }

// Add makes ranges members.
func (s Set) Add(ranges ...keyspace.Range) {
	for _, span := range ranges {
		s.members[span] = true
		for parent := span.Parent(); parent != 0 && !s.above[parent]; parent = parent.Parent() {
			s.above[parent] = true
		}
	}
}

// Covers reports whether a range is a member, or a part of one.
func (s Set) Covers(span keyspace.Range) bool { return covers(s.members, span) }

// HasAll reports whether the members together cover all that is wanted.
func (s Set) HasAll(wanted Wanted) bool {
	_, found := s.firstGap(keyspace.Root, wanted)
	return !found
}

// firstGap returns the first wanted part of a range that the set lacks.
func (s Set) firstGap(in keyspace.Range, wanted Wanted) (gap keyspace.Range, found bool) {
	if s.members[in] || !wanted(in) {
		return 0, false
	}
	if !s.above[in] {
		return in, true
	}
	for _, half := range in.Halves() {
		if gap, found := s.firstGap(half, wanted); found {
			return gap, true
		}
	}
	return 0, false
}

func covers[V any](set map[keyspace.Range]V, span keyspace.Range) bool {
	_, _, found := keyspace.Lookup(set, span.First(), span.Depth())
	return found
}
