package routes

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

var (
	// ErrUnknownFleet means that there is no fleet of that name.
	ErrUnknownFleet = errors.New("no such fleet")
	errUnconfirmed  = errors.New("the store has no fleet of that name, but it may be empty or older than it was, and no controller leads to confirm that")
)

const (
	parallelReads = 64
	// spareReads is the same for leases that the leader has published. When a zone is
	// lost, reading thousands of them over and over would take the store from the recovery.
	spareReads   = 4
	readPatience = 5 * time.Second
	// leasePatience allows for a few reads of the slowest store. No request waits for that long.
	leasePatience = 4 * bucket.SlowestStore
	// leaderGrace is how long a request waits for the leader's news before the store is asked.
	leaderGrace = 500 * time.Millisecond
	leaseRest   = 250 * time.Millisecond
	fleetRest   = 2 * time.Second
	maxAbsent   = 4096
)

// Fleet returns the view of the named fleet, from the store if the leader has not published it.
func (t *Table) Fleet(name string) (*View, error) {
	t.mu.RLock()
	v, missed := t.views[name], t.absent[name]
	t.mu.RUnlock()
	if v == nil {
		if time.Since(missed) >= fleetRest {
			found, err, _ := t.lookups.Do(name, func() (any, error) { return t.readFleet(name) })
			if !errors.Is(err, errUnconfirmed) {
				return found.(*View), err
			}
		}
		return t.askLeader(name)
	}
	if !v.published.Load() || !t.Following() {
		v.reread.run(fleetRest, func() { _, _ = t.readFleet(name) }) // A failed read leaves the view as it is.
	}
	return v, nil
}

// askLeader decides about a name that the store lacks. A gateway cannot tell an empty or older store from the right one.
// A leader can, and publishes every fleet. So a fleet is unknown only while a leader that does not list it is being followed.
func (t *Table) askLeader(name string) (*View, error) {
	<-t.tried.Done()
	t.mu.RLock()
	defer t.mu.RUnlock()
	switch v := t.views[name]; {
	case v != nil:
		return v, nil
	case t.Following():
		return nil, ErrUnknownFleet
	}
	return nil, errUnconfirmed
}

func (t *Table) readFleet(name string) (*View, error) {
	if !t.nameReads.TryAcquire(1) {
		return nil, errors.New("too many unknown fleets are being looked up")
	}
	defer t.nameReads.Release(1)
	t.mu.RLock()
	applied := t.applied
	t.mu.RUnlock()
	ctx, cancel := context.WithTimeout(t.life, readPatience+3*t.store.Latency())
	defer cancel()
	found, err := fleet.ReadNewest(ctx, t.store, name)

	t.mu.Lock()
	defer t.mu.Unlock()
	old := t.views[name]
	switch {
	case old != nil && old.published.Load() && (t.Following() || applied != t.applied):
		return old, nil // The leader's word may be newer than what was read.
	case err != nil && !errors.Is(err, bucket.ErrNotFound):
		t.log.Warn("could not read a fleet's record", "fleet", name, "error", err)
		return nil, errors.New("the fleet's record cannot be read from the store")
	case found.Value.Exists():
		v := t.set(Describe(found.Value))
		v.published.Store(v == old && old.published.Load())
		return v, nil
	case old != nil && err != nil:
		return old, nil // A deleted fleet leaves a record. A store that has lost the record is no reason to stop routing.
	}
	t.drop(name)
	if len(t.absent) >= maxAbsent {
		clear(t.absent)
	}
	t.absent[name] = time.Now()
	return nil, errUnconfirmed
}

// Doubt says that a request for h has got nowhere with hint for the given time.
// The lease is then read in the background, unless the leader is likely to be quicker.
func (v *View) Doubt(hint *Hint, h keyspace.Hash, stuck time.Duration) {
	f := v.Fleet()
	v.table.prober.doubt(hint)
	led := v.table.Following() && v.published.Load()
	if led && (f.Asleep || stuck < leaderGrace && hint.Epoch > 0) {
		return
	}
	hint.check.run(leaseRest, func() {
		if led && hint.Epoch > 0 {
			if !v.table.spareReads.TryAcquire(1) {
				return
			}
			defer v.table.spareReads.Release(1)
		}
		v.leaseReads.Add(1)
		route, err := v.table.readRoute(v.life, f, hint.Range, h)
		hint.trouble.Store(&err)
		if err == nil {
			v.merge([]lease.Route{route})
		}
	})
}

func (t *Table) readRoute(ctx context.Context, f *Fleet, r keyspace.Range, h keyspace.Hash) (lease.Route, error) {
	ctx, cancel := context.WithTimeout(ctx, leasePatience)
	defer cancel()
	if err := t.leaseReads.Acquire(ctx, 1); err != nil {
		return lease.Route{}, err
	}
	defer t.leaseReads.Release(1)
	data := t.dataOf(f)
	var found lease.Record
	var err error
	if f.Preview {
		found, err = lease.ReadPreview(ctx, data)
	} else {
		found, err = lease.Find(ctx, data, r, h)
	}
	route := lease.Route{Range: found.Value.Range, Epoch: found.Value.Epoch, Node: found.Value.Holder}
	if err == nil && f.Preview && route.Node != (lease.Node{}) {
		err = t.vouch(ctx, f, route.Node)
	}
	return route, err
}

// hostDirectory caches the list of supervisors.
type hostDirectory struct {
	mu      sync.Mutex
	roster  cluster.Roster
	members []cluster.Member
	listed  time.Time
}

func (d *hostDirectory) list(ctx context.Context) (members []cluster.Member, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.listed) > fleetRest {
		if members, err = d.roster.Members(ctx); err != nil {
			return nil, err
		}
		d.members, d.listed = members, time.Now()
	}
	return d.members, nil
}

// vouch returns nil if a supervisor runs node for the fleet. A preview writes its
// own leases, so nothing else makes an address in one safe to dial.
func (t *Table) vouch(ctx context.Context, f *Fleet, node lease.Node) error {
	members, err := t.hosts.list(ctx)
	if err != nil {
		return err
	}
	leader, err := cluster.FindLeader(ctx, t.store)
	if err != nil {
		return err
	}
	for _, member := range members {
		if machine(member.Addr) != machine(node.Addr) {
			continue
		}
		order := host.WatchOrder{Order: host.Order{LeaderEpoch: leader.Epoch, Target: member.Name}}
		state, err := host.Dial(t.peers, member.Addr).Watch(ctx, order)
		if err == nil && slices.ContainsFunc(state.Processes, func(p host.Process) bool {
			return p.Node.Is(node) && p.FleetID == f.ID && !p.Exited
		}) {
			return nil
		}
	}
	return fmt.Errorf("no supervisor runs the holder that the lease of %s names", f.Name)
}

func machine(addr string) string {
	name, _, _ := net.SplitHostPort(addr) // A malformed address matches no supervisor's.
	return name
}
