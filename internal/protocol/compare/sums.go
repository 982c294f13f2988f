package compare

import (
	"cmp"
	"encoding/json"
	"math/bits"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

const (
	// An object's keys share their sums if there are over summedKeys, or if a column would otherwise have over summedPlaces.
	summedKeys, summedPlaces = 256, 1 << 14
	// summedFields is how many fields of a row are summed in pairs.
	summedFields = 512
	lots         = 64
)

// Sums stands for the values that all rows have at one place. Each property that a walk counts has a sum of its own, so that noise in one hides no other.
type Sums struct {
	// Types counts the values by their typeOf.
	Types map[string]int
	// Whole sums the values. Scalars sums those that have no parts, Placed does so with where each is in its row, and Lengths sums those of lists.
	Whole, Scalars, Placed, Lengths uint64
	// Lots divides the values of Scalars by their hashes, for a holder of protocol 6.
	Lots [lots]uint8
	// Census counts those values, or some that stand for the rest.
	Census census
	// Size adds up the numbers and times, and Sized counts them.
	Size  float64
	Sized int
	// Items has the sums of all lists' items. Keys has those of each key, unless Shared has those of all.
	Items, Shared *Sums
	Keys          map[string]*Sums
	// Field numbers the places outside lists from 1. With has, for each lesser number, a sum of the pairs of values that rows have at the two.
	Field int
	With  []uint64
}

// pairing follows the fields of one row at a time.
type pairing struct {
	numbered int
	row      []fieldValue
}

type fieldValue struct {
	*Sums
	hash uint64
}

func (p *pairing) number(s *Sums) {
	if s.Field == 0 && p.numbered < summedFields {
		p.numbered++
		s.Field = p.numbered
	}
}

func (p *pairing) endRow() {
	for _, b := range p.row {
		for _, a := range p.row {
			if a.Field < b.Field {
				if b.With == nil {
					b.With = make([]uint64, b.Field)
				}
				b.With[a.Field] += a.hash * b.hash
			}
		}
	}
	p.row = p.row[:0]
}

func mix(a, b uint64) uint64 {
	high, low := bits.Mul64(a^0x9e3779b97f4a7c15, b^0xc2b2ae3d27d4eb4f)
	return high ^ low
}

// add returns the value's hash. at stands for the keys and positions that lead to it, and fields is nil if it is no field.
func (s *Sums) add(tree any, at uint64, depth int, fields *pairing) (hash uint64) {
	if s.Types == nil {
		s.Types = map[string]int{}
	}
	s.Types[typeOf(tree)]++
	list, isList := tree.([]any)
	keys, isObject := tree.(object)
	switch {
	case isList && depth < maxDepth:
		s.Lengths += mix(at, uint64(len(list)))
		for i, item := range list {
			s.Items = orNew(s.Items)
			hash = mix(hash, s.Items.add(item, mix(at, uint64(i)), depth+1, nil))
		}
	case isObject && depth < maxDepth:
		hash = 2
		for key, value := range keys {
			name, sums, inner := xxhash.Sum64String(key), s.of(key), fields
			if s.Shared != nil {
				inner = nil
			}
			hash += mix(name, sums.add(value, mix(at, name), depth+1, inner))
		}
	default:
		hash = hashOf(tree)
		s.Scalars, s.Placed = s.Scalars+hash, s.Placed+mix(at, hash)
		s.Lots[hash%lots] += uint8(hash>>32) | 1
		s.Census.add(hash, summedHashes)
		if size, ok := magnitude(tree); ok {
			s.Size, s.Sized = s.Size+size, s.Sized+1
		}
	}
	s.Whole += hash
	if fields != nil {
		if fields.number(s); s.Field > 0 {
			fields.row = append(fields.row, fieldValue{s, hash | 1})
		}
	}
	return hash
}

func hashOf(tree any) uint64 {
	switch v := tree.(type) {
	case blob: // Its spelling has lost the bytes that are not text.
		return xxhash.Sum64String(string(v))
	case string:
		return xxhash.Sum64String(v) + 1
	case json.Number:
		if f, err := v.Float64(); err == nil && strings.ContainsAny(string(v), ".eE") { // 1.0 is 1, as in equal.
			v = json.Number(strconv.FormatFloat(f, 'f', -1, 64))
		}
		return xxhash.Sum64String(string(v)) + 2
	}
	return xxhash.Sum64String(spelling(tree)) + 3
}

func orNew(s *Sums) *Sums {
	if s == nil {
		return new(Sums)
	}
	return s
}

// of returns the sums that a key's values belong to.
func (s *Sums) of(key string) *Sums {
	if s.Keys[key] == nil && len(s.Keys) == summedKeys {
		s.share()
	}
	if s.Shared == nil && s.Keys[key] == nil {
		if s.Keys == nil {
			s.Keys = map[string]*Sums{}
		}
		s.Keys[key] = new(Sums)
	}
	return cmp.Or(s.Shared, s.Keys[key])
}

// share makes all keys have the same sums.
func (s *Sums) share() {
	s.Shared = orNew(s.Shared)
	for _, sums := range s.Keys {
		s.Shared.merge(sums)
	}
	s.Keys = nil
}

func (s *Sums) merge(other *Sums) {
	if s.Types == nil {
		s.Types = map[string]int{}
	}
	for name, count := range other.Types {
		s.Types[name] += count
	}
	s.Whole, s.Scalars, s.Placed, s.Lengths = s.Whole+other.Whole, s.Scalars+other.Scalars, s.Placed+other.Placed, s.Lengths+other.Lengths
	s.Size, s.Sized = s.Size+other.Size, s.Sized+other.Sized
	for i, sum := range other.Lots {
		s.Lots[i] += sum
	}
	s.Census.merge(other.Census)
	if other.Items != nil {
		s.Items = orNew(s.Items)
		s.Items.merge(other.Items)
	}
	if other.Shared != nil {
		s.share()
		s.Shared.merge(other.Shared)
	}
	for key, sums := range other.Keys {
		s.of(key).merge(sums)
	}
}

// prune leaves at most so many places at each depth.
func (s *Sums) prune(places int) {
	if len(s.Keys) > places {
		s.share()
	}
	for _, sums := range s.Keys {
		sums.prune(places / len(s.Keys))
	}
	for _, sums := range []*Sums{s.Items, s.Shared} {
		if sums != nil {
			sums.prune(places)
		}
	}
}

// censuses appends those of this place and of all within it.
func (s *Sums) censuses(all []*census) []*census {
	if s == nil {
		return all
	}
	all = s.Shared.censuses(s.Items.censuses(append(all, &s.Census)))
	for _, sums := range s.Keys {
		all = sums.censuses(all)
	}
	return all
}

// count is that of the values. Nil has none.
func (s *Sums) count() (count int) {
	if s != nil {
		for _, more := range s.Types {
			count += more
		}
	}
	return count
}

// with returns the sum of the pairs of values that two fields have.
func (s *Sums) with(other *Sums) uint64 {
	if s.Field < other.Field {
		s, other = other, s
	}
	if s.With == nil {
		return 0
	}
	return s.With[other.Field]
}
