package compare

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// maxPaired is how many of a list's fields are compared in pairs.
const maxPaired = 12

// lazyList makes each item's tree only when it is wanted, since those of a table's rows would take much of a holder's memory.
type lazyList struct {
	count int
	item  func(int) any
}

// compareWholes finds values that have changed places between the items of a list that has no order, which a look at one field at a time misses.
// Each pair of fields has a spot of its own, so a field that goes with the others by chance, such as an id, hides nothing.
func (w walk) compareWholes(root string, lists [3]lazyList) {
	if count := lists[0].count; count < 2 || lists[1].count != count || lists[2].count != count {
		return
	}
	item, all := (&place{step: root}).at(items, nil), fields{values: map[*place]*[3][]uint64{}, count: lists[0].count}
	for run, list := range lists {
		for i := range list.count {
			all.gather(item, run, i, list.item(i))
		}
	}
	// Any other field has been counted already, or is the same in all items.
	steady := slices.DeleteFunc(slices.Clone(all.order), func(p *place) bool {
		was, now, again := all.joint(p)
		return slices.Min(all.values[p][0]) == slices.Max(all.values[p][0]) || was != now || was != again
	})
	differs := func(path string, together ...*place) bool {
		was, now, again := all.joint(together...)
		switch at := spotAt(path, Value); {
		case was != again:
			w.noise(at)
		case was != now:
			w.differs(at, "", "")
			return true
		}
		return false
	}
	found := false
	for i, b := range steady[:min(len(steady), maxPaired)] {
		for _, a := range steady[:i] {
			found = differs(w.pairPath(item, a, b), a, b) || found
		}
	}
	if !found && len(steady) > 2 {
		differs(w.path(item), steady...)
	}
	w.compareVaryingPairs(item, all, steady[:min(len(steady), maxPaired)])
}

// compareVaryingPairs finds the steady values of a field that varies which have gone to other items, as a steady field tells those apart.
func (w walk) compareVaryingPairs(item *place, all fields, steady []*place) {
	for _, b := range all.order {
		if was, _, again := all.joint(b); was == again {
			continue
		}
		alone := all.censuses(b, b)
		if alone[1].lacks(&alone[0], &alone[2]) != nil { // The field shows that by itself.
			continue
		}
		for _, a := range steady {
			pairs, at := all.censuses(a, b), spotAt(w.pairPath(item, a, b), Value)
			if lost := pairs[1].lacks(&pairs[0], &pairs[2]); lost != nil {
				w.noise(at)
				w.loses(at, lost)
			}
		}
	}
}

// censuses counts, for each run, the pairs of values that its items have in two fields.
func (f *fields) censuses(a, b *place) (all [3]census) {
	for run := range all {
		for item := range f.count {
			all[run].add(mix(f.values[a][run][item], f.values[b][run][item]), f.count)
		}
		all[run].settle(f.count)
	}
	return all
}

func (w walk) pairPath(item, a, b *place) string {
	return w.path(a) + " with " + strings.TrimPrefix(w.path(b), w.path(item)+".")
}

// fields has the hash of each field's value, in each run's items.
type fields struct {
	values map[*place]*[3][]uint64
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
			f.values[p], f.order = &[3][]uint64{make([]uint64, f.count), make([]uint64, f.count), make([]uint64, f.count)}, append(f.order, p)
		}
		f.values[p][run][item] = xxhash.Sum64String(spelling(tree))
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		f.gather(p.at(key, among), run, item, keys[key])
	}
}

// joint returns a hash, for each run, of the combinations of some fields' values that its items have, in whatever order.
func (f *fields) joint(together ...*place) (was, now, again uint64) {
	var sums [3]uint64
	var key []byte
	for run := range sums {
		for item := range f.count {
			key = key[:0]
			for _, p := range together {
				key = append(strconv.AppendUint(key, f.values[p][run][item], 32), ' ')
			}
			sums[run] += xxhash.Sum64(key)
		}
	}
	return sums[0], sums[1], sums[2]
}
