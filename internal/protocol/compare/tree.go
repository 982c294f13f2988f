package compare

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// Answers and writes are compared as trees. A tree is nil, a bool, a json.Number, a string, a blob, an []any, or one of these.
type (
	// object has keys that may be users' data.
	object = map[string]any
	// record has keys that Sluice has chosen.
	record map[string]any
	// row has the names of columns, which an app may let its users choose.
	row map[string]any
	// blob is bytes that are not text.
	blob string
	// tally is a number of things that is no user's value.
	tally int
)

// parseJSON returns the tree of a text that is one JSON value.
func parseJSON(text []byte) (tree any, ok bool) {
	if !json.Valid(text) {
		return nil, false
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	err := decoder.Decode(&tree)
	return tree, err == nil
}

func typeOf(tree any) string {
	switch tree.(type) {
	case nil:
		return "null"
	case bool:
		return "a boolean"
	case json.Number, tally:
		return "a number"
	case string:
		return "a string"
	case blob:
		return "bytes"
	case []any:
		return "a list"
	}
	return "an object"
}

// place is a path in the trees. All the items of a list share one.
type place struct {
	parent *place
	// step is a key, or "[]". among is the object that the key came from, if that may be a user's.
	step  string
	among object
	// isRow says that the steps from here are columns.
	isRow  bool
	places map[string]*place
	// These have the values found here. varies says that the old runs differ in one, and differs that only the new run does.
	was, now, again []any
	varies, differs bool
}

const items = "[]"

func (p *place) at(step string, among object) *place {
	if p.places[step] == nil {
		if p.places == nil {
			p.places = map[string]*place{}
		}
		p.places[step] = &place{parent: p, step: step, among: among}
	}
	return p.places[step]
}

// list returns the innermost list that the place is in, or nil.
func (p *place) list() *place {
	for ; p != nil; p = p.parent {
		if p.step == items && p.among == nil {
			return p.parent
		}
	}
	return nil
}

// maxDepth bounds a path. What is deeper is compared as one value.
const maxDepth = 12

// walk compares three trees.
type walk struct {
	*Observation
	words Words
	// unordered says that the order of an outermost list's items is no difference.
	unordered bool
}

func (w walk) compare(root string, was, now, again any) {
	p := &place{step: root}
	w.visit(p, 0, was, now, again)
	w.compareValues(p)
}

func (w walk) path(p *place) string {
	switch {
	case p.parent == nil:
		return p.step
	case p.parent.parent == nil && p.parent.step == headerRoot:
		return headerRoot + "." + w.words.header(p.step)
	case p.parent.isRow:
		return w.path(p.parent) + "." + w.words.schemaName(p.step)
	case p.among != nil:
		return w.path(p.parent) + "." + w.words.step(p.step, p.among)
	case p.step == items:
		return w.path(p.parent) + items
	}
	return w.path(p.parent) + "." + p.step
}

func (w walk) spot(p *place, kind Kind) Spot { return spotAt(w.path(p), kind) }

func spotAt(path string, kind Kind) Spot {
	const maxPathBytes = 200
	return Spot{strings.ToValidUTF8(path[:min(len(path), maxPathBytes)], ""), kind}
}

// agree counts a property that the three trees do not share. It reports whether they do.
func agree[T comparable](w walk, p *place, kind Kind, was, now, again T) bool {
	switch {
	case was != again:
		w.noise(w.spot(p, kind))
	case was != now:
		w.differs(w.spot(p, kind), fmt.Sprint(was), fmt.Sprint(now))
	}
	return was == again && was == now
}

func (w walk) visit(p *place, depth int, was, now, again any) {
	if !agree(w, p, Type, typeOf(was), typeOf(now), typeOf(again)) {
		return
	}
	if depth == maxDepth {
		p.note(spelling(was), spelling(now), spelling(again))
		return
	}
	switch was := was.(type) {
	case tally:
		agree(w, p, Length, was, now.(tally), again.(tally))
	case []any:
		now, again := now.([]any), again.([]any)
		if agree(w, p, Length, len(was), len(now), len(again)) {
			for i := range was {
				w.visit(p.at(items, nil), depth+1, was[i], now[i], again[i])
			}
		}
	case object:
		w.visitKeys(p, depth, was, was, keysOf(now), keysOf(again))
	case record:
		w.visitKeys(p, depth, nil, was, keysOf(now), keysOf(again))
	case row:
		p.isRow = true
		w.visitKeys(p, depth, nil, was, now.(row), again.(row))
	default:
		p.note(was, now, again)
	}
}

func keysOf(tree any) object {
	if r, ok := tree.(record); ok {
		return r
	}
	return tree.(object)
}

func (w walk) visitKeys(p *place, depth int, among, was, now, again object) {
	for _, key := range slices.Sorted(maps.Keys(was)) {
		_, inNew := now[key]
		switch _, inAgain := again[key]; {
		case !inAgain:
			w.noise(w.spot(p.at(key, among), Missing))
		case !inNew:
			w.differs(w.spot(p.at(key, among), Missing), "", "")
		default:
			w.visit(p.at(key, among), depth+1, was[key], now[key], again[key])
		}
	}
	for key := range again {
		if _, inOld := was[key]; !inOld {
			w.noise(w.spot(p.at(key, among), Missing))
		}
	}
}

// note takes three values of one type.
func (p *place) note(was, now, again any) {
	p.was, p.now, p.again = append(p.was, was), append(p.now, now), append(p.again, again)
	switch {
	case equal(was, again):
		p.differs = p.differs || !equal(was, now)
	case isFar(was, now, again):
		p.differs = true
	default:
		p.varies = true
	}
}

// compareValues counts the places that visit has noted values in.
func (w walk) compareValues(p *place) {
	for _, step := range slices.Sorted(maps.Keys(p.places)) {
		w.compareValues(p.places[step])
	}
	list := p.list()
	reordered := func(other []any) bool { return list != nil && slices.EqualFunc(sorted(p.was), sorted(other), equal) }
	switch {
	case p.varies && reordered(p.again):
		w.noise(w.spot(list, Order))
		if !reordered(p.now) {
			w.differs(w.spot(p, Value), "", "")
		}
	case p.varies:
		if !w.compareItems(p) {
			w.noise(w.spot(p, Value))
		}
	case !p.differs:
	case !reordered(p.now):
		w.compareItems(p) // Other runs may vary here.
		w.differs(w.spot(p, Value), "", "")
	case !w.unordered || list.list() != nil:
		w.differs(w.spot(list, Order), "", "")
	}
}

// compareItems is compareSteady for the values of a place. Where they have an order, one that has left its position is lost too.
func (w walk) compareItems(p *place) bool {
	if len(p.was) == 1 {
		return false
	}
	at := w.spot(p, Value)
	var moved []uint32
	for i, was := range p.was {
		if !w.unordered && equal(was, p.again[i]) && !equal(was, p.now[i]) {
			moved = append(moved, uint32(mix(uint64(i), hashOf(was))))
		}
	}
	w.loses(at, moved)
	return w.compareSteady(at, censusOf(p.was), censusOf(p.now), censusOf(p.again))
}

func spelling(tree any) string {
	text, _ := json.Marshal(tree) // Every tree can be written.
	return string(text)
}

// sorted orders numbers by their size, and other trees by their spelling.
func sorted(trees []any) []any {
	type keyed struct {
		tree     any
		size     float64
		spelling string
	}
	keys := make([]keyed, len(trees))
	for i, tree := range trees {
		keys[i] = keyed{tree: tree, size: math.Inf(-1), spelling: spelling(tree)}
		if n, ok := tree.(json.Number); ok {
			keys[i].size, _ = n.Float64()
		}
	}
	slices.SortFunc(keys, func(a, b keyed) int { return cmp.Or(cmp.Compare(a.size, b.size), cmp.Compare(a.spelling, b.spelling)) })
	result := make([]any, len(keys))
	for i, key := range keys {
		result[i] = key.tree
	}
	return result
}

// equal compares whole numbers exactly. Fractions may differ in their last digits, as a sum does when its terms change places.
func equal(a, b any) bool {
	x, isNumber := a.(json.Number)
	y, areNumbers := b.(json.Number)
	if a == b || !isNumber || !areNumbers || !strings.ContainsAny(string(x+y), ".eE") {
		return a == b
	}
	const tolerance = 1e-13
	f, _ := x.Float64()
	g, _ := y.Float64()
	return f == g || math.Abs(f-g) <= tolerance*math.Abs(f)
}

// isFar reports whether a number or a time that varies is far from where the old runs have it. That shows
// a time in another unit, or a deadline that has moved, although no two runs have the same time.
func isFar(was, now, again any) bool {
	const factor = 100
	x, ok1 := magnitude(was)
	z, ok2 := magnitude(again)
	y, ok3 := magnitude(now)
	return ok1 && ok2 && (!ok3 || x != z && math.Abs(y-x) > factor*math.Abs(z-x))
}

func magnitude(tree any) (float64, bool) {
	switch v := tree.(type) {
	case json.Number:
		f, err := v.Float64()
		return f, err == nil
	case string:
		t, err := time.Parse(time.RFC3339Nano, v)
		return float64(t.UnixMicro()), err == nil
	}
	return 0, false
}
