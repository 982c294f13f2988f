package controller

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/cutoff"
	"sluice.dev/sluice/internal/protocol/fleet"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/leader"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/routes"
)

// term is all that a controller knows and does while it leads. Nothing outlives it.
type term struct {
	*leader.Term
	config  Config
	store   record.Store
	metrics *metrics
	ctx     context.Context
	end     context.CancelCauseFunc

	routes   *routes.Publisher
	mux      *http.ServeMux
	hosts    *hostTable
	gateways *gatewayTable
	// events are those of no fleet.
	events *journal
	roles  []*role
	// controllers is one of the roles.
	controllers *role
	quota       observe.WakeQuota
	// These number nodes and status versions, which the epoch makes unique.
	nodeSerial, versionSerial atomic.Uint64
	// laterEpoch is one that a fleet's record has shown, which ended the term.
	laterEpoch atomic.Uint64

	// mu is taken last: nothing that holds it takes another lock.
	mu      sync.Mutex
	entries map[string]*entry
	over    bool
	running sync.WaitGroup
}

func newTerm(ctx context.Context, c *Controller, won *leader.Term) *term {
	t := &term{
		Term: won, config: c.config, store: c.store, metrics: c.metrics,
		routes: routes.NewPublisher(), mux: http.NewServeMux(), entries: map[string]*entry{},
	}
	t.ctx, t.end = context.WithCancelCause(rpc.WithLeaderEpoch(ctx, won.Epoch))
	t.hosts, t.events = newHostTable(t), newJournal(t.ctx, t, "", clusterEvents)
	t.controllers = newRole("controller", t.store, cluster.ControllersPrefix)
	t.gateways = &gatewayTable{term: t, role: newRole("gateway", t.store, cluster.GatewaysPrefix), timed: map[string]*timedGateway{}}
	t.roles = []*role{newRole("store", t.store, cluster.StoresPrefix), t.controllers, t.gateways.role}
	t.routes.StoreLatency = t.store.Latency
	t.routes.Mount(t.mux, c.Wake)
	routes.MountRecords(t.mux, t.store)
	return t
}

// now is never zero, which the planner reads as never.
func (t *term) now() time.Duration { return t.config.Clock.Now() + time.Hour }

func (t *term) sleep(ctx context.Context, d time.Duration, wake clock.Bell) bool {
	return clock.Wait(ctx, t.config.Clock, d, wake) == nil
}

// await is sleep without a limit.
func (*term) await(ctx context.Context, wake clock.Bell) bool {
	select {
	case <-wake:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// awaitClosing returns nil once changed is closed, or else why ctx has ended, or the life of the named fleet.
func (t *term) awaitClosing(ctx, life context.Context, name string, changed <-chan struct{}) error {
	select {
	case <-changed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-life.Done():
	}
	if t.ctx.Err() != nil {
		return fleet.ErrNotLeader
	}
	return unknownFleet(name)
}

func (t *term) timeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	return clock.WithTimeout(ctx, t.config.Clock, d)
}

// stretchedTimeout is timeout for work that takes so many round trips of the store, which may slow down meanwhile.
func (t *term) stretchedTimeout(ctx context.Context, d time.Duration, trips int) (context.Context, context.CancelFunc) {
	return t.idleTimeout(ctx, d, trips, noProgress)
}

func noProgress() time.Duration { return 0 }

// idleTimeout is stretchedTimeout, counted from when the work last got on. It has as long again as it had by then, since that much would be lost.
func (t *term) idleTimeout(ctx context.Context, d time.Duration, trips int, gotOn func() time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	began := t.now()
	stop := t.config.Clock.AfterFunc(d, func() {
		for t.now() < began+2*max(gotOn()-began, 0)+d+timing.Trips(trips, t.store.Latency()) && ctx.Err() == nil {
			t.sleep(ctx, timing.Sample, nil)
		}
		cancel(context.DeadlineExceeded)
	})
	return ctx, func() {
		stop()
		cancel(context.Canceled)
	}
}

// spawn runs f, which must return soon after the term ends.
func (t *term) spawn(f func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.over {
		t.running.Go(f)
	}
}

// allAtOnce is a limit for each.
const allAtOnce = -1

// each runs do on all items, so many at a time, and returns the first failure.
func each[T any](items []T, limit int, do func(T) error) error {
	var group errgroup.Group
	group.SetLimit(limit)
	for _, item := range items {
		group.Go(func() error { return do(item) })
	}
	return group.Wait()
}

func (t *term) wait() {
	t.mu.Lock()
	t.over = true
	t.mu.Unlock()
	t.running.Wait()
}

// begin reads what earlier leaders left in the store.
func (t *term) begin() error {
	var group errgroup.Group
	group.Go(t.hosts.readDrains)
	group.Go(t.hosts.readRoster)
	group.Go(t.readNames)
	board := &cutoff.Leader{Store: t.store}
	group.Go(func() error { return t.readCutOffGateways(board) })
	if err := errors.Join(group.Wait(), t.readFleets()); err != nil {
		return err
	}
	for _, role := range t.roles {
		t.spawn(func() {
			if members := role.members(t.ctx, t); role.roster.Prefix == cluster.GatewaysPrefix {
				t.routes.ExpectGateways(len(members) > 0)
				t.awaitRemoval(role)
			}
		})
	}
	t.spawn(t.hosts.followRoster)
	t.spawn(t.judgeHosts)
	t.spawn(t.gateways.follow)
	t.spawn(func() { t.followCutOffGateways(board) })
	t.spawn(t.resumeSweeps)
	t.spawn(t.expireTrail)
	t.spawn(func() {
		for t.sleep(t.ctx, timing.Resync, nil) {
			if err := errors.Join(t.hosts.readDrains(), t.readFleets(), t.deleteOrphans()); err != nil && t.ctx.Err() == nil {
				t.config.Log.Error("cannot read the cluster's records", "error", err)
			}
		}
	})
	return nil
}

// awaitRemoval looks, whenever the gateways are silent, whether the store still lists any.
func (t *term) awaitRemoval(gateways *role) {
	for t.sleep(t.ctx, timing.Resync, nil) {
		if t.routes.Reach().Silent > 0 {
			t.routes.ExpectGateways(len(gateways.members(t.ctx, t)) > 0)
		}
	}
}

// runners returns the runner of every fleet, in order of name.
func (t *term) runners() []*runner {
	t.mu.Lock()
	defer t.mu.Unlock()
	var runners []*runner
	for _, name := range slices.Sorted(maps.Keys(t.entries)) {
		if r := t.entries[name].runner; r != nil {
			runners = append(runners, r)
		}
	}
	return runners
}

func (t *term) runner(name string) *runner {
	t.mu.Lock()
	defer t.mu.Unlock()
	if e := t.entries[name]; e != nil {
		return e.runner
	}
	return nil
}

// version returns a number that no leader has used before.
func (t *term) version() uint64 { return t.Epoch<<32 | t.versionSerial.Add(1)&(1<<32-1) }

func (t *term) hostOrder(name string) host.Order {
	return host.Order{LeaderEpoch: t.Epoch, Target: name}
}
