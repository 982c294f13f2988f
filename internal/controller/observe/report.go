package observe

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Pair is two of a node's reports, the later of which was asked for at Asked.
type Pair struct {
	Before, After *control.Report
	Asked         time.Duration
}

// advance takes in a report that is at least span younger than the last.
func (p *Pair) advance(n *Node, span time.Duration) {
	if p.After == nil || n.Report.Uptime-p.After.Uptime >= span {
		*p = Pair{p.After, n.Report, n.Asked}
	}
}

func (p Pair) span() (before, after *control.Report, seconds float64) {
	before, after = cmp.Or(p.Before, &nothing), cmp.Or(p.After, &nothing)
	return before, after, max(after.Uptime-before.Uptime, timing.Sample).Seconds()
}

// Rate returns the node's requests a second between the two.
func (p Pair) Rate() float64 {
	before, after, span := p.span()
	return float64(after.Traffic.Requests-before.Traffic.Requests) / span
}

// RangeRates returns those of each range in the later one.
func (p Pair) RangeRates() map[keyspace.Range]float64 {
	before, after, span := p.span()
	byRange := make(map[keyspace.Range]float64, len(after.Storage.Loads))
	for _, l := range after.Storage.Loads {
		byRange[l.Range] = float64(l.Requests) / span
	}
	for _, l := range before.Storage.Loads {
		// A count that fell has started again, because the range left and came back.
		if rate, held := byRange[l.Range]; held && rate >= float64(l.Requests)/span {
			byRange[l.Range] -= float64(l.Requests) / span
		}
	}
	return byRange
}

// RateOfRanges returns the sum of RangeRates, if the reports have counted just these ranges.
func (p Pair) RateOfRanges(ranges []keyspace.Range) (perSecond float64, ok bool) {
	before, after, span := p.span()
	was, is := before.Storage.Loads, after.Storage.Loads
	same := func(l control.RangeLoad, r keyspace.Range) bool { return l.Range == r }
	if !slices.EqualFunc(is, ranges, same) || len(was) > 0 && !slices.EqualFunc(was, ranges, same) {
		return 0, false
	}
	var requests uint64
	for i := range is {
		requests += is[i].Requests
		if len(was) > 0 && is[i].Requests >= was[i].Requests {
			requests -= was[i].Requests
		}
	}
	return float64(requests) / span, true
}

// Counted reports whether a node's Census is newer than both the deploy and the last change of its ranges.
func (o *Fleet) Counted(n *Node) bool {
	return n.Census != nil && n.Census.Nonce > n.Changed && n.censusAsked >= o.Deployed
}

// Asking notes that a node is about to be asked for a report, and returns the question.
func (o *Fleet) Asking(n *Node, head control.Order) control.ReportOrder {
	o.nonce++
	loadsDue := n.Loads.After == nil || o.Since(n.Loads.Asked) >= timing.Load
	censusDue := o.Record.Spec.Rollout.Watch > 0 && !o.Counted(n) // Only a small canary needs one.
	steady := n.Holds() && o.Moving == 0
	order := control.ReportOrder{
		Order: head, Nonce: o.nonce, NoneAwaited: n.Involved == 0, WithLoads: steady && (loadsDue || censusDue || o.awaitsCount(n) || o.wantsLoads(n)),
		KnowsMigrations: n.Said().Migrations.Tried, KnownRanges: n.Said().Storage.RangesVersion,
	}
	if n.hint != nil {
		order.Successor, n.hint = n.hint, nil
	}
	order.LiveTaskNodes, order.RetryFailedFor = o.runningTasks(n.Said().TaskNodes), o.mayMendWork()
	order.DeadNodes = o.deathsFor(n)
	order.FeedURL, order.LeastEpoch = new(o.Record.FeedURL()), o.Record.LeastEpoch()
	if at, found := slices.BinarySearchFunc(o.Hosts, n.Host, func(h Host, name string) int { return cmp.Compare(h.Name, name) }); found {
		order.ReliefExpected, order.HostQueues = o.Hosts[at].Slow.ReliefExpected, o.Hosts[at].Allowance.Queueing
	}
	o.askEvidence(n, &order)
	n.SilentSince = cmp.Or(n.SilentSince, o.Now)
	return order
}

