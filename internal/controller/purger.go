package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/erasure"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/purge"
)

// purger drives a fleet's erasure.Job under one leader: it tells the job what the runner knows, and carries out its orders.
type purger struct {
	runner *runner
	bell   clock.Bell
	// The runner's lock guards these. stirred says that a node has filed an intent, and departed is as in erasure.World.
	running, stirred bool
	departed         time.Duration
	shown            fleet.PurgeStatus
	// awaited says that the record may tell of purges which the job has yet to find.
	awaited bool

	jobMu sync.Mutex
	job   *erasure.Job
}

func newPurger(r *runner) *purger {
	return &purger{runner: r, bell: clock.NewBell(), departed: r.term.now(), awaited: true, job: erasure.NewJob()}
}

// NotePurge has a purge go on, and show in the status, even if the node that has filed its intent never reports again.
func (c *Controller) NotePurge(ctx context.Context, name string, id purge.ID) error {
	r, err := c.runner(name)
	if err != nil {
		return err
	}
	if _, done, err := purge.Progress(ctx, r.data, id); done || err != nil {
		return err
	}
	err = r.amend(ctx, func(f fleet.Fleet) (fleet.Fleet, error) {
		f.Purges.UnderWay = true
		return f, nil
	})
	r.learn(func() { r.purger.stirred, r.purger.awaited = true, true })
	r.purger.bell.Ring()
	return err
}

// tendPurges starts the purger if there may be work for it. The caller has the lock.
func (r *runner) tendPurges() {
	p, stored := r.purger, r.known.Record.Purges
	for _, n := range r.known.Nodes {
		if l := r.links[n]; l != nil && n.Said().Purges != l.purges {
			l.purges, p.stirred = n.Report.Purges, true
			p.bell.Ring()
		}
	}
	returned := slices.ContainsFunc(r.known.Hosts, func(h observe.Host) bool { return !silent(h) && slices.Contains(stored.Away, h.Name) })
	if (p.stirred || stored.UnderWay || returned) && !p.running && !r.known.Record.Deleted {
		p.running, p.stirred = true, p.stirred || stored.UnderWay
		r.term.spawn(p.run)
	}
}

// purgeStatus is nil if there is nothing to say. The caller has the lock.
func (r *runner) purgeStatus() *fleet.PurgeStatus {
	s := r.purger.shown
	if s.Cells == 0 && r.purger.awaited && r.known.Record.Purges.UnderWay {
		s = fleet.PurgeStatus{Cells: 1, Reason: "reading the list of purges, which may have more"}
	}
	s.Versioned = r.known.Record.Purges.Versioned
	if s.Cells == 0 && !s.Versioned {
		return nil
	}
	return &s
}

// run returns when the job is idle, or the fleet or the term has ended.
func (p *purger) run() {
	r, t := p.runner, p.runner.term
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	for ctx.Err() == nil && !t.record(r.name).Value.Deleted {
		world, stirred := p.observe()
		p.jobMu.Lock()
		if stirred {
			p.job.Stir()
		}
		d := p.job.Next(world)
		p.jobMu.Unlock()

		for _, order := range d.Orders {
			t.spawn(func() { p.carryOut(ctx, order) })
		}
		if d.NeedsHolder {
			r.wantHolders()
		}
		var idle bool
		r.note(func() {
			idle = d.Idle && !p.stirred
			p.shown, p.running = d.Status, !idle
			p.awaited = p.awaited && !idle && d.Status.Cells == 0
		})
		if idle {
			return
		}
		// The pause bounds the share of a core that planning takes.
		planned := d.Status.Cells * (1 + len(world.Hosts)/16)
		for _, n := range world.Nodes {
			planned += len(n.Ranges)
		}
		t.sleep(ctx, timing.Round+time.Duration(planned)*timing.PlanPerRange, nil)
		t.sleep(ctx, timing.CalmTick, p.bell)
	}
}

// observe also reports whether a node has filed an intent since the last call.
func (p *purger) observe() (w erasure.World, stirred bool) {
	r := p.runner
	hosts, _ := r.term.hosts.observe(nil)
	for _, h := range hosts {
		w.Hosts = append(w.Hosts, erasure.Host{Name: h.Name, Silent: silent(h), Arrived: h.Arrived})
	}
	stored := r.term.record(r.name).Value.Purges
	w.Preview, w.Away, w.Stranded = r.policy.Confined, stored.Away, stored.Stranded
	r.note(func() {
		w.Now, w.Surveyed, w.Departed = r.known.Now, r.known.Surveyed, p.departed
		for _, n := range r.known.Nodes {
			w.Nodes = append(w.Nodes, erasure.Node{
				Name: n.Name, Host: n.Host, Born: n.Born, Ranges: n.Ranges, State: stateOf(n), Damage: n.Damage, Exited: n.Exited != 0,
			})
		}
		stirred, p.stirred = p.stirred, false
	})
	return w, stirred
}

func stateOf(n *observe.Node) erasure.NodeState {
	switch {
	case n.Gone():
		return erasure.Gone
	case n.Report == nil || n.Addr == "":
		return erasure.Starting
	}
	return erasure.Running
}

// wantHolders wakes a sleeping preview.
func (r *runner) wantHolders() {
	r.note(func() {
		if !r.known.Whole() {
			r.known.Turn.Wanted = true
			r.wake.Ring()
		}
	})
}

func (p *purger) carryOut(ctx context.Context, order erasure.Order) {
	var outcome erasure.Outcome
	outcome.Err = p.runner.send(func(ctx context.Context) error {
		return purgeOrder{order, p.runner, &outcome}.carryOut(ctx)
	}, order.Patience, ctx)
	p.jobMu.Lock()
	defer p.jobMu.Unlock()
	p.job.End(order, outcome, p.runner.term.now())
	p.bell.Ring()
}
