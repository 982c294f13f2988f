package routes

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// View is what a gateway knows of one fleet, for as long as the fleet keeps its ID.
type View struct {
	table  *Table
	fleet  atomic.Pointer[Fleet]
	life   context.Context
	remove context.CancelCauseFunc
	// published says that the leader being followed lists the fleet.
	published      atomic.Bool
	reread, waking pace
	leaseReads     atomic.Uint64
	damaged        atomic.Pointer[[]string]
	domains        readLease[[]string]
	router         router
	// calls belongs to the goroutine that follows the leader.
	calls calls

	mu      sync.RWMutex
	hints   map[keyspace.Range]*Hint
	deepest int
}

// Hint is the best known route for a range. Its Node is zero if no holder is known.
type Hint struct {
	lease.Route
	// Current ends once the hint, or what is known of the fleet, may have changed.
	Current context.Context
	expire  context.CancelFunc
	check   pace
	trouble atomic.Pointer[error]
}

// Trouble is why the range's lease could not be read, if the last try failed.
func (h *Hint) Trouble() error {
	if err := h.trouble.Load(); err != nil {
		return *err
	}
	return nil
}

func newView(t *Table, f Fleet) *View {
	v := &View{table: t, hints: map[keyspace.Range]*Hint{}, deepest: f.Depth}
	v.life, v.remove = context.WithCancelCause(t.life)
	v.fleet.Store(&f)
	v.domains.view, v.domains.fetch = v, v.fetchDomains
	v.router.lease.view, v.router.lease.fetch = v, v.fetchRouting
	v.hear(routingOf(&f), nil)
	return v
}

// Fleet returns the fleet's present description, which must not be changed.
func (v *View) Fleet() *Fleet { return v.fleet.Load() }

// Life ends when the fleet is gone, with the cause ErrUnknownFleet, or when the table is no longer followed.
func (v *View) Life() context.Context { return v.life }

// Damaged reports whether the leader has said that damage in the store keeps a lost node's cells from being recovered.
func (v *View) Damaged(node string) bool {
	names := v.damaged.Load()
	return names != nil && slices.Contains(*names, node)
}

// Find returns the hint for the smallest known range that contains h.
func (v *View) Find(h keyspace.Hash) *Hint {
	v.mu.RLock()
	_, hint, ok := keyspace.Lookup(v.hints, h, v.deepest)
	v.mu.RUnlock()
	if ok {
		return hint
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if _, hint, ok = keyspace.Lookup(v.hints, h, v.deepest); ok {
		return hint
	}
	return v.put(lease.Route{Range: keyspace.At(h, v.Fleet().Depth)})
}

// Learn takes in what a node said of its moves. A preview's node is not believed:
// it could name any address.
func (v *View) Learn(routes []lease.Route) {
	if !v.Fleet().Preview {
		v.merge(routes)
	}
}

func (v *View) merge(routes []lease.Route) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, route := range routes {
		old := v.hints[route.Range]
		switch {
		case old != nil && (route.Epoch > old.Epoch || route.Epoch == old.Epoch && route.Node.Is(old.Node) && route.Node.Release > old.Node.Release):
			v.put(route)
		case old == nil && route.Range.Valid():
			// Whoever waits on the range that was split must look again.
			if _, whole, ok := keyspace.Lookup(v.hints, route.Range.First(), route.Range.Depth()); ok {
				v.put(whole.Route)
			}
			v.put(route)
		}
	}
}

func (v *View) put(route lease.Route) *Hint {
	if old := v.hints[route.Range]; old != nil {
		old.expire()
	}
	hint := &Hint{Route: route}
	hint.Current, hint.expire = context.WithCancel(v.life)
	v.hints[route.Range], v.deepest = hint, max(v.deepest, route.Range.Depth())
	return hint
}

func (v *View) describe(f Fleet) {
	old := v.fleet.Swap(&f)
	if news := routingOf(&f); !reflect.DeepEqual(news, routingOf(old)) { // A leader may lag behind what the gateway has read.
		v.hear(news, func(known *heardRouting) bool { return known.Newest <= news.Newest })
	}
	if old.Asleep == f.Asleep && old.Unavailable == f.Unavailable {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, hint := range v.hints {
		v.put(hint.Route)
	}
}

// pace runs a job in the background, one at a time, with a rest after each.
type pace struct{ busy atomic.Bool }

func (p *pace) run(rest time.Duration, job func()) {
	if !p.busy.Load() && p.busy.CompareAndSwap(false, true) {
		go func() {
			job()
			time.AfterFunc(rest, func() { p.busy.Store(false) })
		}()
	}
}
