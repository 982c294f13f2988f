package controller

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/controller/plan"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	// surveyTime is the longest that a new leader waits for a node's first report before it plans without.
	surveyTime = time.Second
	// crashMemory is how long after a crash another one continues the run.
	crashMemory = time.Minute
	retryAfter  = 250 * time.Millisecond
)

// runner runs one life of one fleet: whatever happens only wakes it, and each pass plans from all that is known.
type runner struct {
	term     *term
	entry    *entry
	name, id string
	preview  bool
	// data is the fleet's own part of the store.
	data   record.Store
	ctx    context.Context
	stop   context.CancelFunc
	wake   clock.Bell
	events *journal

	// mu guards all below, and every node. No I/O is done under it.
	mu sync.Mutex
	// record, o and decision are those of the last pass.
	record   fleetRecord
	o        plan.Observed
	decision plan.Decision
	board    board

	nodes        map[string]*node
	ledger       *ledger
	nonce        uint64
	changedHosts map[string]bool
	// polled has the nodes that are yet to report since the barrier. Only the last of them wakes the runner.
	polled  map[*node]bool
	shunned map[string]shunning
	// doubted says when a node on each host was last cut off, and crashed when each release last crashed or failed to start.
	doubted map[string]time.Duration
	crashed map[int]time.Duration
	// trouble is the last failure of an action, at troubleAt.
	trouble               string
	troubleAt             time.Duration
	saving, readingLeases bool
	watchers              int
	scaling               scaling
}

func newRunner(t *term, e *entry, first fleetRecord) *runner {
	f, now := first.Value, t.now()
	r := &runner{
		term: t, entry: e, name: e.name, id: f.ID, preview: f.Parent != "", wake: clock.NewBell(),
		data:   record.Store{Bucket: bucket.Within(t.store.Bucket, cluster.DataPrefix(f.ID)), Clock: t.store.Clock},
		record: first,
		o:      plan.Observed{Epoch: t.Epoch, Settled: now, Disturbed: now, Tallies: map[int]judge.Tally{}},
		board:  board{changed: make(chan struct{})},
		nodes:  map[string]*node{}, ledger: newLedger(f.Depth), polled: map[*node]bool{},
		changedHosts: map[string]bool{}, shunned: map[string]shunning{}, doubted: map[string]time.Duration{}, crashed: map[int]time.Duration{},
	}
	r.ctx, r.stop = context.WithCancel(t.ctx)
	r.events = &journal{r: r}
	return r
}

func (r *runner) run() {
	for _, name := range r.term.hosts.running(r.name) {
		r.hostChanged(name)
	}
	for r.ctx.Err() == nil {
		if again := r.pass(); again != 0 {
			r.term.sleep(r.ctx, again-r.term.now(), r.wake)
			continue
		}
		select {
		case <-r.wake:
		case <-r.ctx.Done():
		}
	}
	if f := r.record.Value; r.preview {
		r.term.quota.admit(f.Parent, r.id, 0, false, false)
	}
}

// locked changes what is known, and has it planned on.
func (r *runner) locked(change func(now time.Duration)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(r.term.now())
	r.wake.Ring()
}

func (r *runner) hostChanged(name string) {
	r.locked(func(time.Duration) { r.changedHosts[name] = true })
}

// pass observes, plans and sets actions going. It returns when to pass again.
func (r *runner) pass() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	current, owner := r.term.read(r.entry)
	if owner != r {
		r.stop()
		return 0
	}
	r.noteChanges(r.record.Value, current.Value)
	r.record = current
	r.observe()
	r.decision = plan.Plan(current.Value, r.o)
	r.o.Memo = r.decision.Memo
	r.post()
	if !r.term.Valid() {
		return r.o.Now + retryAfter
	}
	for _, action := range r.decision.Actions {
		r.act(action)
	}
	for _, name := range r.decision.Ask {
		r.hurry(r.nodes[name])
	}
	if progress := r.decision.Progress; progress != nil && !r.saving {
		r.saving = true
		r.term.spawn(func() { r.save(current.Revision, *progress) })
	}
	return r.decision.Again
}

