package migration

import (
	"fmt"
	"slices"
	"strings"
)

// leftover is a TEMP table, view or trigger that a migration has not dropped. Those that run in the same transaction still find it.
type leftover struct {
	object
	// from is the number of that migration.
	from int
}

type leftovers []leftover

// through returns what is left after one more migration, and a flaw if that may do something else without what it finds.
func (left leftovers) through(number int, script string) (_ leftovers, flaws []Flaw) {
	if len(left) == 0 && !strings.Contains(strings.ToLower(script), "temp") {
		return nil, nil
	}
	var met leftovers
	for _, a := range actionsOf(script) {
		for _, l := range left {
			if l.from < number && l.matters(a) && !slices.Contains(met, l) {
				met = append(met, l)
			}
		}
		left = left.after(number, a)
	}
	if len(met) == 0 {
		return left, nil
	}
	first, drops := number, ""
	for _, l := range met {
		first = min(first, l.from)
		drops += fmt.Sprintf(` DROP %s IF EXISTS temp."%s";`, strings.ToUpper(l.kind), l.name)
	}
	return left, []Flaw{{Number: number, Since: first, Drops: drops[1:], Why: fmt.Sprintf(
		"it can find a TEMP object of migration %d, but only in cells that run both at once, so cells would differ: begin it with `%s`", first, drops[1:])}}
}

// isDroppedBy reports whether a statement drops the object, and does nothing in a cell that lacks it.
func (l leftover) isDroppedBy(a action) bool {
	return a.verb == "drop" && a.on == l.object && a.temporary && slices.Contains(a.words, "exists")
}

func (l leftover) matters(a action) bool {
	switch {
	case l.isDroppedBy(a):
		return false
	case l.kind == "trigger" && a.writesRows():
		return true
	}
	return slices.Contains(a.words, l.name)
}

func (left leftovers) after(number int, a action) leftovers {
	i := slices.IndexFunc(left, func(l leftover) bool { return l.object == a.on })
	switch {
	case a.permanent:
	case i < 0 && a.verb == "create" && a.temporary && a.on.kind != "index" && a.on.kind != "column":
		return append(slices.Clip(left), leftover{a.on, number})
	case i >= 0 && a.verb == "drop":
		return slices.Concat(left[:i], left[i+1:])
	case i >= 0 && a.verb == "rename":
		return slices.Concat(left[:i], leftovers{{tableNamed(a.newName), left[i].from}}, left[i+1:])
	}
	return left
}
