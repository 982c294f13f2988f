package restore

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// ordersPerNode keeps a node at work while some of its ranges wait for the store.
const ordersPerNode = 4

// rangeSet is a set of ranges, any of which may be a part of another.
type rangeSet struct {
	members map[keyspace.Range]bool
	// above has the ranges of which a member is a part.
	above map[keyspace.Range]bool
}

func newRangeSet() rangeSet { return rangeSet{map[keyspace.Range]bool{}, map[keyspace.Range]bool{}} }

func (s rangeSet) add(span keyspace.Range) {
	s.members[span] = true
	for parent := span.Parent(); parent != 0 && !s.above[parent]; parent = parent.Parent() {
		s.above[parent] = true
	}
}

// firstGap returns the first wanted part of a range that the set lacks.
func (s rangeSet) firstGap(in keyspace.Range, wanted Wanted) (gap keyspace.Range, found bool) {
	if s.members[in] || !wanted(in) {
		return 0, false
	}
	if !s.above[in] {
		return in, true
	}
	for _, half := range in.Halves() {
		if gap, found := s.firstGap(half, wanted); found {
			return gap, true
		}
	}
	return 0, false
}

func covers[V any](set map[keyspace.Range]V, span keyspace.Range) bool {
	_, _, found := keyspace.Lookup(set, span.First(), span.Depth())
	return found
}

// Order is for one node, which has Patience to carry it out.
type Order struct {
	Node     lease.Node
	Range    keyspace.Range
	Patience time.Duration
}

// Sweep gives each wanted range of a fleet one order that succeeds. If a range is split first, each half gets one.
type Sweep struct {
	wanted   Wanted
	done     rangeSet
	tallies  map[keyspace.Range]cellops.Tally
	underWay map[keyspace.Range]string
	setbacks map[keyspace.Range]setback
}

type setback struct {
	failures int
	again    time.Duration
	why      string
}

// NewSweep returns a sweep that takes the cells whose hashes are below from as done.
func NewSweep(wanted Wanted, from keyspace.Hash) *Sweep {
	s := &Sweep{
		wanted: wanted, done: newRangeSet(),
		tallies: map[keyspace.Range]cellops.Tally{}, underWay: map[keyspace.Range]string{}, setbacks: map[keyspace.Range]setback{},
	}
	for span := keyspace.At(from, keyspace.MaxDepth); span != keyspace.Root; span = span.Parent() {
		if halves := span.Parent().Halves(); span == halves[1] {
			s.done.add(halves[0])
		}
	}
	return s
}

// Begin returns the orders that are due, and notes that they are under way.
func (s *Sweep) Begin(holders []Holder, now time.Duration) (orders []Order) {
	busy := map[string]int{}
	for _, name := range s.underWay {
		busy[name]++
	}
	for _, h := range holders {
		for _, span := range s.due(h.Ranges, now, ordersPerNode-busy[h.Name]) {
			orders = append(orders, Order{h.Node, span, timing.Restore.After(s.setbacks[span].failures + 1)})
			s.underWay[span] = h.Name
			for above := span.Parent(); above != 0; above = above.Parent() {
				delete(s.setbacks, above) // It has been split.
			}
		}
	}
	return orders
}

// due returns the first of a node's ranges that may be ordered, in the order in which the cursor passes them.
func (s *Sweep) due(ranges []keyspace.Range, now time.Duration, most int) (due []keyspace.Range) {
	if most <= 0 {
		return nil
	}
	for _, span := range ranges {
		seenTo := covers(s.done.members, span) || s.done.above[span] || covers(s.underWay, span)
		if !seenTo && s.setbacks[span].again <= now && s.wanted(span) {
			due = append(due, span)
		}
	}
	slices.SortFunc(due, func(a, b keyspace.Range) int { return cmp.Or(cmp.Compare(a.First(), b.First()), cmp.Compare(b, a)) })
	// For a moment, a range that has been split may be listed beside its halves.
	due = slices.DeleteFunc(due, func(span keyspace.Range) bool { return slices.Contains(ranges, span.Halves()[0]) })
	return due[:min(len(due), most)]
}

// End notes how an order went.
func (s *Sweep) End(o Order, tally cellops.Tally, err error, now time.Duration) {
	delete(s.underWay, o.Range)
	if err == nil {
		s.done.add(o.Range)
		s.tallies[o.Range] = tally
		delete(s.setbacks, o.Range)
		return
	}
	failures := s.setbacks[o.Range].failures + 1
	s.setbacks[o.Range] = setback{failures, now + timing.Retry.After(failures), fmt.Sprintf("trying again after node %s: %.200v", o.Node.Name, err)}
}

// Progress is how far a sweep has come.
type Progress struct {
	Finished bool
	// Next is the lowest hash that is not done, unless the sweep is finished. Behind counts the ranges below it, and Total all that are done.
	Next          keyspace.Hash
	Behind, Total cellops.Tally
	// Share is the part of the key space that is done.
	Share float64
	// Reason says what holds the sweep up, if anything does. Stranded says that it needs a range which no node can serve.
	Reason   string
	Stranded bool
}

// Progress counts nothing from before the sweep's start. It is given the ranges that no node can serve.
func (s *Sweep) Progress(stranded cellops.Damaged) Progress {
	gap, unfinished := s.done.firstGap(keyspace.Root, s.wanted)
	p := Progress{Finished: !unfinished, Share: 1}
	if unfinished {
		p.Next, p.Share = gap.First(), float64(gap.First())/(1<<64)
	}
	for span, tally := range s.tallies {
		p.Total = p.Total.Plus(tally)
		if p.Finished || span.First() < p.Next {
			p.Behind = p.Behind.Plus(tally)
		} else {
			p.Share += span.Share()
		}
	}
	for span := range stranded {
		p.Stranded = p.Stranded || s.wanted(span) && !covers(s.done.members, span)
	}
	switch {
	case p.Finished:
	case p.Stranded:
		p.Reason = "some cells have no node until a damaged object is put back: `sluice status` names it"
	case len(s.setbacks) > 0:
		p.Reason = s.setbacks[slices.Min(slices.Collect(maps.Keys(s.setbacks)))].why
	case len(s.underWay) == 0:
		p.Reason = noNode
	}
	return p
}
