package routes

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cluster"
)

const (
	// watchPatience is how long a leader may take to answer a watch before it is looked up again.
	watchPatience = watchTime + time.Second
	// wholePatience is the same for the whole table.
	wholePatience = 3 * watchPatience
	leaderRest    = 200 * time.Millisecond
	wakeRest      = 250 * time.Millisecond
)

// Table is a gateway's routes. It follows the leader, and reads the store for
// whatever the leader cannot tell it.
type Table struct {
	// used is as in TakeUse.
	used atomic.Bool

	life  context.Context
	store record.Store
	// dataOf returns a fleet's part of the store.
	dataOf func(*Fleet) record.Store
	peers  *rpc.Client
	log    *slog.Logger
	// leader is the address of the leader that answered the last watch, or nil.
	leader atomic.Pointer[string]
	// watchedAt is when the last watch that was answered began, by clock.Wary. The table has all that the leader had published by then.
	watchedAt atomic.Int64
	// storeLatency is that of the last Delta.
	storeLatency atomic.Int64
	// tried ends once the first attempt to follow a leader has succeeded or failed.
	tried     context.Context
	markTried context.CancelFunc

	// Clients choose the names that are looked up, so those reads have a limit of their own.
	nameReads, leaseReads *semaphore.Weighted
	spareReads            *semaphore.Weighted
	lookups               singleflight.Group
	survey                survey
	hosts                 hostDirectory
	prober                prober
	greeter               greeter
	waits                 waitBook
	experiences           experienceBook

	mu      sync.RWMutex
	views   map[string]*View
	domains domainIndex
	absent  map[string]time.Time // When the store last had no such fleet.
	applied uint64               // Counts deltas that added or removed a fleet.
}

// Follow returns a table that keeps itself up to date until ctx ends. Gateway is the name by which the leader knows this process.
func Follow(ctx context.Context, gateway string, store record.Store, peers rpc.Credentials, log *slog.Logger) *Table {
	t := &Table{
		life: ctx, store: store, peers: rpc.NewClient(peers), log: log,
		nameReads: semaphore.NewWeighted(parallelReads), leaseReads: semaphore.NewWeighted(parallelReads), spareReads: semaphore.NewWeighted(spareReads),
		hosts: hostDirectory{roster: cluster.Roster{Store: store, Prefix: cluster.HostsPrefix}},
		views: map[string]*View{}, domains: domainIndex{}, absent: map[string]time.Time{},
	}
	t.tried, t.markTried = context.WithCancel(ctx)
	t.prober.dial, t.prober.failed = peers.Knock, map[string]bool{}
	t.dataOf = func(f *Fleet) record.Store { return cluster.DataOf(store, f.ID, bucket.Trust(!f.Preview)) }
	t.greeter.gateway, t.greeter.reaches, t.greeter.news = gateway, t.prober.reaches, clock.NewBell()
	go t.follow(ctx)
	go t.greeter.tell(ctx, func(news greetings) { t.tellLeader(greetedPath, news) })
	go t.tellWaits(ctx)
	return t
}

// Following reports whether a leader is keeping the table up to date.
func (t *Table) Following() bool { return t.leader.Load() != nil }

func (t *Table) follow(ctx context.Context) {
	var known Version
	seat := seatReader{store: t.store}
	for ctx.Err() == nil {
		if leader := seat.leader(ctx); leader.Addr != "" {
			err := t.watch(ctx, leader.Addr, &known)
			if t.leader.Swap(nil) != nil && ctx.Err() == nil {
				t.log.Warn("lost the leader; routes now come from nodes and the store", "leader", leader.Name, "error", err)
			}
		}
		t.markTried()
		_ = clock.Sleep(ctx, t.store.Clock, leaderRest) // The loop's condition sees the same error.
	}
}

func (t *Table) watch(ctx context.Context, addr string, known *Version) error {
	for patience := wholePatience; ; patience = watchPatience {
		began := t.store.Clock.Wary()
		waiting, cancel := context.WithTimeout(ctx, patience)
		delta, err := rpc.Call[Delta](waiting, t.peers, addr, watchPath, watchOrder{*known, t.greeter.gateway, t.prober.unreached(), true})
		cancel()
		if err != nil {
			return err
		}
		t.apply(delta)
		t.watchedAt.Store(int64(began))
		*known = delta.Version
		if t.leader.Swap(&addr) == nil {
			t.log.Info("following the leader's routes", "addr", addr)
			t.markTried()
		}
		t.greet(delta)
	}
}

// greet follows apply, once the leader is known to which the outcomes are to go.
func (t *Table) greet(delta Delta) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, changed := range delta.Fleets {
		if v := t.views[changed.Fleet.Name]; v != nil {
			v.calls = t.greeter.greet(v.life, v.calls, changed.Introduced)
		}
	}
}

func (t *Table) apply(delta Delta) {
	t.storeLatency.Store(int64(delta.StoreLatency))
	t.mu.Lock()
	if delta.Whole {
		for _, v := range t.views {
			v.published.Store(false)
		}
	}
	for _, name := range delta.Removed {
		t.drop(name)
		t.applied++
	}
	views := make([]*View, len(delta.Fleets))
	for i, changed := range delta.Fleets {
		old := t.views[changed.Fleet.Name]
		if views[i] = t.set(changed.Fleet); views[i] != old {
			t.applied++
		}
		views[i].published.Store(true)
		views[i].hearOfAge(routingOf(&changed.Fleet).Routing, changed.SinceMove)
	}
	t.mu.Unlock()
	for i, changed := range delta.Fleets {
		views[i].damaged.Store(&changed.Damaged)
		views[i].merge(ungroup(changed.Holdings))
	}
}

func (t *Table) set(f Fleet) *View {
	if v := t.views[f.Name]; v != nil && v.Fleet().ID == f.ID {
		if v.Fleet().Domains != f.Domains {
			t.domains.remove(v.Fleet())
			t.domains.add(&f)
		}
		v.describe(f)
		return v
	}
	t.drop(f.Name)
	t.domains.add(&f)
	t.views[f.Name] = newView(t, f)
	return t.views[f.Name]
}

func (t *Table) drop(name string) {
	if v := t.views[name]; v != nil {
		t.domains.remove(v.Fleet())
		v.remove(ErrUnknownFleet)
		delete(t.views, name)
	}
}

// Wake asks the leader, in the background, to wake the fleet.
func (v *View) Wake() {
	t := v.table
	if leader := t.leader.Load(); leader != nil {
		v.waking.run(wakeRest, func() {
			ctx, cancel := context.WithTimeout(v.life, watchPatience)
			defer cancel()
			if err := rpc.Command(ctx, t.peers, *leader, wakePath, v.Fleet().Name); err != nil {
				t.log.Warn("could not wake a fleet", "fleet", v.Fleet().Name, "error", err)
			}
		})
	}
}
