package observe

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Coverage describes the ranges that no node is known to hold.
type Coverage struct {
	// Unheld has the floor of each range whose lease names nobody.
	Unheld map[keyspace.Range]int
	// Unknown counts the ranges that no node reports and whose leases have yet to be read.
	Unknown int
	// Damage describes a lease that cannot be read.
	Damage string
}

// ledger knows who holds each range of a fleet. It learns from reports, and from the
// leases of those ranges only that nobody reports. Its costs follow what changes.
type ledger struct {
	// leaves covers the key space exactly once.
	leaves map[keyspace.Range]*leaf
	// unknown says when each unaccounted range's lease is due to be read.
	unknown map[keyspace.Range]time.Duration
	// unheld has the floors of the ranges that nobody holds.
	unheld map[keyspace.Range]int
	// damaged says what is wrong with some of the unknown ranges.
	damaged map[keyspace.Range]string
	touched map[*Node]bool
	reading map[keyspace.Range]bool
}

type leaf struct {
	epoch uint64
	// asked is what epoch was when the lease was last to be read.
	asked uint64
	// holder is nil for a range that is unknown or unheld.
	holder *Node
}

func (at *leaf) served(r keyspace.Range) bool {
	return at.holder != nil && !at.holder.Gone() && at.holder.serves[r]
}

func newLedger(depth int) *ledger {
	l := &ledger{
		leaves: map[keyspace.Range]*leaf{}, unknown: map[keyspace.Range]time.Duration{},
		unheld: map[keyspace.Range]int{}, damaged: map[keyspace.Range]string{}, touched: map[*Node]bool{}, reading: map[keyspace.Range]bool{},
	}
	for _, r := range keyspace.Level(depth) {
		l.leaves[r], l.unknown[r] = &leaf{}, 0
	}
	return l
}

// Provisioned saves reading the leases that have just been created.
func (o *Fleet) Provisioned() {
	for r := range o.ledger.unknown {
		o.ledger.unheld[r] = 0
	}
	clear(o.ledger.unknown)
}

// clear takes a range out of whatever state it is in.
func (l *ledger) clear(r keyspace.Range) *leaf {
	at := l.leaves[r]
	if at.holder != nil {
		delete(at.holder.serves, r)
		l.touched[at.holder], at.holder = true, nil
	}
	delete(l.unheld, r)
	delete(l.unknown, r)
	delete(l.damaged, r)
	return at
}

func (l *ledger) assign(r keyspace.Range, n *Node, epoch uint64, served bool) {
	at := l.clear(r)
	at.holder, at.epoch = n, epoch
	n.serves[r], l.touched[n] = served, true
}

// doubt has a range's lease read at due, unless a node reports the range first.
func (l *ledger) doubt(r keyspace.Range, due time.Duration) {
	l.clear(r)
	l.unknown[r] = due
}

// doubtUnserved is doubt for those of some ranges that no live node has reported.
func (l *ledger) doubtUnserved(ranges []keyspace.Range, due time.Duration) {
	for _, r := range ranges {
		if at := l.leaves[r]; at != nil && !at.served(r) {
			l.doubt(r, due)
		}
	}
}

// reach follows splits down to r, whose new siblings are doubted. It returns nil if r itself has been split.
func (l *ledger) reach(r keyspace.Range, due time.Duration) *leaf {
	if at := l.leaves[r]; at != nil || r.Parent() == 0 {
		return at
	}
	if l.reach(r.Parent(), due) == nil {
		return nil
	}
	parent := l.clear(r.Parent())
	delete(l.leaves, r.Parent())
	for _, half := range r.Parent().Halves() {
		l.leaves[half], l.unknown[half] = &leaf{epoch: parent.epoch}, due
	}
	return l.leaves[r]
}

