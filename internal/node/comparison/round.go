package comparison

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	stored "sluice.dev/sluice/internal/protocol/samples"
)

const (
	// A holder begins samples for turnTime before it lets the next have the set, or for less, so that all who wait have had a turn within lapTime.
	turnTime, lapTime = 50 * time.Millisecond, time.Second
	// idleTick is how often a holder that has no sample looks for one.
	idleTick = 20 * time.Millisecond
	// overtime is how long after its time a round still begins routes and shapes that have had no trial, and patience when it ends whatever it is doing.
	// An order's Extra adds to both.
	overtime, patience = 500 * time.Millisecond, 5 * time.Second
)

// round is a holder's work with one set.
type round struct {
	service *Service
	order   control.ComparisonOrder
	trio    *trio
	stop    context.CancelFunc
	ended   chan struct{}
	// ordered is when the order first came, began when all three processes had started, and until when the round stops beginning samples.
	ordered, began, until time.Time
	// lingered is when a goroutine last kept it from ending early.
	lingered time.Time
	// warmUp is how long the processes may fail before that counts.
	warmUp time.Duration
	// spent is as of this holder's last turn.
	spent ledger
	// unsettled has the samples of the doubts that earlier rounds have left, until they are taken.
	unsettled []*sample
	// purges are the node's as the round began. The order may still list their cells' stored samples.
	purges []purge
	// hasHugeCell says that one of the holder's cells is too large to be tried.
	hasHugeCell bool
	// known adds the round's findings to the order's.
	known compare.Findings
	// shared has the shapes of the latest order, until spent has them.
	shared atomic.Pointer[[]uint32]

	mu    sync.Mutex
	found control.Comparison
	// tried is true for each duty that a trial has met, and false for each that is still owed one.
	tried map[duty]bool
	// stopped says that the round has ended before its work had.
	stopped bool
}

// duty is to try a sample of a shown route, of an event that was refused or of one that was not.
type duty struct {
	route   string
	refused bool
}

// startRound begins once the last round, if any, has ended. If a purge has stopped that in the same order, the new one goes on from there.
// The caller has the service's lock.
func startRound(svc *Service, order control.ComparisonOrder, last *round) *round {
	r := &round{service: svc, order: order, ended: make(chan struct{}), found: control.Comparison{Set: order.Set, Comparing: true, Findings: compare.Findings{}, Missed: map[uint32]string{}, Stored: map[string]bool{}}}
	r.ordered, r.tried, r.purges = time.Now(), map[duty]bool{}, slices.Clone(svc.purges)
	if last != nil && last.order.Set == order.Set {
		<-last.ended
		r.ordered, r.found.Began, r.found.Findings = last.ordered, last.found.Began, last.report().Findings
		r.found.Shapes, r.found.Stored = slices.Clip(last.found.Shapes), maps.Clone(last.found.Stored)
	}
	r.found.WarmUp = svc.kernel.Evidence.WarmUp()
	r.warmUp, r.known = max(order.WarmUp, evidence.WarmUpAfter(r.found.WarmUp)), compare.Findings{}
	r.known.Add(order.Earlier)
	r.known.Add(r.found.Findings)
	resumes := len(order.Settled)+len(r.found.Findings) > 0
	if !resumes {
		svc.samples.dropMade()
	}
	r.oweAll()
	r.trio = newTrio(r)
	var ctx context.Context
	ctx, r.stop = context.WithCancel(svc.kernel.Context())
	go func(last *round) {
		defer close(r.ended)
		defer r.stop()
		if last != nil {
			<-last.ended
		}
		svc.samples.beginRound(resumes)
		err := r.work(ctx)
		r.trio, r.unsettled = nil, nil // They have the names of cells, which may be purged.
		r.with(func(found *control.Comparison) {
			r.stopped = ctx.Err() != nil
			found.Comparing, found.Broken = r.stopped, err != nil && !r.stopped
		})
	}(last)
	return r
}

func (r *round) with(f func(*control.Comparison)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(&r.found)
}

func (r *round) cutShort() (stopped bool) {
	r.with(func(*control.Comparison) { stopped = r.stopped })
	return stopped
}

