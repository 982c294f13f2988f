package compare

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A holder serves users, and rows take many times their size as trees. So those of a large write are compared by their sums.

// A table's rows travel if they have up to maxRowBytes, with each value counted as valueBytes more.
const maxRowBytes, valueBytes = 4 << 20, 128

// Digest stands for some rows, in whatever order.
type Digest struct {
	Rows    int
	Columns map[string]*Sums
}

// Condensed returns the table with digests in place of its rows, if those are many.
func (t Table) Condensed() Table {
	size := 0
	for _, row := range slices.Concat(t.Written, t.Removed) {
		for _, value := range row {
			text, _ := value.(string)
			data, _ := value.([]byte)
			size += valueBytes + len(text) + len(data)
		}
	}
	if size <= maxRowBytes {
		return t
	}
	return Table{Columns: t.Columns, Dropped: t.Dropped, Digests: t.digests()}
}

func (t Table) isCondensed() bool { return t.Digests != nil }

// digests returns those of Written and of Removed.
func (t Table) digests() []Digest {
	if t.isCondensed() {
		return t.Digests
	}
	return []Digest{digestOf(t.Columns, t.Written), digestOf(t.Columns, t.Removed)}
}

func digestOf(columns []string, rows [][]any) Digest {
	const columnDepth = 3 // As in Table.tree.
	d, fields := Digest{Rows: len(rows), Columns: map[string]*Sums{}}, new(pairing)
	for _, name := range columns {
		d.Columns[name] = new(Sums)
		fields.number(d.Columns[name])
	}
	for _, row := range rows {
		for at, name := range columns {
			d.Columns[name].add(valueTree(row[at]), 0, columnDepth, fields)
		}
		fields.endRow()
	}
	var all []*census
	for _, sums := range d.Columns {
		sums.prune(summedPlaces)
		all = sums.censuses(all)
	}
	total := 0
	for _, c := range all {
		c.settle(summedHashes)
		total += len(c.Hashes)
	}
	for _, c := range all {
		c.settle(max(len(c.Hashes)*summedHashes/max(total, 1), fewestHashes))
	}
	return d
}

// trio has the sums of one place in the old run, the new one, and the old one again.
type trio [3]*Sums

func each[T any](t trio, f func(*Sums) T) (was, now, again T) { return f(t[0]), f(t[1]), f(t[2]) }

func (t trio) part(f func(*Sums) *Sums) trio { return trio{f(t[0]), f(t[1]), f(t[2])} }

// sumsWalk compares the digests of some rows.
type sumsWalk struct {
	walk
	// steady has the fields whose values are the same in all runs, though perhaps in other rows.
	steady []steadyField
}

type steadyField struct {
	*place
	sums trio
}

// compareDigests compares a table of which some run has only those, under the paths that its rows would have.
func (w walk) compareDigests(root string, tables [3]Table) {
	all := [3][]Digest{tables[0].digests(), tables[1].digests(), tables[2].digests()}
	for i, name := range [...]string{root + ".written", root + ".removed"} {
		was, now, again, list := all[0][i], all[1][i], all[2][i], &place{step: name}
		if !agree(w, list, Length, was.Rows, now.Rows, again.Rows) || was.Rows == 0 {
			continue
		}
		rows, item := sumsWalk{walk: w}, list.at(items, nil)
		item.isRow = true
		rows.visitKeys(item, nil, trio{{Keys: was.Columns}, {Keys: now.Columns}, {Keys: again.Columns}}, false)
		rows.comparePairs(item)
	}
}

// same counts a sum that the runs do not share. It reports whether they do.
func (w *sumsWalk) same(at Spot, t trio, sum func(*Sums) uint64) bool {
	was, now, again := each(t, sum)
	switch {
	case was != again:
		w.noise(at)
	case was != now:
		w.differs(at, "", "")
	}
	return was == again && was == now
}

// leaveOut says that noise has hidden more than it would among the rows themselves.
func (w *sumsWalk) leaveOut() { w.Skip = cmp.Or(w.Skip, SumsVary) }

