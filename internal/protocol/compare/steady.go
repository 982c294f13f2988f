package compare

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// summedHashes is how many hashes the census of a digest keeps.
const summedHashes = 64

// census counts values by their hashes, in the order of those. If it is Cut it has only the least, so each run chooses the same values.
type census struct {
	Hashes []hashCount
	Total  int
	Cut    bool
}

type hashCount struct{ Hash, Count uint32 }

// censusOf leaves out no value. It rounds fractions, which may differ in their last digits.
func censusOf(trees []any) (c census) {
	hashes := make([]uint32, len(trees))
	for i, tree := range trees {
		if n, ok := tree.(json.Number); ok && strings.ContainsAny(string(n), ".eE") {
			f, _ := n.Float64()
			tree = json.Number(strconv.FormatFloat(f, 'e', 10, 64))
		}
		hashes[i] = uint32(hashOf(tree))
	}
	slices.Sort(hashes)
	for _, hash := range hashes {
		c.add(hashCount{hash, 1}, len(hashes))
	}
	return c
}

func (c *census) find(hash uint32) (at int, found bool) {
	return slices.BinarySearchFunc(c.Hashes, hash, func(h hashCount, hash uint32) int { return cmp.Compare(h.Hash, hash) })
}

func (c *census) add(more hashCount, most int) {
	c.Total += int(more.Count)
	at, found := c.find(more.Hash)
	if found {
		c.Hashes[at].Count += more.Count
		return
	}
	if c.Cut = c.Cut || len(c.Hashes) == most; at < most {
		c.Hashes = slices.Insert(c.Hashes[:min(len(c.Hashes), most-1)], at, more)
	}
}

func (c *census) merge(other census, most int) {
	total := c.Total + other.Total
	for _, h := range other.Hashes {
		c.add(h, most)
	}
	c.Total, c.Cut = total, c.Cut || other.Cut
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

// compareSteady counts a difference at a spot that varies, if the new run loses steady values. It reports whether it does.
func (o *Observation) compareSteady(at Spot, was, now, again census) bool {
	loses := losesSteadyValues(was, now, again)
	if loses {
		o.add(Count{Spot: at, Differed: 1, oldValues: xxhash.Sum64String(fmt.Sprint(was, again)) | 1})
	}
	return loses
}

// losesSteadyValues reports whether the new run lacks far more of what the other two share than the old runs do.
// A token or a time is in one run alone, and counts for none. Only one of the three can stand out so, which bounds chance as byChance does.
func losesSteadyValues(was, now, again census) bool {
	const factor = 8
	return now.missed(&was, &again) > factor*(was.missed(&now, &again)+again.missed(&was, &now))
}