// reported takes in all that a node serves, and returns the routes that are news.
func (l *ledger) reported(n *Node, held []control.Held, due time.Duration) []lease.Route {
	var news []lease.Route
	serving := make(map[keyspace.Range]bool, len(held))
	for _, h := range held {
		at := l.reach(h.Range, due)
		if at == nil || h.Epoch < at.epoch {
			continue
		}
		if serving[h.Range] = true; at.holder != n || at.epoch != h.Epoch || !n.serves[h.Range] {
			l.assign(h.Range, n, h.Epoch, true)
			news = append(news, lease.Route{Range: h.Range, Epoch: h.Epoch, Node: n.Node})
		}
	}
	for r, served := range n.serves {
		if served && !serving[r] {
			l.doubt(r, due)
		}
	}
	return news
}

// leased takes in a lease that was read, unless a report has overtaken it. holder finds the node that it names.
func (l *ledger) leased(found lease.Lease, holderUnreadable bool, due time.Duration, holder func(lease.Node) *Node) {
	at := l.reach(found.Range, due)
	switch _, wanted := l.unknown[found.Range]; {
	case !wanted:
	// A lease may lag a mark whose heir is lost. Its holder answers for it until it moves: if that is lost too, its fencer moves it.
	// Safeguard: a giver that answers for a lagging lease.
	case found.Holder.Name != "" && found.Epoch+1 >= at.epoch:
		l.assign(found.Range, holder(found.Holder), max(found.Epoch, at.epoch), false)
	case found.Epoch >= at.epoch:
		l.clear(found.Range).epoch = found.Epoch
		l.unheld[found.Range] = found.Floor
	case found.Epoch+1 < at.asked && holderUnreadable:
		l.damaged[found.Range] = fmt.Sprintf("%v: %s is missing or corrupt, and says to whom %s has passed", record.ErrDamaged, lease.NodeKey(found.Holder.Name), lease.Key(found.Range))
	case found.Epoch+1 < at.asked:
		l.damaged[found.Range] = fmt.Sprintf("%v: %s is an older copy: it has epoch %d, and had reached %d", record.ErrDamaged, lease.Key(found.Range), found.Epoch, at.asked)
	}
}

// due returns the ranges whose leases should be read now, and puts their next reading off until again.
func (l *ledger) due(now, again time.Duration) []keyspace.Range {
	var ranges []keyspace.Range
	for r, due := range l.unknown {
		if due <= now {
			ranges, l.unknown[r] = append(ranges, r), again
		}
	}
	slices.Sort(ranges)
	return ranges
}

// StrandedRanges returns the ranges that can have no holder until a damaged object is put back.
func (o *Fleet) StrandedRanges() cellops.Damaged {
	stranded := cellops.Damaged{}
	maps.Copy(stranded, o.ledger.damaged)
	for _, n := range o.Nodes {
		if o.stranded(n) {
			for _, r := range n.Ranges {
				stranded[r] = n.Damage
			}
		}
	}
	return stranded
}

// stranded waits for the takers' reports, since a recovery that meets damage may still have moved most of the ranges.
func (o *Fleet) stranded(n *Node) bool {
	return n.Gone() && n.Damage != "" && !slices.ContainsFunc(o.Nodes, func(taker *Node) bool { return !taker.Gone() && !taker.Current() })
}

// Whole reports whether every range is served.
func (o *Fleet) Whole() bool { return o.allButStranded() && len(o.StrandedRanges()) == 0 }

// allButStranded reports whether every other range is served.
func (o *Fleet) allButStranded() bool {
	unserved := slices.ContainsFunc(o.Nodes, func(n *Node) bool { return n.Holds() && !n.servesAll() && !o.stranded(n) })
	return o.Awake() && o.Unknown+len(o.Unheld) == 0 && !unserved
}

func (n *Node) servesAll() bool { return n.Serving() && len(n.Owed) == 0 }

// covering returns the node's ranges that cover some, or all of its ranges if none are named.
// A command for all cells asks this for each range of the fleet, so it must not look at each of the node's.
func (n *Node) covering(some []keyspace.Range) (found []keyspace.Range) {
	if len(some) == 0 || len(n.Ranges) == 0 {
		return n.Ranges
	}
	for _, r := range some {
		for ; r >= n.Ranges[0] && r != 0; r = r.Parent() { // A range sorts after its parent.
			if _, has := slices.BinarySearch(n.Ranges, r); has {
				found = append(found, r)
			}
		}
	}
	return found
}

