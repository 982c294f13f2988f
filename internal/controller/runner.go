package controller

import (
	"context"
	"errors"
	"sync"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/autoscale"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/plan"
	"sluice.dev/sluice/internal/controller/restorer"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/controller/trace"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// runner does the I/O of one life of one fleet. Whatever happens only wakes it, and each pass plans from all that is known.
type runner struct {
	term     *term
	name, id string
	policy   observe.Policy
	// data is the fleet's own part of the store.
	data     record.Store
	logs     nodelog.Watcher
	ctx      context.Context
	stop     context.CancelFunc
	wake     clock.Bell
	events   *journal
	notifier *notifier
	turns    turns
	// restorer has a lock of its own, which is taken after the runner's.
	restorer *restorer.Restorer
	// trying has a value while a rollback is being tried.
	trying chan struct{}

	// mu guards all below. No I/O is done under it.
	mu    sync.Mutex
	known *observe.Fleet
	// These are from the last pass.
	diagnosis  *diagnose.Fleet
	wills      readers
	advisor    autoscale.Advisor
	atlas      atlas
	decision   plan.Decision
	board      board
	purger     *purger
	copies     *warmCopies
	statements statementBook
	migrating  migrating
	sealer     sealer
	samples    *sampleKeeper
	strays     strays
	chart      *chartKeeper
	// relays has those that have been chosen for each group of nodes since the last pass. Choosing looks at every host.
	relays map[uint64][]string
	// tracer follows the rollout that is under way, or is nil.
	tracer *trace.Tracer
	// keepingUp says that keepUp is saving the record.
	keepingUp bool
	masked    masked
	// links has every node that is not gone, and watching those whose logs are being watched.
	links    map[*observe.Node]*link
	watching map[*observe.Node]bool
}

func newRunner(t *term, name string, f fleet.Fleet) *runner {
	r := &runner{
		term: t, name: name, id: f.ID, wake: clock.NewBell(), board: board{changed: make(chan struct{})},
		data:  f.Data(t.store).InBulk(),
		links: map[*observe.Node]*link{}, watching: map[*observe.Node]bool{}, relays: map[uint64][]string{}, trying: make(chan struct{}, 1),
	}
	if f.Parent != "" {
		r.policy = observe.Policy{Confined: true, Sleeps: true, Lifetime: t.config.Cluster.Store.Session() * 3 / 4}
	}
	r.logs.Store, r.purger, r.copies = r.data, newPurger(r), newWarmCopies(r)
	r.ctx, r.stop = context.WithCancel(t.ctx)
	r.events, r.known = newJournal(r.ctx, t, r.name, r.id), observe.New(f, r.policy, t.now())
	r.sealer, r.known.Sealing = sealer{}, observe.Sealing{On: t.config.Seal != nil && !r.policy.Confined, Processes: map[string]observe.SealedProcess{}}
	r.samples, r.notifier, r.chart = newSampleKeeper(r), newNotifier(r), newChartKeeper()
	r.diagnosis, r.restorer = diagnose.Of(r.known, 0), newRestorer(r)
	return r
}

func (r *runner) run() {
	defer r.term.quota.Leave(r.id)
	r.term.spawn(r.restorer.Run)
	for _, name := range r.term.hosts.running(r.id) {
		r.hostChanged(name)
	}
	for r.ctx.Err() == nil {
		var again time.Duration
		if r.note(func() { again = r.pass() }); again != 0 {
			r.term.sleep(r.ctx, again, r.wake)
		} else {
			r.term.await(r.ctx, r.wake)
		}
	}
}

// note changes what is known, under the lock, and passes on what follows from that.
func (r *runner) note(change func()) { r.turns.take(func() { r.apply(change) }) }

func (r *runner) apply(change func()) {
	t := r.term
	r.mu.Lock()
	defer r.mu.Unlock()
	present := t.config.Calendar.Present()
	r.known.Moment = observe.Moment{Now: t.now(), Wall: present.At, Jumps: present.Jumps, Epoch: t.Epoch, StoreSteady: t.Steady(), Store: t.store.Bucket.Gauge().Health()}
	change()
	news := r.known.News()
	if len(news.Routes) > 0 {
		t.routes.SetRoutes(r.id, news.Routes)
	}
	for _, event := range news.Events {
		r.events.add(event)
	}
	for _, n := range news.Ended {
		r.purger.departed = r.known.Now
		r.strays.ended(r.known, n)
		if l := r.links[n]; l != nil {
			l.cancel()
			delete(r.links, n)
		}
	}
	r.askAll(append(news.Ask, r.callRoll(news.Call)...))
}

// learn is note, and has the change planned on.
func (r *runner) learn(change func()) {
	r.note(change)
	r.wake.Ring()
}

func (r *runner) hostChanged(name string) {
	r.learn(func() { r.known.Listed(name, r.term.hosts.processes(name, r.id)) })
}

// pass observes, diagnoses, plans and acts. It returns how soon to pass again, or zero for only when woken.
func (r *runner) pass() time.Duration {
	t, o := r.term, r.known
	current := t.record(r.name)
	if current.Value.ID != r.id {
		r.stop()
		return 0
	}
	if wait := max(o.Gathering(), o.Batching()); wait > 0 {
		return wait
	}
	if r.masked.follow(current.Value, o.DryRun.Release) {
		o.Mask = fleet.NewVault(t.config.Cluster).Mask(current.Value, r.masked.dryRuns[:]...).Replace
	}
	o.Recorded(current.Value)
	clear(r.relays)
	o.Survey(t.hosts.observe(o.Hosts[:0]))
	o.LeaderInDoubt = t.hosts.lastJudge().DoubtsLeader()
	r.strays.survey(o)
	reach := t.routes.Reach()
	o.HeardGateways(reach.Unreached, reach.Silent)
	o.Gateways.By, o.Gateways.CutOff, o.Gateways.Failing = reach.By, reach.CutOff, reach.Failing
	t.gateways.describe(&o.Gateways)
	r.wills = r.readers()
	next, later := o.Newcomers(r.decision.Later)
	o.Introduced(t.routes.Introduce(r.id, next, later...))
	if r.policy.Sleeps {
		o.Turn = t.quota.Turn(o)
		t.routes.SetBarred(r.name, r.id, o.Turn.Barred)
	}
	t.hosts.noteCopying(o.CopyingHosts())
	r.listen()
	r.probePacks()
	r.tendRestores()
	r.tendPurges()
	r.samples.tend()
	r.migrating.tend(r)

	r.diagnosis = diagnose.Of(o, r.diagnosis.Widespread)
	r.advisor = r.advisor.Next(r.diagnosis)
	r.decision = plan.Plan(r.diagnosis, r.advisor.Advice, r.decision.Memo)
	t.hosts.noteStakes(r.id, r.decision.Stakes)
	if r.post(current.Revision); !t.Valid() {
		return timing.CalmTick
	}

	r.tracePlan()
	r.keepUp()
	r.copies.tend()
	r.sealer.tend(r)
	for _, a := range r.decision.Actions {
		r.act(a)
	}
	for _, name := range r.decision.Ask {
		r.hurry(r.links[o.Node(name)])
	}
	if progress := r.decision.Progress; progress != nil && o.Saving == nil {
		o.Saving = progress
		traced := r.withTrace(*progress)
		t.spawn(func() { r.save(current.Revision, traced) })
	}
	return r.decision.Again
}

var errOvertaken = errors.New("the record has changed since it was planned on")

// save swaps progress into the revision that it was planned on, and no other.
func (r *runner) save(revision uint64, progress fleet.Progress) {
	_, err := r.term.update(r.ctx, r.name, func(current fleetRecord) (fleet.Fleet, error) {
		if current.Revision != revision {
			return current.Value, errOvertaken
		}
		return r.events.redacted(current.Value.WithProgress(progress)), nil // Evidence may be older than a purge.
	})
	r.saved(err, "cannot save a fleet's progress")
	r.learn(func() { r.known.Saving = nil })
}

// saved reports whether a swap has landed. If the store has refused it, it says so and rests.
func (r *runner) saved(err error, complaint string) bool {
	if err != nil && !errors.Is(err, errOvertaken) && r.ctx.Err() == nil {
		r.term.config.Log.Error(complaint, "fleet", r.name, "error", err)
		r.term.sleep(r.ctx, timing.Retry.Most, nil)
	}
	return err == nil
}

// contact is what a purge needs to reach a node without the lock.
type contact struct {
	lease.Node
	ranges []keyspace.Range
	head   control.Order
	link   *link
	heard  bool
}

func (r *runner) contact(n *observe.Node) contact {
	return contact{n.Node, n.Ranges, r.order(n), r.link(n), n.Report != nil}
}

// holders returns the nodes that serve, once all have had their chance to answer.
func (r *runner) holders() (holders []contact) {
	r.note(func() {
		for _, n := range r.known.Nodes {
			if r.known.Surveyed && n.Serving() && n.Addr != "" {
				holders = append(holders, r.contact(n))
			}
		}
	})
	return holders
}
