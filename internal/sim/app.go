package sim

import (
	"cmp"
	"context"
	"slices"
	"time"

	"sluice.dev/sluice/internal/engine/owner"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// A program's digest says how it behaves. Any other than these is as good.
const (
	good = "good"
	// These never serve: a host cannot fetch it, it exits while starting, or it never reports.
	missing, abort, unready = "missing", "abort", "unready"
	// These go wrong at each real request, in ways that a rehearsal does not show.
	failing, crashing, hanging, slow, badMigration = "errors", "crash", "hang", "slow", "migration"
	// cold is slow for its first second, and clinging does not exit when told to.
	cold, clinging = "cold", "clinging"
	// These fail or crash at each read, which a rehearsal shows. badWrites fails only its writes, which are a tenth of the requests.
	badReads, crashingReads, badWrites = "bad-reads", "crashing-reads", "bad-writes"
	// badReturns fails in the ranges that its node has been given since it took a rollback's number.
	badReturns = "bad-returns"
	// Each program whose name begins with this adds a migration of its own. badBlank's fails on an empty database and badCell's on
	// oddCell, until that is repaired. badCheck's harms oddCell in a way that only its Check sees.
	migrating                   = "schema"
	badBlank, badCell, badCheck = "schema-bad-blank", "schema-bad-cell", "schema-bad-check"
)

// load is what the modelled apps are given to do. The simulation's mu guards it.
type load struct {
	// rate is the requests a second that each serving node gets, and cpu the cores that a fleet uses.
	rate, cpu float64
	// fleetRate is more requests, which are spread evenly over the key space. A tenth of those are writes.
	fleetRate float64
	// repaired says that oddCell is no longer odd.
	repaired bool
	// spoil makes the later nodes of one program behave as those of another.
	spoil map[string]string
	// cutsAndSpoils says that a node of such a program may fall silent, and so be rescued from while it lives.
	cutsAndSpoils bool
	// tamper, if set, may change or fail each report.
	tamper func(*node, *control.Report) error
	// lastRecovery is the last order to give a lost node's ranges to others.
	lastRecovery control.RecoverOrder
	// recoveryRefusal, if set, is how nodes answer every order to recover a node or to delete its log.
	recoveryRefusal error
	// compared is set before any controller starts, if releases are to be compared.
	compared *comparisons
}

// app only counts: at each report, it adds what a real one would have done since the last.
type app struct {
	// program is how digest behaved when the node started.
	digest, program string
	counted         time.Duration
	requests        float64
	// spread counts its part of fleetRate.
	spread          float64
	rehearsal       rehearsal
	active, visited time.Duration
	traffic         control.Traffic
	cpu             time.Duration
	nextWake        int64
	returned        returned
	// answered has the reports from which it answered the last few roll calls.
	answered []control.Report
	// timerEvery, unless zero, is the period of a timer that keeps setting itself.
	timerEvery time.Duration
}

// behaviour returns how a program's nodes behave from now on.
func (s *simulation) behaviour(program string) (behaviour string) {
	s.set(func() { behaviour = cmp.Or(s.spoil[program], program) })
	return behaviour
}

// plight says how badly a node's cells need another release.
type plight int

const (
	served   plight = iota
	crashed         // The node has crashed, but another of its program could serve them.
	stranded        // It is dead, and no other could.
)

func (s *simulation) plightOf(name string) plight {
	n := s.node(name)
	if n == nil || !s.isLost(n) {
		return served
	}
	if s.cannotServe(n.digest) {
		return stranded
	}
	found := served
	s.set(func() {
		if n.program == crashing {
			found = crashed
		}
	})
	return found
}

// isLost reports whether a node is dead. In a run that cuts nodes off and also has programs stop starting, it is enough that such a program's node is fenced.
func (s *simulation) isLost(n *node) (lost bool) {
	s.set(func() { lost = s.cutsAndSpoils && n.fenced && s.spoil[n.digest] == abort })
	return lost || n.Dead()
}

// cannotServe reports whether no node of a program stays up.
func (s *simulation) cannotServe(program string) bool {
	return slices.Contains([]string{missing, abort, unready, crashing, crashingReads}, s.behaviour(program))
}

func (s *simulation) reporter(n *node) func(*owner.Engine, context.Context, control.ReportOrder) (control.Report, error) {
	return func(e *owner.Engine, ctx context.Context, o control.ReportOrder) (control.Report, error) {
		return s.describe(ctx, n, e, o, true)
	}
}

// describe makes a node's report. One for a roll call carries no orders, and so leaves a rehearsal and a comparison as they are.
func (s *simulation) describe(ctx context.Context, n *node, e *owner.Engine, o control.ReportOrder, withOrders bool) (control.Report, error) {
	o.WithLoads = true
	r, err := e.Report(ctx, o)
	if err != nil {
		return r, err
	}
	if withOrders {
		s.rehearse(n, o.Rehearsal, &r)
		s.compare(n, o.Comparison, &r)
	}
	var crashed bool
	s.set(func() {
		if crashed = n.report(&r, s.load, s.Now()); o.WithEvidence {
			r.Evidence = evidenceOf(r.Traffic, n.writes(), o.KnownEvidence)
			n.returned.split(r.Evidence)
		}
		if s.tamper != nil {
			err = s.tamper(n, &r)
		}
	})
	if crashed {
		n.exit(false)
	} else if err == nil {
		s.oracle.reported(r)
	}
	return r, err
}

func (a *app) report(r *control.Report, l load, now time.Duration) (crashed bool) {
	counted := a.traffic
	var share float64
	for i, load := range r.Storage.Loads {
		share += load.Range.Share()
		r.Storage.Loads[i].Requests += uint64(l.fleetRate * load.Range.Share() * r.Uptime.Seconds())
	}
	elapsed := now - a.counted
	if a.counted == 0 || share == 0 {
		elapsed = 0
	}
	before, wrote := uint64(a.requests), a.writes()
	a.spread += l.fleetRate * share * elapsed.Seconds()
	a.counted, a.requests = now, a.requests+(l.rate+l.fleetRate*share)*elapsed.Seconds()
	a.cpu += time.Duration(l.cpu * share * float64(elapsed))
	more, bucket := uint64(a.requests)-before, 2
	switch a.program {
	case failing, badReads:
		a.traffic.Errors += more
	case badWrites:
		a.traffic.Errors += a.writes().Errors - wrote.Errors
	case badMigration:
		a.traffic.Errors, a.traffic.MigrationFailures = a.traffic.Errors+more, a.traffic.MigrationFailures+more
	case slow:
		bucket = 12
	case cold:
		if a.requests <= l.rate {
			bucket = 12
		}
	case hanging:
		a.traffic.Stuck, more = int(max(a.requests-2*l.rate, 0)), 0
	}
	if more > 0 {
		a.active, a.visited = now, now
	}
	if a.timerEvery > 0 && share > 0 {
		a.active = max(a.active, now.Truncate(a.timerEvery))
	}
	a.traffic.Requests += more
	if failed := a.returned.count(r, share, a.traffic.Requests-counted.Requests, a.traffic.Errors-counted.Errors, a.program); a.program == badReturns {
		a.traffic.Errors += failed
	}
	a.traffic.Latency[bucket] += more
	a.traffic.Idle, a.traffic.Unvisited = now-a.active, now-a.visited
	r.Traffic, r.Usage = a.traffic, control.Usage{CPU: a.cpu, Cores: 1}
	r.Traffic.Users = evidence.Share{Hits: r.Traffic.Errors, Of: r.Traffic.Requests} // All of the simulated work is users'.
	r.Storage.NextWake = cmp.Or(a.nextWake, r.Storage.NextWake)
	return (a.program == crashing || a.program == crashingReads) && more > 0
}

// writes is the part of the app's traffic that is writes.
func (a *app) writes() (t control.Traffic) {
	t.Requests = uint64(a.spread / 10)
	if t.Latency[2] = t.Requests; slices.Contains([]string{failing, badReads, badWrites, badMigration}, a.program) {
		t.Errors = t.Requests
	}
	return t
}