func (r *round) report() (report *control.Comparison) {
	r.with(func(found *control.Comparison) {
		report = new(*found)
		report.Findings, report.Owed = compare.Findings{}, []string{}
		report.Findings.Add(found.Findings)
		report.Missed, report.Stored = maps.Clone(found.Missed), maps.Clone(found.Stored)
		for d, tried := range r.tried {
			if !tried {
				report.Owed = append(report.Owed, d.route)
			}
			if !tried && !d.refused {
				report.OwedServed = append(report.OwedServed, d.route)
			}
		}
	})
	return report
}

// errOverdue ends a round whose last trials are slow. What it has found stands, and its report says what is left.
var errOverdue = errors.New("the comparison is overdue")

func (r *round) work(ctx context.Context) (err error) {
	r.unsettled = r.service.doubts.toTry(r.known, r.order.Settled)
	if err := r.trio.open(ctx); err != nil {
		return err
	}
	if err := r.trio.warmUp(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, r.order.For+max(r.order.Extra, r.floorTime())+patience, errOverdue)
	defer cancel()
	// A slow start comes out of the round's time, but leaves it at least half.
	r.began, r.spent = time.Now(), r.service.samples.headStart(r.order.Settled, r.order.Shapes)
	r.until = r.began.Add(r.order.For - min(r.began.Sub(r.ordered), r.order.For/2))
	defer func() {
		if errors.Is(context.Cause(ctx), errOverdue) {
			err = nil
			r.noteUntried()
		}
		if err == nil {
			r.noteUnsampled()
		}
		r.noteCovered()
	}()
	// Safeguard: each shape of request is tried.
	r.service.samples.require(func(s *sample) bool { return s.served != "" })
	r.sampleCells(ctx)
	r.oweAll()
	for {
		r.takeShared()
		late := time.Since(r.until)
		if late >= r.shapeTime() {
			r.giveUpShapes()
		}
		switch {
		case late >= overtime+r.order.Extra && !r.isToppingUp(late):
			r.noteUntried()
			return r.trio.compareLeftovers(ctx)
		case len(r.unsettled) > 0 || r.service.samples.has(r.spent, late >= 0 || r.hasEnough()), r.isToppingUp(late):
			err = r.takeTurn(ctx)
		case late >= 0, r.mayEndEarly(ctx): // A sample that comes from now on has come after the round.
			return r.trio.compareLeftovers(ctx)
		default:
			err = clock.Sleep(ctx, clock.System(), idleTick)
		}
		if err != nil {
			return err
		}
	}
}

// owe says that the round is unfinished until a duty has been met.
func (r *round) owe(d duty) {
	r.with(func(*control.Comparison) {
		if !r.tried[d] {
			r.tried[d] = false
		}
	})
}

func (r *round) oweAll() {
	for _, s := range r.service.samples.onePerSort() {
		r.owe(duty{s.shownRoute(), s.served.Refuses()})
	}
}

func (r *round) noteSkip(route string, why compare.Skip) {
	r.with(func(found *control.Comparison) { found.Findings.Note(route, compare.Observation{Skip: why}) })
}

// noteStored reports that a sample has run, if it is a stored one.
func (r *round) noteStored(s *sample, counted bool) {
	if s.stored != nil {
		r.with(func(found *control.Comparison) {
			found.Stored[s.stored.Object] = found.Stored[s.stored.Object] || counted
		})
	}
}

// noteUntried notes the routes and shapes that have had no trial in the set, once time has run out.
func (r *round) noteUntried() {
	all := &r.service.samples
	r.giveUpShapes()
	for s := all.take(r.spent, true); s != nil; s = all.take(r.spent, true) {
		r.spent[account(s.route, s.served)]++
		r.noteSkip(s.shownRoute(), compare.NoTime)
	}
}

// noteUnsampled notes the routes that the node knows of and has no sample of.
func (r *round) noteUnsampled() {
	all := &r.service.samples
	if all.isCrowded() {
		r.with(func(found *control.Comparison) {
			found.Findings.Add(compare.Findings{compare.OtherRoutes: {Crowded: true}})
		})
	}
	for _, known := range r.service.kernel.Evidence.History(nil, false).Named {
		if known.Work == evidence.Requests && !all.hasRoute(known.Route) {
			r.noteSkip(known.Route, compare.NoSample)
		}
	}
}