// Answered takes in the outcome of Asking. It reports whether the report is good, and whether a plan
// may be waiting for it. Of a round of fresh evidence only the last is, since a plan costs more than a report.
func (o *Fleet) Answered(n *Node, order control.ReportOrder, asked time.Duration, report *control.Report, err error) (good, awaited bool) {
	good = err == nil && report.Node == order.Target && report.Nonce == order.Nonce
	n.TasksLost = n.TasksLost && !good
	if good && report.Finishing > 0 {
		o.finishing(n)
		return false, false
	}
	good = good && report.Storage.RangesVersion != 0
	if n.Garbled = err == nil && !good; !good {
		return false, false
	}
	last, slow := n.Report, o.Since(n.SilentSince) >= timing.SlowAnswer
	awaited = last == nil || last.Nonce <= n.Changed || slow
	if last != nil && slow {
		// When a whole process has stalled, every handler in it is overdue for a moment.
		report.Traffic.Stuck = min(report.Traffic.Stuck, last.Traffic.Stuck)
	}
	awaited, n.lookup = o.numbered(n, report.Release) || awaited, unread
	if order.KnowsMigrations {
		report.Migrations.List = last.Migrations.List
	}
	o.clean(order, report)
	o.dateDamage(n, &report.Storage)
	o.count(n, report)
	n.Outcomes = n.withTraffic(n.Said().Traffic.Users, report.Traffic.Users, last == nil, o.Now)
	n.Refusals = n.Refusals.withTraffic(n.Said().Unserved(), report.Unserved(), last == nil, o.Now)
	if report.Traffic.WorkErrors() > n.Said().Traffic.WorkErrors() && last != nil {
		o.noteFailedWork(n)
	}
	o.takeEvidence(n, order, report)
	if report.Storage.RangesVersion != order.KnownRanges {
		awaited = true
		o.holds(n, report.Storage.Ranges)
	}
	unseen := o.movedUnseen(n, report)
	report.Storage.Ranges, report.Evidence = nil, nil // Both have been taken in.
	o.suspensions(n, report)
	n.followUnreadPack(report)
	o.tasksLost(report.DeadTaskNodes)
	// A node's time to exit runs from the last lease that it moved. A preview's code could count down for ever.
	// Safeguard: time for an emptied node to move its leases.
	if n.Retiring != 0 && !o.Confined && report.Storage.Unsettled < n.Said().Storage.Unsettled {
		n.Retiring = o.Now
	}
	// Safeguard: a recovery that gets on is not late.
	if !o.Confined && report.Storage.RecoverySteps > n.Said().Storage.RecoverySteps {
		n.GotOn = o.Now
	}
	n.Report, n.Asked, n.SilentSince = report, asked, 0
	if unseen {
		o.raiseBarrier(false, false)
	} else if report.Nonce > o.Barrier {
		awaited = o.heard(n) || awaited
	}
	// Safeguard: no flood from a node that serves nothing.
	if (n.Lagging() || report.Storage.FallenBehind) && n.reportsRanges() {
		// Safeguard: no flood without bytes.
		if o.Lagged[n.Release] = o.Now; report.Storage.FallenBehind {
			o.Flooded[n.Release] = o.Now
		}
	}
	o.Step.hear(n, &report.Storage)
	if n.Usage.advance(n, timing.Sample/2); order.WithLoads {
		n.Loads.advance(n, timing.Load)
		n.Census, n.censusAsked = report, asked
	}
	o.followStrain(n, order.WithLoads)
	return true, awaited
}

// runningTasks returns those of the named nodes that have just said that they have tasks.
func (o *Fleet) runningTasks(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		switch n := o.Node(name); {
		case n == nil || n.Gone():
			return true
		case n.Finishing != 0:
			return o.Since(n.Retiring) > timing.Evidence
		default:
			return n.Said().Traffic.OldestTask == 0 || o.Since(n.Asked) > timing.Evidence
		}
	})
}

func (o *Fleet) tasksLost(names []string) {
	for _, name := range names {
		if n := o.Node(name); n != nil {
			n.TasksLost = true
		}
	}
}

// finishing takes in that a node has retired, perhaps for an earlier leader, and waits for its tasks. A preview's get no grace.
// The node bounds that wait itself, since only it knows whether their cells are still taking their results.
func (o *Fleet) finishing(n *Node) {
	if o.Confined || n.Holds() {
		return
	}
	delete(o.unheard, n)
	n.Finishing, n.Retiring = cmp.Or(n.Finishing, o.Now), o.Now
}

