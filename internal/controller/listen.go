package controller

import (
	"context"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/samples"
)

// link is the means of asking a node.
type link struct {
	// Node is nil until the node has an address.
	control.Node
	// ctx ends when the node is gone, and with it every order that depends on the node.
	ctx     context.Context
	cancel  context.CancelFunc
	poke    clock.Bell
	hurried bool
	// next has the question that is about to be sent. resting says that the last one has had its answer, and again that it was made too early to count.
	resting, again bool
	next           chan question
	// unreserve stops debiting its host for it, once what it uses shows there.
	unreserve func()
	// purges is the Purges of the last report that the purger was told of.
	purges uint64
	// statements counts those that the node has reported.
	statements int
	atlas      atlasSent
	// samples answers the offers of its last report.
	samples samples.Order
}

func (r *runner) link(n *observe.Node) *link {
	if r.links[n] == nil {
		ctx, cancel := context.WithCancel(r.ctx)
		r.links[n] = &link{ctx: ctx, cancel: cancel, poke: clock.NewBell(), next: make(chan question, 1), unreserve: func() {}}
	}
	return r.links[n]
}

// listen starts whatever asking is needed and not yet going on: of nodes, of their logs, and of leases.
func (r *runner) listen() {
	for _, n := range r.known.Nodes {
		if n.Addr != "" && !n.Gone() && r.link(n).Node == nil {
			l := r.link(n)
			l.Node = r.term.config.DialNode(r.id, n.Addr, r.policy.Confined)
			r.term.spawn(func() { r.poll(n, l) })
		}
		if r.known.Watched(n) && !r.watching[n] {
			r.watching[n] = true
			name, from := n.Name, n.LogNext()
			r.term.spawn(func() { r.watchLog(n, name, from) })
		}
		if r.known.Stuck(n) && !n.Probe.Begun {
			n.Probe.Begun = true
			name := n.Name
			r.term.spawn(func() { r.probe(n, name) })
		}
		if r.known.LookingUp(n) {
			name := n.Name
			r.term.spawn(func() { r.readNumber(n, name) })
		}
	}
	if r.known.Reads() >= parallelReads {
		return
	}
	if ranges := r.known.Unaccounted(); len(ranges) > 0 {
		r.term.spawn(func() { r.readLeases(ranges) })
	}
}

func (r *runner) order(n *observe.Node) control.Order {
	head := r.decision.Head
	head.Target, head.Clock = n.Name, r.term.config.Calendar.Tell()
	if head.History != nil {
		head.History = new(r.restorer.Notice().History(*head.History))
	}
	return head
}

// question is an order for a report, which was made at asked.
type question struct {
	order control.ReportOrder
	asked time.Duration
}

// pose makes a node's next question, unless it has one.
func (r *runner) pose(n *observe.Node, l *link) {
	if o := r.known; len(l.next) == 0 {
		order := o.Asking(n, r.order(n))
		order.Rehearsal, order.Relays = r.decision.Memo.Rehearsal.Orders[n.Name], r.relaysFor(n)
		order.Comparison, order.Samples = r.decision.Memo.Comparison().Orders[n.Name], r.samples.orderFor(l)
		order.Migrate, order.AtRest = r.migrating.orderFor(n), r.decision.AtRest
		order.Atlas, order.RewriteLeases = r.atlasFor(n, l), r.wills == someOlder
		order.Restores = r.restorer.Notice()
		if !r.policy.Confined {
			order.KnownStatements = new(l.statements)
		}
		l.resting, l.again = false, false
		l.next <- question{order, o.Now}
	}
}

// askAll has nodes asked for their reports now. It makes all their questions at once, or the last would queue behind the first answers.
func (r *runner) askAll(nodes []*observe.Node) {
	posed := make(map[*link]bool, len(nodes))
	for _, n := range nodes {
		switch l := r.links[n]; {
		case l == nil, posed[l]:
		case !l.resting:
			l.again = true
		default:
			r.pose(n, l)
			posed[l] = true
			l.poke.Ring()
		}
	}
}

