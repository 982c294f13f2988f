package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/plan"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/host"
)

const (
	rosterEvery = time.Second
	// A host answers a watch within watchWait, and is unreachable if it has not within hostPatience.
	watchWait    = 500 * time.Millisecond
	hostPatience = 1250 * time.Millisecond
	hostRetry    = 100 * time.Millisecond
	// cutOffTime is how long a leader that has lost every host holds on, and then stands back.
	cutOffTime = 10 * time.Second
)

var errCutOff = errors.New("no host answers this controller, and one may answer the standby")

// hostTable follows every supervisor that has announced itself.
type hostTable struct {
	term    *term
	refresh clock.Bell
	roster  cluster.Roster
	// rosterTurn guards roster.
	rosterTurn chan struct{}

	mu sync.Mutex
	// byName also has the hosts that have left the roster, which nodes may still name.
	byName map[string]*machine
	sorted []*machine
	drains record.Record[[]string]
	// heard is when any host last answered.
	heard time.Duration
	// spread has, for each program, the hosts in the order in which they were sent for it.
	spread map[string][]*machine
}

// machine is one host. The table's mutex guards it.
type machine struct {
	cluster.Member
	client host.Host
	stop   context.CancelFunc
	// up ends when the host stops answering, and with it every order to the host.
	up   context.Context
	down context.CancelFunc
	// tried says that the host has had its chance to answer. heard is when it last did.
	tried bool
	heard time.Duration
	// arrived is when it last began to answer.
	arrived time.Duration

	state   host.State
	byFleet map[string][]host.Process
	// nodes and trusted count as plan.Host does. launching counts the starts under way.
	nodes, trusted, launching int
}

func newHostTable(t *term) *hostTable {
	return &hostTable{
		term: t, refresh: clock.NewBell(), roster: cluster.Roster{Store: t.store, Prefix: cluster.HostsPrefix},
		rosterTurn: make(chan struct{}, 1), byName: map[string]*machine{}, spread: map[string][]*machine{},
	}
}

func (m *machine) reachable(now time.Duration) bool {
	return m.up != nil && m.up.Err() == nil && now-m.heard < hostPatience
}

func (h *hostTable) anyReachable() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.heard != 0 && h.term.now()-h.heard < hostPatience
}

func (h *hostTable) followRoster() {
	t := h.term
	for t.sleep(t.ctx, 2*hostRetry, nil) && t.sleep(t.ctx, rosterEvery-2*hostRetry, h.refresh) {
		if err := h.readRoster(); err != nil && t.ctx.Err() == nil {
			t.config.Log.Error("cannot list the hosts", "error", err)
		}
		h.mu.Lock()
		cutOff := h.heard != 0 && min(t.now()-h.heard, t.Steady()) > cutOffTime
		h.mu.Unlock()
		if cutOff {
			t.end(errCutOff)
		}
	}
}

// readRoster starts watching the hosts that have joined, or come back at another address,
// and stops watching those that an operator has removed.
func (h *hostTable) readRoster() error {
	h.rosterTurn <- struct{}{}
	defer func() { <-h.rosterTurn }()
	members, err := h.roster.Members(h.term.ctx)
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, member := range members {
		m := h.byName[member.Name]
		if m == nil {
			m = &machine{stop: func() {}}
		}
		if i, found := slices.BinarySearchFunc(h.sorted, member.Name, func(m *machine, name string) int { return cmp.Compare(m.Name, name) }); !found {
			h.byName[member.Name], h.sorted = m, slices.Insert(h.sorted, i, m)
		} else if m.Member == member {
			continue
		}
		m.stop()
		ctx, stop := context.WithCancel(h.term.ctx)
		client := h.term.config.DialHost(member.Addr)
		m.Member, m.client, m.stop = member, client, stop
		h.term.spawn(func() { h.watch(ctx, m, member.Name, client) })
	}
	if err == nil && len(members) < len(h.sorted) {
		h.sorted = slices.DeleteFunc(h.sorted, func(m *machine) bool {
			left := m.tried && !m.reachable(h.term.now()) && !slices.Contains(members, m.Member)
			if left {
				m.stop()
			}
			return left
		})
	}
	return err
}