func (o *Fleet) holds(n *Node, held []control.Held) {
	o.news.Routes = append(o.news.Routes, o.ledger.reported(n, held, o.Now+timing.Transit)...)
	if len(n.serves) > 0 {
		n.Retiring, n.servingSince = 0, cmp.Or(n.servingSince, o.Now)
	}
}

// suspensions tells of the cells that a node has suspended since its last report.
func (o *Fleet) suspensions(n *Node, report *control.Report) {
	for _, s := range report.Suspended {
		same := func(known control.Suspension) bool { return known.Cell == s.Cell }
		if !slices.ContainsFunc(n.Said().Suspended, same) {
			o.tell(n, "suspend", Describe(s))
		}
	}
}

// Describe says what a suspension means, for people.
func Describe(s control.Suspension) string {
	if s.Deaths == 0 {
		return fmt.Sprintf("cell %.200q is suspended until its handlers that ran out of time return", s.Cell)
	}
	return fmt.Sprintf("cell %.200q is suspended for %s more, after %d nodes died while it ran", s.Cell, s.Left.Round(time.Second), s.Deaths)
}

// movedUnseen reports whether ranges may have moved since the barrier, by an order
// that was given up on or that an earlier leader gave.
func (o *Fleet) movedUnseen(n *Node, report *control.Report) bool {
	last := n.Report
	if last == nil {
		return o.Record.Progress.MayBeGiving(n.Name)
	}
	was, is := &last.Storage, &report.Storage
	changed := is.RangesVersion != was.RangesVersion || is.Moving != was.Moving || is.Abandoned < was.Abandoned
	explained := n.Involved > 0 || n.explained && last.Nonce <= n.Changed
	return changed && !explained
}

// raiseBarrier notes that ranges have just moved. Once none is moving, it has every node that may hold one asked for new evidence.
// Planned says that a step has gone as it should, so that most nodes have nothing new to report.
func (o *Fleet) raiseBarrier(calm, planned bool) {
	o.Settled, o.Barrier = o.Now, o.nonce
	if !calm {
		o.Disturbed = o.Now
	}
	if o.Moving > 0 {
		return
	}
	clear(o.unheard)
	o.gathering = cmp.Or(o.gathering, o.Now)
	callsRoll := planned && o.pastCanary()
	for _, n := range o.Nodes {
		if n.Idle() && len(n.serves) == 0 {
			continue
		}
		if callsRoll && o.onRoll(n) {
			o.news.Call = append(o.news.Call, n)
		} else {
			o.news.Ask = append(o.news.Ask, n)
		}
		if n.Report != nil && !n.Gone() && n.Retiring == 0 {
			o.unheard[n] = true
		}
	}
}

// Gathering returns how much longer a plan should wait for the answers that follow a step. It could take no step without them, and would hold them up.
// Once a rollout's steps follow each other at once, a plan also waits for the step itself. So one plan deals with all the starts and exits of a step.
func (o *Fleet) Gathering() time.Duration {
	// A rollback's steps wait for their starts, so those must not wait for a plan.
	if left := o.Step.began + timing.BusyTick - o.Now; left > 0 && o.Moving > 0 && o.Record.Newest().RollbackTo == 0 && o.pastCanary() {
		return left
	}
	if len(o.unheard) == 0 || o.gathering == 0 {
		return 0
	}
	return max(timing.Round, time.Duration(len(o.Nodes))*timing.RoundPerNode) - o.Since(o.gathering)
}

// ReadyOn returns when a node of a release last gave a first report on a host, or zero.
func (o *Fleet) ReadyOn(host string, release int) time.Duration { return o.readyOn[release][host] }

func (o *Fleet) noteReady(n *Node) {
	n.Ready, n.ReadyBefore = o.Now, o.ReadyOn(n.Host, n.Release)
	if o.readyOn[n.Release] == nil {
		o.readyOn[n.Release] = map[string]time.Duration{}
	}
	o.Ready[n.Release], o.readyOn[n.Release][n.Host] = o.Now, o.Now
}

// count adds the requests since a node's last report to its release's tally.
func (o *Fleet) count(n *Node, report *control.Report) {
	if n.Report == nil {
		if o.noteReady(n); o.Pardons(n.Release) > 0 {
			return // What a release did before it was pardoned must not count against it again.
		}
	}
	more, tally := judge.Between(n.Said().Traffic, report.Traffic), o.Tallies[n.Release]
	if tally.All.Add(more); n.Report != nil {
		tally.Recent.Add(more)
	}
	o.Tallies[n.Release] = tally
}