// sameCount is agree for the numbers of values. It reports whether there are any to compare.
func (w *sumsWalk) sameCount(p *place, kind Kind, t trio) bool {
	was, _, again := each(t, (*Sums).count)
	if was != again && min(was, again) > 0 {
		w.leaveOut()
	}
	return w.same(w.spot(p, kind), t, func(s *Sums) uint64 { return uint64(s.count()) }) && was > 0
}

// visit takes sums of equally many values. shared says that those are of several keys.
func (w *sumsWalk) visit(p *place, t trio, shared bool) {
	if was, now, again := each(t, func(s *Sums) uint64 { return s.Whole }); was == now && was == again && t[0].Keys == nil && min(t[0].Field, t[1].Field, t[2].Field) > 0 {
		w.steady = append(w.steady, steadyField{p, t})
	}
	switch {
	case !maps.Equal(t[0].Types, t[2].Types):
		w.noise(w.spot(p, Type))
	case !maps.Equal(t[0].Types, t[1].Types):
		w.differs(w.spot(p, Type), typesOf(t[0]), typesOf(t[1]))
		return
	}
	w.compareScalars(p, t, shared)
	if inner := t.part(func(s *Sums) *Sums { return s.Items }); w.sameCount(p, Length, inner) {
		w.same(w.spot(p, Length), t, func(s *Sums) uint64 { return s.Lengths })
		w.visit(p.at(items, nil), inner, shared)
	}
	if inner := t.part(func(s *Sums) *Sums { return s.Shared }); inner != (trio{}) {
		if t[0].Shared.count() != t[2].Shared.count() {
			w.leaveOut()
		}
		if w.sameCount(p, Length, inner) {
			w.visit(p.at("*", nil), inner, true)
		}
		return
	}
	among := object{}
	for key := range t[0].Keys {
		among[key] = nil
	}
	w.visitKeys(p, among, t, shared)
}

func typesOf(s *Sums) string { return strings.Join(slices.Sorted(maps.Keys(s.Types)), " or ") }

func (w *sumsWalk) visitKeys(p *place, among object, t trio, shared bool) {
	for _, key := range slices.Sorted(maps.Keys(t[0].Keys)) {
		if inner := t.part(func(s *Sums) *Sums { return s.Keys[key] }); w.sameCount(p.at(key, among), Missing, inner) {
			w.visit(p.at(key, among), inner, shared)
		}
	}
	for key := range t[2].Keys {
		if t[0].Keys[key] == nil {
			w.noise(w.spot(p.at(key, among), Missing))
		}
	}
}

func (w *sumsWalk) compareScalars(p *place, t trio, shared bool) {
	at, varies := w.spot(p, Value), t[0].Scalars != t[2].Scalars
	if varies && shared {
		w.leaveOut()
	}
	size := func(s *Sums) any {
		if s.Sized == 0 {
			return nil
		}
		return json.Number(fmt.Sprint(s.Size))
	}
	if varies && isFar(each(t, size)) {
		w.differs(at, "", "")
		return
	}
	if was, now, _ := each(t, func(s *Sums) uint64 { return s.Scalars }); (varies || was != now) && w.compareSteady(at, t[0].Census, t[1].Census, t[2].Census) {
		return
	}
	if varies && (t[0].Census.Cut || t[1].Census.Cut) {
		w.leaveOut()
	}
	if w.same(at, t, func(s *Sums) uint64 { return s.Scalars }) {
		w.same(w.spot(p, Order), t, func(s *Sums) uint64 { return s.Placed })
	}
}

// comparePairs is compareWholes for digests. It counts as many spots of each sort as that does at most.
func (w *sumsWalk) comparePairs(item *place) {
	counted := map[bool]int{}
	for i, b := range w.steady {
		for _, a := range w.steady[:i] {
			was, now, again := a.sums[0].with(b.sums[0]), a.sums[1].with(b.sums[1]), a.sums[2].with(b.sums[2])
			if noisy := was != again; (noisy || was != now) && counted[noisy] < maxPaired*(maxPaired-1)/2 {
				counted[noisy]++
				if at := spotAt(w.pairPath(item, a.place, b.place), Value); noisy {
					w.noise(at)
				} else {
					w.differs(at, "", "")
				}
			}
		}
	}
}