func (r *runner) observe() {
	t, o, f := r.term, &r.o, r.record.Value
	o.Now, o.Wall, o.StoreSteady = t.now(), t.config.Now(), t.Steady()
	var surveyed bool
	o.Hosts, surveyed = t.hosts.observe(o.Hosts[:0], o.Now)
	if len(r.shunned)+len(r.doubted) > 0 {
		maps.DeleteFunc(r.doubted, func(_ string, at time.Duration) bool { return o.Now-at > doubtTime })
		maps.DeleteFunc(r.shunned, func(_ string, s shunning) bool { return o.Now-s.until > shunMemory })
		for i := range o.Hosts {
			o.Hosts[i].Doubted = r.doubted[o.Hosts[i].Name] != 0
			if h, s := &o.Hosts[i], r.shunned[o.Hosts[i].Name]; o.Now < s.until {
				h.Shunned, h.Away = true, max(h.Away, o.Now-s.since+1)
			}
		}
	}
	if surveyed && !o.Surveyed {
		// A host's first answer may be in before word of it is.
		for _, name := range t.hosts.running(r.name) {
			r.changedHosts[name] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.changedHosts)) {
		r.syncHost(name)
	}
	clear(r.changedHosts)
	r.ledger.describe(o)

	session := t.config.Cluster.Store.STS.Session()
	for _, seen := range o.Nodes {
		n := r.nodes[seen.Name]
		surveyed = surveyed && (n.Gone() || n.Report != nil || o.Now-n.Born >= surveyTime)
		n.Expiring = r.preview && session > 0 && n.Report != nil && n.Report.Uptime > session*3/4
		r.watchLog(n)
	}
	o.Surveyed = o.Surveyed || surveyed
	for release, at := range r.crashed {
		if o.Now-at > crashMemory {
			r.tally(release, func(t *judge.Tally) { t.RecentCrashes, t.Misstarts = 0, 0 })
			delete(r.crashed, release)
		}
	}
	awake := f.Exists() && !f.Deleted && !f.Progress.Asleep
	if o.Surveyed && awake && f.Progress.Provisioned {
		r.readLeases()
	}
	if r.preview {
		o.Wanted = o.Wanted && !awake
		o.Barred, o.Crowded = t.quota.admit(f.Parent, r.id, f.Spec.Previews.MaxAwake, awake, len(o.Nodes) > 0)
	} else if awake {
		r.advise()
	}
}

func (r *runner) tally(release int, change func(*judge.Tally)) {
	t := r.o.Tallies[release]
	change(&t)
	r.o.Tallies[release] = t
}

var errOvertaken = errors.New("the record has changed since it was planned on")

// save swaps progress into the revision that it was planned on, and no other.
func (r *runner) save(revision uint64, progress fleet.Progress) {
	_, err := r.term.update(r.ctx, r.name, func(current fleetRecord) (fleet.Fleet, error) {
		if current.Revision != revision {
			return current.Value, errOvertaken
		}
		current.Value.Progress = progress
		return current.Value, nil
	})
	if err != nil && !errors.Is(err, errOvertaken) && r.ctx.Err() == nil {
		r.term.config.Log.Error("cannot save a fleet's progress", "fleet", r.name, "error", err)
		r.term.sleep(r.ctx, time.Second, nil)
	}
	r.locked(func(time.Duration) { r.saving = false })
}

// noteChanges keeps the evidence in step with the record, and tells what changed.
func (r *runner) noteChanges(before, after fleet.Fleet) {
	newest := after.Newest().Number
	if newest != before.Newest().Number {
		clear(r.shunned) // The last release may have been to blame.
		maps.DeleteFunc(r.o.Tallies, func(release int, _ judge.Tally) bool { return release < after.Releases[0].Number })
		for release := range r.o.Tallies {
			r.tally(release, func(t *judge.Tally) { t.Recent, t.Replaced = judge.Counts{}, judge.Counts{} })
		}
	}
	if was, is := before.Progress.Rollout, after.Progress.Rollout; is.Release == was.Release && is.Pardons != was.Pardons {
		r.tally(is.Release, func(t *judge.Tally) { *t = judge.Tally{Ready: t.Ready} })
	}
	if claim := after.Progress.Claim; claim != nil && !reflect.DeepEqual(claim, before.Progress.Claim) {
		for _, t := range claim.Transfers {
			if from := r.nodes[t.From]; from != nil {
				from.Failures[plan.Handoff] = 0
			}
		}
	}
	if after.Progress.Asleep && !before.Progress.Asleep {
		r.ledger = newLedger(after.Depth)
	}
	for _, event := range narrate(before, after) {
		r.events.add(event)
	}
}
