package sweep

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// OrdersPerNode keeps a node at work while some of its ranges wait for the store.
const OrdersPerNode = 4

// NoNode is the reason of a sweep that waits for a range to be served.
const NoNode = "some cells have no node"

// ErrSplit means that a range is now held as its halves, or as smaller parts still. Each half then gets an order at once.
var ErrSplit = errors.New("the range has been split")

// Holder is a node that serves, and the ranges that its leases name.
type Holder struct {
	lease.Node
	Ranges []keyspace.Range
}

// Plan says which ranges a sweep visits, and how many at once. The zero Plan visits all.
type Plan struct {
	Wanted Wanted
	// From has the cells with lower hashes taken as done.
	From keyspace.Hash
	// PerNode bounds the orders under way at one node, and is OrdersPerNode if zero. AtOnce, unless zero, bounds all.
	PerNode, AtOnce int
}

// Order is for one node, which has Patience to carry it out.
type Order struct {
	Node     lease.Node
	Range    keyspace.Range
	Patience time.Duration
	// Holders is how many nodes share the work.
	Holders int
}

// Sweep gives each wanted range of a fleet one order that succeeds. If a range is split first, each half gets one.
type Sweep struct {
	plan Plan
	done Set
	// split has the ranges that are known to be, whatever the holders say.
	split    map[keyspace.Range]bool
	underWay map[keyspace.Range]string
	setbacks map[keyspace.Range]setback
	// queued has each node's ranges that were due when Begin last looked at them.
	queued map[string][]keyspace.Range
}

type setback struct {
	failures int
	again    time.Duration
	why      string
}

// New returns a sweep that has given no order.
func New(plan Plan) *Sweep {
	if plan.Wanted == nil {
		plan.Wanted = Everywhere
	}
	plan.PerNode, plan.AtOnce = cmp.Or(plan.PerNode, OrdersPerNode), cmp.Or(plan.AtOnce, math.MaxInt)
	s := &Sweep{
		plan: plan, done: NewSet(), queued: map[string][]keyspace.Range{},
		split: map[keyspace.Range]bool{}, underWay: map[keyspace.Range]string{}, setbacks: map[keyspace.Range]setback{},
	}
	for span := keyspace.At(plan.From, keyspace.MaxDepth); span != keyspace.Root; span = span.Parent() {
		if halves := span.Parent().Halves(); span == halves[1] {
			s.done.Add(halves[0])
		}
	}
	return s
}

// Begin returns the orders that are due, and notes that they are under way. The nodes with the fewest get theirs first.
func (s *Sweep) Begin(holders []Holder, now time.Duration) (orders []Order) {
	busy := map[string]int{}
	for _, name := range s.underWay {
		busy[name]++
	}
	due := make([][]keyspace.Range, len(holders))
	for i, h := range holders {
		if busy[h.Name] < s.plan.PerNode && len(s.underWay) < s.plan.AtOnce {
			due[i] = s.due(h.Ranges, now)
			s.queued[h.Name] = due[i]
		}
	}
	for level := range s.plan.PerNode {
		for i, h := range holders {
			for len(due[i]) > 0 && busy[h.Name] <= level && len(s.underWay) < s.plan.AtOnce {
				span := due[i][0]
				if due[i] = due[i][1:]; !covers(s.underWay, span) { // For a moment, two nodes may list it.
					orders = append(orders, s.order(h.Node, span, len(holders)))
					busy[h.Name]++
				}
			}
		}
	}
	return orders
}

// BeginAfter returns an order to take the place of one that has ended, from those that Begin had no room for at the same node.
func (s *Sweep) BeginAfter(ended Order, now time.Duration) (_ Order, found bool) {
	for name := ended.Node.Name; len(s.queued[name]) > 0; s.queued[name] = s.queued[name][1:] {
		if due := s.due(s.queued[name][:1], now); len(due) > 0 {
			return s.order(ended.Node, due[0], ended.Holders), true
		}
	}
	return Order{}, false
}

func (s *Sweep) order(node lease.Node, span keyspace.Range, holders int) Order {
	s.underWay[span] = node.Name
	for above := span.Parent(); above != 0; above = above.Parent() {
		delete(s.setbacks, above) // It has been split.
	}
	return Order{node, span, timing.Restore.After(s.setbacks[span].failures + 1), holders}
}

// due returns those of a node's ranges that may be ordered, in the order in which the cursor passes them.
func (s *Sweep) due(ranges []keyspace.Range, now time.Duration) (due []keyspace.Range) {
	for _, span := range ranges {
		switch halves := span.Halves(); {
		case s.done.Covers(span), covers(s.underWay, span), !s.plan.Wanted(span):
		case s.split[span]:
			due = append(due, s.due(halves[:], now)...)
		case s.done.above[span], slices.Contains(ranges, halves[0]): // For a moment, a range may be listed beside its halves.
		case s.setbacks[span].again <= now:
			due = append(due, span)
		}
	}
	slices.SortFunc(due, func(a, b keyspace.Range) int { return cmp.Or(cmp.Compare(a.First(), b.First()), cmp.Compare(b, a)) })
	return due
}

// End notes how an order went. covered has any other ranges that it has seen to, even if it has failed.
func (s *Sweep) End(o Order, covered []keyspace.Range, err error, now time.Duration) {
	failures := s.setbacks[o.Range].failures + 1
	delete(s.underWay, o.Range)
	delete(s.setbacks, o.Range)
	s.done.Add(covered...)
	switch {
	case err == nil:
		s.done.Add(o.Range)
	case errors.Is(err, ErrSplit):
		s.split[o.Range] = true
	default:
		s.setbacks[o.Range] = setback{failures, now + timing.Retry.After(failures), fmt.Sprintf("trying again after node %s: %.200v", o.Node.Name, err)}
	}
}

// Progress is how far a sweep has come.
type Progress struct {
	Finished bool
	// Next is the lowest hash that is not done, unless the sweep is finished.
	Next keyspace.Hash
	// Share is the part of the key space that is done.
	Share float64
	// Reason says what holds the sweep up, if anything does. Stranded says that it needs a range which no node can serve.
	Reason   string
	Stranded bool
}

// HasPassed reports whether a sweep that begins at Next would leave out a range that is done.
func (p Progress) HasPassed(span keyspace.Range) bool { return p.Finished || span.First() < p.Next }

// Progress is given the ranges that no node can serve.
func (s *Sweep) Progress(stranded cellops.Damaged) Progress {
	gap, unfinished := s.done.firstGap(keyspace.Root, s.plan.Wanted)
	if !unfinished {
		return Progress{Finished: true, Share: 1}
	}
	p := Progress{Next: gap.First(), Share: float64(gap.First()) / (1 << 64)}
	for span := range s.done.members {
		if !p.HasPassed(span) {
			p.Share += span.Share()
		}
	}
	for span := range stranded {
		p.Stranded = p.Stranded || s.plan.Wanted(span) && !s.done.Covers(span)
	}
	switch {
	case p.Stranded:
		p.Reason = "some cells have no node until a damaged object is put back: `sluice status` names it"
	case len(s.setbacks) > 0:
		p.Reason = s.setbacks[slices.Min(slices.Collect(maps.Keys(s.setbacks)))].why
	case len(s.underWay) == 0:
		p.Reason = NoNode
	}
	return p
}