// poll asks a node for reports until it is gone.
func (r *runner) poll(n *observe.Node, l *link) {
	t, o := r.term, r.known
	for failures := 0; l.ctx.Err() == nil; {
		outOfTurn := len(l.next) > 0
		if !outOfTurn {
			r.note(func() { r.pose(n, l) })
		}
		q := <-l.next
		order, asked := q.order, q.asked
		ctx, cancel := t.timeout(l.ctx, timing.Evidence)
		stop := t.config.Clock.AfterFunc(timing.SlowAnswer, r.wake.Ring)
		report, err := l.Report(ctx, order)
		stop()
		cancel()

		var pause time.Duration
		r.note(func() {
			if l.ctx.Err() != nil {
				return
			}
			if l.resting = true; l.again {
				l.poke.Ring()
			}
			good, awaited := o.Answered(n, order, asked, &report, err)
			if failures++; !good {
				pause = min(o.PollPause(n), timing.Repoll.After(failures))
				return
			}
			if order.KnownStatements != nil {
				l.statements = *order.KnownStatements + len(report.Statements)
				r.heardStatements(n.Release, report.Statements)
			}
			if order.Samples != nil {
				r.samples.hear(n, l, report.Offers)
			}
			report.Statements, report.Offers = nil, nil
			r.traceReport(n, awaited || l.hurried)
			if order.KnownRanges == 0 {
				l.unreserve()
			}
			if awaited || l.hurried {
				r.wake.Ring()
			}
			failures, pause, l.hurried = 0, asked+o.PollPause(n)-o.Now, false
			if outOfTurn {
				pause -= o.Stagger(n)
			}
		})
		if r.policy.Confined { // Its code could otherwise have itself asked without a pause.
			t.sleep(l.ctx, timing.PollHurried, nil)
		}
		t.sleep(l.ctx, pause, l.poke)
	}
}

// hurry brings a node's next report forward.
func (r *runner) hurry(l *link) {
	if l != nil && !l.hurried {
		l.hurried = true
		r.term.config.Clock.AfterFunc(timing.PollHurried, l.poke.Ring)
	}
}

// watchLog looks at the head of a node's log for as long as that is wanted.
func (r *runner) watchLog(n *observe.Node, name string, from uint64) {
	t := r.term
	for failures, wanted := 0, true; wanted && r.ctx.Err() == nil; {
		asked := t.now()
		ctx, cancel := t.stretchedTimeout(r.ctx, timing.Look.After(failures+1), timing.LookTrips)
		next, err := r.logHead(ctx, name, from)
		cancel()
		var pause time.Duration
		r.learn(func() {
			if wanted = r.known.Watched(n); !wanted {
				n.Log = observe.LogWatch{}
				delete(r.watching, n)
			} else if err != nil {
				failures++
			} else {
				r.known.Looked(n, next, asked)
			}
			from, pause = max(from, n.Log.Next), r.known.LookPause(n, len(r.watching))
		})
		r.restAfterLook(n, pause)
	}
}

// restAfterLook waits for pause, and then for as long as the next look at a node is held.
func (r *runner) restAfterLook(n *observe.Node, pause time.Duration) {
	for began, held := r.term.now(), true; held && r.ctx.Err() == nil; pause = timing.LookFast {
		r.term.sleep(r.ctx, pause, nil)
		r.note(func() { held = r.known.LookHeld(n, len(r.watching), r.term.now()-began) })
	}
}

// readNumber looks up a node's number in its record. If that is missing or damaged, a fencer will say so.
func (r *runner) readNumber(n *observe.Node, name string) {
	found, _ := record.Read[nodelog.State](r.ctx, r.data, nodelog.StateKey(name))
	// Safeguard: reading a dead node's number.
	r.learn(func() { r.known.LookedUp(n, found.Value.Release) })
}

// leaseRead is the outcome of reading a range's leases.
type leaseRead struct {
	span  keyspace.Range
	found []lease.Record
	err   error
	// unreadable has those of the holders whose records are missing or corrupt.
	unreadable []string
}

// readLeases looks up ranges that nobody reports. It takes in their leases together, so that one order can recover
// all of a node's. But a read that goes on and on holds up only its own range.
func (r *runner) readLeases(ranges []keyspace.Range) {
	t := r.term
	reads, all := make(chan leaseRead, len(ranges)), clock.NewBell()
	t.spawn(func() {
		reader := lease.NewReader(r.data)
		_ = each(ranges, parallelReads, func(span keyspace.Range) error { // Each failure is kept with its range.
			found, err := r.leaves(reader, span)
			reads <- leaseRead{span, found, err, reader.Unreadable(found)}
			return nil
		})
		all.Ring()
	})
	for left := len(ranges); left > 0 && t.sleep(r.ctx, timing.Reread, all); {
		r.learn(func() {
			stuck := len(reads) == 0
			for ; len(reads) > 0; left-- {
				read := <-reads
				r.known.Leased(read.span, read.found, read.err, read.unreadable...)
			}
			if i := slices.IndexFunc(ranges, r.known.Reading); stuck && i >= 0 {
				r.known.Trouble, r.known.TroubleAt = "the store does not give "+lease.Key(ranges[i]), r.known.Now
			}
		})
	}
}

// leaves reads a range's leases. Confined code can write its own, so no address in one is dialled.
func (r *runner) leaves(reader *lease.Reader, span keyspace.Range) ([]lease.Record, error) {
	if !r.policy.Confined {
		return reader.Leaves(r.ctx, span)
	}
	found, err := lease.ReadPreview(r.ctx, r.data)
	if found.Value.Holder.Addr = ""; err != nil {
		return nil, err
	}
	return []lease.Record{found}, nil
}