func (h *hostTable) watch(ctx context.Context, m *machine, name string, client host.Host) {
	t := h.term
	order := host.WatchOrder{Order: host.Order{LeaderEpoch: t.Epoch, Target: name}, Wait: watchWait}
	for pause := hostRetry; ctx.Err() == nil; {
		call, cancel := t.timeout(ctx, hostPatience)
		state, err := client.Watch(call, order)
		cancel()
		if err == nil && (state.Name != name || state.Version == 0) {
			err = fmt.Errorf("it answered as %q", state.Name)
		}
		for _, name := range h.note(ctx, m, state, err) {
			if r := t.runner(name); r != nil {
				r.hostChanged(order.Target)
			}
		}
		if order.Known = state.Version; err == nil {
			pause = hostRetry
			continue
		}
		order.Known = 0
		if pause < rosterEvery {
			h.refresh.Ring()
		}
		t.sleep(ctx, pause, nil)
		pause = min(2*pause, rosterEvery)
	}
}

// note takes in the outcome of a watch, and returns the fleets that it concerns.
func (h *hostTable) note(ctx context.Context, m *machine, state host.State, err error) []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if ctx.Err() != nil {
		return nil
	}
	now := h.term.now()
	was := m.reachable(now)
	if m.tried = true; err != nil {
		if m.up != nil && m.up.Err() == nil {
			h.term.config.Log.Warn("a host does not answer", "host", m.Name, "error", err)
			m.down()
		}
		return nil
	}
	if m.up == nil || m.up.Err() != nil {
		m.up, m.down = context.WithCancel(ctx)
		m.arrived = now
	}
	same := state.Version == m.state.Version
	m.heard, h.heard, m.state = now, now, state
	if same && was {
		return nil
	}
	before := m.byFleet
	m.byFleet, m.nodes, m.trusted = map[string][]host.Process{}, 0, 0
	for _, p := range state.Processes {
		m.byFleet[p.Fleet] = append(m.byFleet[p.Fleet], p)
		if !p.Exited {
			m.nodes++
			if !isPreview(p.Fleet) {
				m.trusted++
			}
		}
	}
	concerned := slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(m.byFleet)))
	slices.Sort(concerned)
	return slices.DeleteFunc(slices.Compact(concerned), func(name string) bool { return was && slices.Equal(before[name], m.byFleet[name]) })
}

// processes returns what a host last said that it runs for a fleet.
func (h *hostTable) processes(hostName, fleetName string) []host.Process {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.byName[hostName].byFleet[fleetName]
}

// running returns the hosts that have processes of a fleet.
func (h *hostTable) running(fleetName string) []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	var names []string
	for _, m := range h.sorted {
		if len(m.byFleet[fleetName]) > 0 {
			names = append(names, m.Name)
		}
	}
	return names
}

// observe describes the hosts to the planner, and reports whether all have had their chance to answer.
func (h *hostTable) observe(hosts []plan.Host, now time.Duration) ([]plan.Host, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	surveyed := true
	for _, m := range h.sorted {
		surveyed = surveyed && m.tried
		var away time.Duration
		if !m.reachable(now) {
			away = now - m.heard + 1
		}
		hosts = append(hosts, plan.Host{
			Name: m.Name, Reachable: away == 0, Away: away, Arrived: m.arrived, Drained: h.drained(m.Name),
			Nodes: m.nodes + m.launching, Trusted: m.trusted, MaxNodes: m.state.MaxNodes,
			MemoryBytes: m.state.MemoryBytes, MemoryFree: m.state.MemoryFree, DiskFree: m.state.DiskFree,
			CannotConfine: m.state.CannotConfine,
		})
	}
	return hosts, surveyed
}

// reach returns a host's client, and a context that ends when the host stops answering.
func (h *hostTable) reach(name string) (host.Host, context.Context) {
	h.mu.Lock()
	defer h.mu.Unlock()
	m := h.byName[name]
	return m.client, m.up
}

func (h *hostTable) countLaunch(name string, change int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.byName[name].launching += change
}

const (
	// fanOut is how many hosts fetch a program from the store, and how many from each other host.
	fanOut           = 4
	programsFollowed = 64
)

// sources returns the hosts from which one should fetch a program. Hosts form a tree
// in the order in which they ask, so that the store sends a program only a few times.
func (h *hostTable) sources(digest, name string) []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.spread[digest] == nil && len(h.spread) >= programsFollowed {
		clear(h.spread)
	}
	i := slices.Index(h.spread[digest], h.byName[name])
	if i < 0 {
		i = len(h.spread[digest])
		h.spread[digest] = append(h.spread[digest], h.byName[name])
	}
	var addrs []string
	for i = i/fanOut - 1; i >= 0; i = i/fanOut - 1 {
		if source := h.spread[digest][i]; source.reachable(h.term.now()) {
			addrs = append(addrs, source.Addr)
		}
	}
	return addrs
}