// next returns nil if no sample is to be tried now.
func (r *round) next() *sample {
	r.takeShared()
	late := time.Since(r.until)
	if r.isToppingUp(late) {
		return r.service.samples.takeBelow(r.spent, r.order.Floor)
	}
	if late >= overtime+r.order.Extra {
		return nil
	}
	if len(r.unsettled) > 0 {
		first := r.unsettled[0]
		r.unsettled = r.unsettled[1:]
		r.service.samples.takeOwn(first)
		return first
	}
	return r.service.samples.take(r.spent, late >= 0 || r.hasEnough())
}

// takeTurn compares samples until the turn's time is up.
func (r *round) takeTurn(ctx context.Context) (err error) {
	turn, err := r.trio.old.AwaitTurn(ctx)
	if err != nil {
		return err
	}
	maps.Copy(r.spent, turn.Spent)
	turn.Spent = ledger{}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		err = errors.Join(err, r.trio.old.Yield(ctx, turn))
	}()
	ends := time.Now().Add(min(turnTime, lapTime/time.Duration(turn.Waiting+1)))
	for next, isPartner := r.next(), false; next != nil; {
		if err := r.weighOnce(ctx, next, turn.Spent); err != nil {
			return err
		}
		began := time.Now()
		cellBytes, skip, err := r.trio.compare(ctx, next)
		// A probe must not cost a route the turns of its other samples.
		began = began.Add(r.trio.inProbes)
		r.charge(turn.Spent, time.Now().Add(-r.trio.inProbes), probing)
		if own := account(next.route, next.served); err == nil && !skip.SaysNothing() { // Otherwise the route has yet to have its trial.
			if (r.spent[own] == 0 || isPartner) && began.Before(r.until) { // A slow route's first trials must not use up the others' time.
				r.until = r.until.Add(max(time.Since(began)-max(r.order.For/4, overtime), 0))
			}
			if next.wasServed() {
				r.spent[trials+next.route]++
				turn.Spent[trials+next.route]++
			}
			shape := shapeOf(next.route, next.sort)
			r.charge(turn.Spent, began, own, r.noteShape(shape))
			// Safeguard: a sample on a later state covers no stored one.
			if r.trio.compared && next.stored == nil && !r.trio.sample.outdated {
				r.charge(turn.Spent, began, r.noteShape(covered(shape)))
			}
		} else if errors.Is(context.Cause(ctx), errOverdue) {
			r.noteCutOff(next)
		}
		if cellBytes > smallCellBytes {
			r.charge(turn.Spent, began, largeCells)
		} else {
			r.charge(turn.Spent, began, comparing)
		}
		if err != nil {
			return err
		}
		var partner *sample
		// Safeguard: a sample is followed by another cell's.
		if r.trio.compared && !isPartner {
			partner = r.takePartner(r.trio.sample)
		} else if r.trio.compared {
			r.charge(turn.Spent, began, paired+next.route)
		}
		if next, isPartner = partner, partner != nil; !isPartner && time.Now().Before(ends) {
			next = r.next()
		}
	}
	return nil
}

// charge adds the time since an instant to some accounts, of the round and of its present turn.
func (r *round) charge(turn ledger, since time.Time, accounts ...string) {
	took := time.Since(since)
	for _, account := range accounts {
		r.spent[account] += took
		turn[account] += took
	}
}

// Each trial carries all of its cell's bytes, and reads them all after a write. So larger cells than smallCellBytes share an account in the ledger.
const (
	smallCellBytes = stored.SmallBytes
	largeCells     = "(large cells)"
)

// maxCellBytes is the size of the largest cell that may be tried now. Large ones get a quarter of the set's time, in the round's first half,
// and beyond that only a route's first trial, and a new migration's on one of each size.
func (r *round) maxCellBytes(s *sample) int64 {
	needed := r.spent[account(s.route, s.served)] == 0 || s.sort.migratesLarge() && r.service.samples.isDue(s, r.spent)
	if !needed && (r.spent[largeCells] >= r.order.For/4 || time.Until(r.until) < r.order.For/2) {
		return smallCellBytes
	}
	return r.service.largestCell()
}

// migrationOf returns a sample that only migrates the cell of another.
func migrationOf(s sample) sample {
	return sample{route: migrationsRoute, image: s.image, proof: s.proof, trial: sealed.Trial{Task: sealed.Migrate, Cell: s.image.Info.Name, Patience: patienceAfter(0)}}
}
