package routes

import (
	"context"
	"crypto/rand"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	watchPath = "/routes/watch"
	wakePath  = "/routes/wake"
	// watchTime is how long a watch waits for a change before it answers with none.
	watchTime = time.Second
	// historyLength is how many changes a follower may lag by before it is sent the whole table.
	historyLength = 1 << 16
)

// Publisher is the leader's table. Its setters never block, and publish only what differs.
type Publisher struct {
	// StoreLatency, unless nil, is what followers are told of the store. It is set before Mount.
	StoreLatency func() time.Duration

	mu sync.Mutex
	// Both have every fleet: by its name, and by its ID.
	fleets, byID map[string]*published
	version      Version
	history      []change      // The last entry made version.
	changed      chan struct{} // Closed at the next change. Nil while nobody waits.

	followers   followers
	waits       waitBook
	experiences experienceBook
}

type published struct {
	Fleet
	routes map[keyspace.Range]lease.Route
	// These are replaced, never changed.
	damaged    []string
	introduced []lease.Node
	// moved is when the leader learned of the last change of a path's cell, or of the fleet.
	moved time.Time
}

func (f *published) delta(routes []lease.Route) FleetDelta {
	return FleetDelta{f.Fleet, group(routes), f.damaged, f.introduced, time.Since(f.moved)}
}

// change names a route that changed, or with a zero range the fleet itself.
type change struct {
	fleet string
	r     keyspace.Range
}

// NewPublisher returns an empty table. Followers keep what an earlier leader told
// them until they learn better, so it may be served before it is filled.
func NewPublisher() *Publisher {
	return &Publisher{
		fleets: map[string]*published{}, byID: map[string]*published{}, version: Version{Publisher: rand.Text()},
		followers: followers{gateways: map[string]*watcher{}, complaints: map[complaint]time.Time{}},
	}
}

// SetFleet adds or changes a fleet. A new ID drops the routes of the old one.
func (p *Publisher) SetFleet(f Fleet) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch old := p.fleets[f.Name]; {
	case old == nil || old.ID != f.ID:
		p.forget(f.Name)
		p.fleets[f.Name] = &published{Fleet: f, routes: map[keyspace.Range]lease.Route{}, moved: time.Now()}
		p.byID[f.ID] = p.fleets[f.Name]
	case reflect.DeepEqual(old.Fleet, f):
		return
	case routingOf(&old.Fleet).HasSameMoves(routingOf(&f).Routing):
		old.Fleet = f
	default:
		old.Fleet, old.moved = f, time.Now()
	}
	p.record(change{fleet: f.Name})
}

// SetBarred changes the Barred of a fleet that has been set, until it is set again.
func (p *Publisher) SetBarred(name, id, why string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if f := p.fleets[name]; f != nil && f.ID == id && f.Barred != why {
		f.Barred = why
		p.record(change{fleet: name})
	}
}

// RemoveFleet makes a fleet unknown.
func (p *Publisher) RemoveFleet(name string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.fleets[name] != nil {
		p.forget(name)
		p.record(change{fleet: name})
	}
}

func (p *Publisher) forget(name string) {
	if f := p.fleets[name]; f != nil {
		delete(p.byID, f.ID)
		delete(p.fleets, name)
	}
}

// SetRoutes merges routes into those of a fleet that has been set. A lower epoch
// than is known is ignored, and a split range's route yields to its halves'.
// Gateways dial these addresses, so each must be one that a supervisor reported.
func (p *Publisher) SetRoutes(fleetID string, routes []lease.Route) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f := p.byID[fleetID]
	if f == nil {
		return
	}
	for _, route := range routes {
		if supersedes(route, f.routes[route.Range]) {
			f.routes[route.Range] = route
			p.record(change{f.Name, route.Range})
		}
	}
}

// SetDamaged says whether damage in the store keeps a lost node's cells from being recovered.
func (p *Publisher) SetDamaged(fleetID, node string, damaged bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f := p.byID[fleetID]
	if f == nil || slices.Contains(f.damaged, node) == damaged {
		return
	}
	f.damaged = slices.DeleteFunc(slices.Clone(f.damaged), func(name string) bool { return name == node })
	if damaged {
		f.damaged = append(f.damaged, node)
	}
	p.record(change{fleet: f.Name})
}

func supersedes(route, old lease.Route) bool {
	return route.Range.Valid() && route != old && route.Epoch >= old.Epoch
}

func (p *Publisher) record(c change) {
	if len(p.history) >= 2*historyLength {
		p.history = slices.Clone(p.history[historyLength:])
	}
	p.history = append(p.history, c)
	p.version.Changes++
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
}

// Mount serves the table to the Peers audience. Only a leader may serve it. Wake
// is called, again and again, while requests wait for a sleeping fleet; it need
// not wait for the fleet to be up.
func (p *Publisher) Mount(mux *http.ServeMux, wake func(ctx context.Context, fleet string) error) {
	rpc.Handle(mux, watchPath, p.watch)
	rpc.HandleCommand(mux, wakePath, wake)
	rpc.HandleCommand(mux, greetedPath, p.followers.greeted)
	rpc.HandleCommand(mux, waitsPath, p.hearWaits)
	rpc.HandleCommand(mux, experiencesPath, p.hearExperiences)
}

func (p *Publisher) watch(ctx context.Context, order watchOrder) (Delta, error) {
	defer p.followers.hear(order)()
	select {
	case <-p.changeAfter(order.Version):
	case <-time.After(watchTime):
	case <-ctx.Done():
	}
	delta := p.since(order.Version)
	if p.StoreLatency != nil {
		delta.StoreLatency = p.StoreLatency()
	}
	return delta, nil
}

func (p *Publisher) changeAfter(known Version) <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if known != p.version {
		past := make(chan struct{})
		close(past)
		return past
	}
	if p.changed == nil {
		p.changed = make(chan struct{})
	}
	return p.changed
}

func (p *Publisher) since(known Version) Delta {
	p.mu.Lock()
	defer p.mu.Unlock()
	behind := p.version.Changes - known.Changes
	delta := Delta{Version: p.version, Whole: known.Publisher != p.version.Publisher || behind > uint64(len(p.history))}
	if delta.Whole {
		for _, f := range p.fleets {
			delta.Fleets = append(delta.Fleets, f.delta(slices.Collect(maps.Values(f.routes))))
		}
		return delta
	}
	touched := map[string][]keyspace.Range{}
	for _, c := range p.history[len(p.history)-int(behind):] {
		touched[c.fleet] = append(touched[c.fleet], c.r)
	}
	for name, ranges := range touched {
		f := p.fleets[name]
		if f == nil {
			delta.Removed = append(delta.Removed, name)
			continue
		}
		var routes []lease.Route
		for _, r := range ranges {
			if route, ok := f.routes[r]; ok {
				routes = append(routes, route)
			}
		}
		delta.Fleets = append(delta.Fleets, f.delta(routes))
	}
	return delta
}
