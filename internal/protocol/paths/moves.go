package paths

import (
	"fmt"
	"slices"
)

// Move is a route of an old table, some of whose paths a new table serves otherwise.
type Move struct {
	// Route is its path. From and To are for people.
	Route, From, To string
	otherCell       bool
}

// HasOtherCell is false if the paths keep their cells, or get none.
func (m Move) HasOtherCell() bool { return m.otherCell }

// Equal reports whether two tables have the same routes in the same order.
func (t Table) Equal(other Table) bool { return slices.Equal(t, other) }

// MovesTo returns the routes whose paths next sends to another cell or to none, or shows to the app in another form. It needs no real path:
// routes tell paths apart only by their lengths and their fixed segments, so one made-up path stands for all that two routes share.
func (t Table) MovesTo(next Table) (moves []Move) {
	if t.Equal(next) || len(t) > 0 && t.Equal(next[:min(len(t), len(next))]) {
		return nil
	}
	for _, path := range t.examples(next) {
		was, old, served := t.Match(path)
		now, by, stays := next.Match(path)
		move := Move{Route: old.Path, From: old.Cell, To: by.Cell}
		switch {
		case !served:
			continue
		case !stays:
			move.To = "no cell"
		case was != now:
			move.To, move.otherCell = move.To+" by "+by.Path, true
		case (len(t) == 0) != (len(next) == 0):
			move.To += ", and the app sees another path"
		default:
			continue
		}
		if !slices.Contains(moves, move) {
			moves = append(moves, move)
		}
	}
	return moves
}

func (t Table) orFirstSegment() Table {
	if len(t) == 0 {
		return Table{firstSegment}
	}
	return t
}

// examples has, for each route of t with each of next and with none, the least special paths of each length that both could match.
// What only a * takes is empty, since then no other route's {name} matches. But a route may end in a slash, so the last segment comes both ways.
func (t Table) examples(next Table) (all [][]string) {
	longest := 0
	for _, r := range slices.Concat(t.orFirstSegment(), next.orFirstSegment()) {
		longest = max(longest, len(r.segments()))
	}
	for _, old := range t.orFirstSegment() {
		for _, other := range append(slices.Clip(next.orFirstSegment()), old) {
			for length := 1; length <= longest+1; length++ {
				path := make([]string, length)
				other.fix(path)
				old.fix(path)
				if last := length - 1; path[last] == "" {
					all = append(all, append(slices.Clone(path[:last]), madeUp(last)))
				}
				all = append(all, path)
			}
		}
	}
	return all
}

// madeUp returns a segment that no route has, since no fixed one has a brace.
func madeUp(place int) string { return fmt.Sprintf("{%d}", place) }

// fix gives a path the route's fixed segments, and something for each {name}.
func (r Route) fix(path []string) {
	for i, segment := range r.segments() {
		switch {
		case i >= len(path), segment == rest:
		case !isPlaceholder(segment):
			path[i] = segment
		case path[i] == "":
			path[i] = madeUp(i)
		}
	}
}
