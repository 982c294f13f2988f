package compare

import (
	"cmp"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
)

// The censuses of a digest share summedHashes, and each has at least fewestHashes.
const summedHashes, fewestHashes = 1 << 17, 64

// census counts values by their hashes, in the order of those. If it is Cut it has only the least, so each run chooses the same values.
type census struct {
	Hashes []hashCount
	Total  int
	Cut    bool
}

type hashCount struct{ Hash, Count uint32 }

// censusOf leaves out no value. It rounds fractions, which may differ in their last digits.
func censusOf(trees []any) (c census) {
	for _, tree := range trees {
		if n, ok := tree.(json.Number); ok && strings.ContainsAny(string(n), ".eE") {
			f, _ := n.Float64()
			tree = json.Number(strconv.FormatFloat(f, 'e', 10, 64))
		}
		c.add(hashOf(tree), len(trees))
	}
	c.settle(len(trees))
	return c
}

func (c *census) find(hash uint32) (at int, found bool) {
	return slices.BinarySearchFunc(c.Hashes, hash, func(h hashCount, hash uint32) int { return cmp.Compare(h.Hash, hash) })
}

// add and merge leave the census out of order until it is settled.
func (c *census) add(hash uint64, most int) {
	if len(c.Hashes) == cap(c.Hashes) {
		c.settle(most)
		c.Hashes = slices.Grow(c.Hashes, len(c.Hashes))
	}
	c.Hashes, c.Total = append(c.Hashes, hashCount{uint32(hash), 1}), c.Total+1
}

func (c *census) merge(other census) {
	c.Hashes, c.Total, c.Cut = append(c.Hashes, other.Hashes...), c.Total+other.Total, c.Cut || other.Cut
}

// settle puts the hashes in order, and keeps at most so many.
func (c *census) settle(most int) {
	slices.SortFunc(c.Hashes, func(a, b hashCount) int { return cmp.Compare(a.Hash, b.Hash) })
	distinct := c.Hashes[:0]
	for _, h := range c.Hashes {
		if last := len(distinct) - 1; last >= 0 && distinct[last].Hash == h.Hash {
			distinct[last].Count += h.Count
		} else {
			distinct = append(distinct, h)
		}
	}
	c.Hashes, c.Cut = distinct[:min(len(distinct), most)], c.Cut || len(distinct) > most
}

func (c *census) count(hash uint32) (count int, known bool) {
	at, found := c.find(hash)
	if found {
		return int(c.Hashes[at].Count), true
	}
	return 0, !c.Cut || at < len(c.Hashes)
}

// missed returns the least number of values that both others have, and c lacks.
func (c *census) missed(a, b *census) (lacking int) {
	// Values past the cut are unknown, but there are only so many of them.
	beyond := 0
	for _, h := range a.Hashes {
		other, _ := b.count(h.Hash)
		if own, known := c.count(h.Hash); known {
			lacking += max(min(int(h.Count), other)-own, 0)
		} else {
			beyond += min(int(h.Count), other)
		}
	}
	uncounted := c.Total
	for _, h := range c.Hashes {
		uncounted -= int(h.Count)
	}
	return lacking + max(beyond-uncounted, 0)
}

// lacks returns the hashes of which c is known to have fewer than both others.
func (c *census) lacks(a, b *census) (hashes []uint32) {
	for _, h := range a.Hashes {
		other, _ := b.count(h.Hash)
		if own, known := c.count(h.Hash); known && own < min(int(h.Count), other) {
			hashes = append(hashes, h.Hash)
		}
	}
	return hashes
}

// compareSteady notes the values that the new run loses at a spot. It counts a difference if those stand out, and reports whether they do.
func (o *Observation) compareSteady(at Spot, was, now, again census) bool {
	o.loses(at, now.lacks(&was, &again))
	standsOut := losesSteadyValues(was, now, again)
	if standsOut {
		o.differs(at, "", "")
	}
	return standsOut
}

// losesSteadyValues reports whether the new run lacks far more of what the other two share than the old runs do.
// A token or a time is in one run alone, and counts for none. Only one of the three can stand out so, which bounds chance as byChance does.
func losesSteadyValues(was, now, again census) bool {
	const factor = 8
	return now.missed(&was, &again) > factor*(was.missed(&now, &again)+again.missed(&was, &now))
}
