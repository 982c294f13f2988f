package compare

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// A holder serves users, and rows take many times their size as trees. So those of a large write are compared by their sums.

const (
	// A table's rows travel if they have up to maxRowBytes, with each value counted as valueBytes more.
	maxRowBytes, valueBytes = 4 << 20, 128
	// The JSON in a column has sums for up to summedKeys keys of each object, down to summedDepth.
	summedKeys, summedDepth = 64, 2
)

// Digest stands for some rows, in whatever order.
type Digest struct {
	Rows    int
	Columns map[string]*Sums
	// Wholes sums the rows without their JSON, so that values which have changed places show.
	Wholes uint64
}

// Sums stands for the values that a column, or a key in one, has in all rows.
type Sums struct {
	Sum uint64
	// Keys has those of each key, unless Flat says that the values are not all objects with few keys among them.
	Keys map[string]*Sums
	Flat bool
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
	d := Digest{Rows: len(rows), Columns: map[string]*Sums{}}
	for _, name := range columns {
		d.Columns[name] = new(Sums)
	}
	var whole []byte
	for _, row := range rows {
		whole = whole[:0]
		for at, name := range columns {
			tree := valueTree(row[at])
			sum := d.Columns[name].add(tree, summedDepth)
			if _, isObject := tree.(object); !isObject {
				whole = append(strconv.AppendUint(whole, sum, 32), ' ')
			}
		}
		d.Wholes += xxhash.Sum64(whole)
	}
	return d
}

// add returns the value's own sum.
func (s *Sums) add(tree any, depth int) uint64 {
	sum := sumOf(tree)
	s.Sum += sum
	keys, isObject := tree.(object)
	if s.Flat || tree == nil {
		return sum
	}
	if s.Keys == nil {
		s.Keys = map[string]*Sums{}
	}
	for key, value := range keys {
		if depth > 0 {
			s.Keys[key] = cmp.Or(s.Keys[key], new(Sums))
			s.Keys[key].add(value, depth-1)
		}
	}
	if !isObject || depth == 0 || len(s.Keys) > summedKeys {
		s.Keys, s.Flat = nil, true
	}
	return sum
}

func sumOf(tree any) uint64 {
	if data, ok := tree.(blob); ok { // Its spelling has lost the bytes that are not text.
		return xxhash.Sum64String(string(data))
	}
	return xxhash.Sum64String(spelling(tree))
}

func (s *Sums) tree() any {
	if len(s.Keys) == 0 {
		return fmt.Sprintf("#%x", s.Sum)
	}
	tree := object{}
	for key, sums := range s.Keys {
		tree[key] = sums.tree()
	}
	return tree
}

// compareDigests compares a table of which some run has only those, under the paths that its rows would have.
func (w walk) compareDigests(root string, tables [3]Table) {
	all := [3][]Digest{tables[0].digests(), tables[1].digests(), tables[2].digests()}
	for i, list := range [...]string{root + ".written", root + ".removed"} {
		was, now, again := all[0][i], all[1][i], all[2][i]
		if !agree(w, &place{step: list}, Length, was.Rows, now.Rows, again.Rows) || was.Rows == 0 {
			continue
		}
		w.compare(list+items, was.tree(), now.tree(), again.tree())
		w.compare(list+items, fmt.Sprintf("#%x", was.Wholes), fmt.Sprintf("#%x", now.Wholes), fmt.Sprintf("#%x", again.Wholes))
	}
}

func (d Digest) tree() row {
	tree := row{}
	for name, sums := range d.Columns {
		tree[name] = sums.tree()
	}
	return tree
}
