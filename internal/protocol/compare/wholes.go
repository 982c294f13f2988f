package compare

import (
	"maps"
	"slices"
	"strings"
)

// maxPaired is how many of a list's fields are compared in pairs.
const maxPaired = 12

// compareWholes finds values that have changed places between the items of a list that has no order, which a look at one field at a time misses.
// Each pair of fields has a spot of its own, so a field that goes with the others by chance, such as an id, hides nothing.
func (w walk) compareWholes(root string, lists [3][]any) {
	if count := len(lists[0]); count < 2 || len(lists[1]) != count || len(lists[2]) != count {
		return
	}
	item, all := (&place{step: root}).at(items, nil), fields{values: map[*place]*[3][]string{}, count: len(lists[0])}
	for run, list := range lists {
		for i, tree := range list {
			all.gather(item, run, i, tree)
		}
	}
	// Any other field has been counted already, or is the same in all items.
	steady := slices.DeleteFunc(all.order, func(p *place) bool {
		was, now, again := all.joint(p)
		return len(was) == 1 || !maps.Equal(was, now) || !maps.Equal(was, again)
	})
	differs := func(path string, together ...*place) bool {
		was, now, again := all.joint(together...)
		switch at := spotAt(path, Value); {
		case !maps.Equal(was, again):
			w.noise(at)
		case !maps.Equal(was, now):
			w.differs(at, "", "")
			return true
		}
		return false
	}
	found := false
	for i, b := range steady[:min(len(steady), maxPaired)] {
		for _, a := range steady[:i] {
			found = differs(w.path(a)+" with "+strings.TrimPrefix(w.path(b), w.path(item)+"."), a, b) || found
		}
	}
	if !found && len(steady) > 2 {
		differs(w.path(item), steady...)
	}
}

// fields has the spelling of each field's value, in each run's items.
type fields struct {
	values map[*place]*[3][]string
	order  []*place
	count  int
}

func (f *fields) gather(p *place, run, item int, tree any) {
	var keys, among object
	switch tree := tree.(type) {
	case object:
		keys, among = tree, tree
	case record:
		keys = tree
	case row:
		keys, p.isRow = tree, true
	default:
		if f.values[p] == nil {
			if run > 0 || len(f.order) == maxSpots {
				return
			}
			f.values[p], f.order = &[3][]string{make([]string, f.count), make([]string, f.count), make([]string, f.count)}, append(f.order, p)
		}
		f.values[p][run][item] = spelling(tree)
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		f.gather(p.at(key, among), run, item, keys[key])
	}
}

// joint counts, for each run, the items that have each combination of some fields' values.
func (f *fields) joint(together ...*place) (was, now, again map[string]int) {
	counts := [3]map[string]int{{}, {}, {}}
	for run := range counts {
		for item := range f.count {
			var key strings.Builder
			for _, p := range together {
				key.WriteString(f.values[p][run][item] + "\n")
			}
			counts[run][key.String()]++
		}
	}
	return counts[0], counts[1], counts[2]
}
