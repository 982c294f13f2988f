package controller

import (
	"context"
	"sync"
	"sync/atomic"

	"sluice.dev/sluice/internal/controller/timing"

	"sluice.dev/sluice/internal/base/build"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// role follows the processes of one role that the controller does not otherwise talk to.
type role struct {
	name string
	// turn guards roster.
	turn   chan struct{}
	roster cluster.Roster
	last   atomic.Pointer[[]cluster.Member]
	// listed says that last has come from the store.
	listed atomic.Bool
}

func newRole(name string, store record.Store, prefix string) *role {
	r := &role{name: name, turn: make(chan struct{}, 1), roster: cluster.Roster{Store: store, Prefix: prefix}}
	r.last.Store(new([]cluster.Member))
	return r
}

// members falls back on the last that it knew, because an operator needs the store's pid most when the store hangs.
func (r *role) members(ctx context.Context, t *term) []cluster.Member {
	ctx, cancel := t.timeout(ctx, timing.Roster)
	defer cancel()
	select {
	case r.turn <- struct{}{}:
		// The read outlives this call, or on a slow store none would ever finish.
		t.spawn(func() {
			if members, err := r.roster.Members(t.ctx); err == nil {
				r.last.Store(&members)
				r.listed.Store(true)
			}
			<-r.turn
			cancel()
		})
		<-ctx.Done()
	case <-ctx.Done():
	}
	return *r.last.Load()
}

// Processes lists the cluster's processes. Stores, controllers and gateways are listed as they last announced themselves.
func (c *Controller) Processes(ctx context.Context) ([]fleet.Process, error) {
	t, err := c.leading()
	if err != nil {
		return nil, err
	}
	var reads sync.WaitGroup
	members := make([][]cluster.Member, len(t.roles))
	for i, role := range t.roles {
		reads.Go(func() { members[i] = role.members(ctx, t) })
	}
	reads.Wait()
	var processes []fleet.Process
	for i, role := range t.roles {
		for _, m := range members[i] {
			leads := role.roster.Prefix == cluster.ControllersPrefix && m.Name == t.Name
			processes = append(processes, fleet.Process{Role: role.name, Name: m.Name, Host: m.Host, PID: m.PID, Addr: m.Addr, Dir: m.Dir, Leader: leads, Build: build.Of(m.Build), Protocol: m.Protocol})
		}
	}
	relays := t.relaysInUse()
	t.hosts.mu.Lock()
	for _, m := range t.hosts.sorted {
		if m.reachable(t.now()) {
			processes = append(processes, fleet.Process{Role: "supervisor", Name: m.Name, Host: m.Name, Zone: m.Zone, PID: m.state.PID, Addr: m.Addr, Dir: m.state.Dir, Relay: relays[m.Addr], Build: build.Of(m.Build)})
		}
	}
	t.hosts.mu.Unlock()
	return append(processes, t.nodeProcesses()...), nil
}

// nodeProcesses lists the nodes that run. Those of a silent host count until they are given up for lost.
func (t *term) nodeProcesses() []fleet.Process {
	cells, releases, builds := map[string]int{}, map[string]int{}, map[string]string{}
	for _, r := range t.runners() {
		r.mu.Lock()
		for _, n := range r.known.Nodes {
			if releases[n.Name] = n.Release; !n.Gone() {
				cells[n.Name] = 0
			}
			builds[n.Name] = n.Said().StatedBuild()
			if n.Serving() {
				cells[n.Name] = n.Said().Storage.Cells
			}
		}
		r.mu.Unlock()
	}
	t.hosts.mu.Lock()
	defer t.hosts.mu.Unlock()
	var processes []fleet.Process
	for _, m := range t.hosts.sorted {
		for _, p := range m.state.Processes {
			count, live := cells[p.Node.Name]
			if runs := !p.Exited && (live || m.reachable(t.now())); runs && !t.orphan(p) {
				processes = append(processes, fleet.Process{
					Role: "node", Name: p.Node.Name, Host: m.Name, PID: p.PID, Addr: p.Node.Addr,
					Fleet: p.Fleet, Release: max(p.Node.Release, releases[p.Node.Name], 0), Cells: count, Dir: p.Dir, Build: builds[p.Node.Name],
				})
			}
		}
	}
	return processes
}

// unkillableNodes names those that a drain does not wait for.
func (t *term) unkillableNodes() map[string]bool {
	names := map[string]bool{}
	for _, r := range t.runners() {
		r.mu.Lock()
		for _, n := range r.diagnosis.Nodes.Filter(r.diagnosis.Unkillable) {
			names[n.Name] = true
		}
		r.mu.Unlock()
	}
	return names
}

// hostlessNodes counts the nodes that serve although no host has listed them. Any may be on a host that has yet to answer this leader.
func (t *term) hostlessNodes() (count int) {
	for _, r := range t.runners() {
		r.mu.Lock()
		for _, n := range r.known.Nodes {
			if n.Host == "" && n.Serving() {
				count++
			}
		}
		r.mu.Unlock()
	}
	return count
}