// HoldersOf returns the holders of the ranges that cover some, or of all if none are named, and those
// of the ranges that are stranded. It reports whether that accounts for them all.
func (o *Fleet) HoldersOf(only []keyspace.Range) (holders map[keyspace.Range]lease.Node, stranded cellops.Damaged, complete bool) {
	wanted := func(r keyspace.Range) bool { return len(only) == 0 || slices.ContainsFunc(only, r.Covers) }
	holders, stranded = map[keyspace.Range]lease.Node{}, o.StrandedRanges()
	maps.DeleteFunc(stranded, func(r keyspace.Range, _ string) bool { return !wanted(r) })
	if complete = o.Record.Newest().Number == 0 || o.allButStranded(); !complete && (len(only) == 0 || !o.Awake()) {
		return holders, stranded, false
	}
	for _, n := range o.Nodes {
		if n.servesAll() {
			for _, r := range n.covering(only) {
				holders[r] = n.Node
			}
		}
	}
	return holders, stranded, complete || !slices.ContainsFunc(only, func(r keyspace.Range) bool {
		_, _, held := keyspace.Lookup(holders, r.First(), r.Depth())
		_, _, damaged := keyspace.Lookup(stranded, r.First(), r.Depth())
		return !held && !damaged
	})
}

// Unaccounted returns the ranges whose leases should be read now, but for those that are being read. Leased must follow for each.
func (o *Fleet) Unaccounted() []keyspace.Range {
	if !o.Surveyed || !o.Awake() || !o.Record.Progress.Provisioned {
		return nil
	}
	ranges := slices.DeleteFunc(o.ledger.due(o.Now, o.Now+timing.Reread), o.Reading)
	for _, r := range ranges {
		at := o.ledger.leaves[r]
		at.asked, o.ledger.reading[r] = at.epoch, true
	}
	return ranges
}

// Reading reports whether a range's leases are being read.
func (o *Fleet) Reading(r keyspace.Range) bool { return o.ledger.reading[r] }

// Reads counts the ranges for which Reading holds.
func (o *Fleet) Reads() int { return len(o.ledger.reading) }

// Leased takes in the outcome of reading a range's leases. They may name nodes that no host knows.
// Unreadable is as lease.Reader gives it.
func (o *Fleet) Leased(r keyspace.Range, found []lease.Record, err error, unreadable ...string) {
	delete(o.ledger.reading, r)
	if _, wanted := o.ledger.unknown[r]; wanted && errors.Is(err, record.ErrDamaged) {
		o.ledger.damaged[r] = err.Error()
	}
	for _, leaf := range found {
		o.ledger.leased(leaf.Value, slices.Contains(unreadable, leaf.Value.Holder.Name), o.Now, o.know)
		if n := o.Node(leaf.Value.Holder.Name); n != nil {
			o.judgeExit(n)
		}
	}
}

// describe brings the nodes' ranges up to date. It replaces slices and never changes one.
func (l *ledger) describe() Coverage {
	for n := range l.touched {
		n.Ranges = slices.Sorted(maps.Keys(n.serves))
		n.Owed = slices.DeleteFunc(slices.Clone(n.Ranges), func(r keyspace.Range) bool { return n.serves[r] })
		n.Share = ShareOf(n.Ranges)
	}
	clear(l.touched)
	c := Coverage{Unheld: l.unheld, Unknown: len(l.unknown) - len(l.damaged)}
	if len(l.damaged) > 0 {
		c.Damage = l.damaged[slices.Min(slices.Collect(maps.Keys(l.damaged)))]
	}
	return c
}

// ShareOf returns the part of the key space that some ranges cover.
func ShareOf(ranges []keyspace.Range) (share float64) {
	for _, r := range ranges {
		share += r.Share()
	}
	return share
}
