package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/slowhost"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
)

var errCutOff = errors.New("no host answers this controller, and one may answer the standby")

// hostTable follows every supervisor that has announced itself.
type hostTable struct {
	term    *term
	refresh clock.Bell
	roster  cluster.Roster
	// rosterTurn guards roster.
	rosterTurn chan struct{}
	// drainsDamaged says that an event has told of that.
	drainsDamaged atomic.Bool

	mu sync.Mutex
	// byName also has the hosts that have left the roster, which nodes may still name.
	byName map[string]*machine
	sorted []*machine
	drains record.Record[[]string]
	// heard is when any host last answered.
	heard time.Duration
	// acceptedUntil is how long, by the wary clock, some host's acceptance of this leader's epoch counts.
	acceptedUntil time.Duration
	// spread has, for each program, the hosts in the order in which they were sent for it.
	spread map[string][]*machine
	judge  slowhost.Judge
	// stakes is by fleet ID.
	stakes map[string]fleetStakes
}

// machine is one host. The table's mutex guards it.
type machine struct {
	cluster.Member
	client host.Host
	stop   context.CancelFunc
	// up ends when the host stops answering, and with it every order to the host.
	up   context.Context
	down context.CancelFunc
	// tried says that the host has had its chance to answer, and runners know what it said. heard is when it last did.
	tried atomic.Bool
	heard time.Duration
	// arrived is when it last began to answer, and announced when this leader first saw its present record.
	arrived, announced time.Duration

	state host.State
	// byFleet has state's processes by their fleet's ID. nodes and trusted count them as observe.Host does.
	byFleet        map[string][]host.Process
	nodes, trusted int
	allowance      allowance
	reaping        atomic.Bool
	pulses         pulses
	// rollSent is when the oldest roll call left that the host has yet to answer, or zero.
	rollSent time.Duration
}

func newHostTable(t *term) *hostTable {
	return &hostTable{
		term: t, refresh: clock.NewBell(), roster: cluster.Roster{Store: t.store, Prefix: cluster.HostsPrefix},
		rosterTurn: make(chan struct{}, 1), byName: map[string]*machine{}, spread: map[string][]*machine{}, stakes: map[string]fleetStakes{},
	}
}

func (m *machine) reachable(now time.Duration) bool {
	return m.up != nil && m.up.Err() == nil && now-m.heard < timing.HostSilent
}

// anyAccepts reports whether some host has lately accepted this leader's epoch.
func (h *hostTable) anyAccepts() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.term.config.Clock.Wary() < h.acceptedUntil
}

// noteAccepted dates an acceptance from when its order was sent, since the answer may have waited out a pause of this process.
// It lasts through that watch and the next.
func (h *hostTable) noteAccepted(sent time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.acceptedUntil = max(h.acceptedUntil, sent+timing.HostWait+timing.HostSilent)
}

func (h *hostTable) followRoster() {
	t := h.term
	for t.sleep(t.ctx, timing.Settle, nil) && t.sleep(t.ctx, timing.Roster-timing.Settle, h.refresh) {
		if err := h.readRoster(); err != nil && t.ctx.Err() == nil {
			t.config.Log.Error("cannot list the hosts", "error", err)
		}
		h.mu.Lock()
		cutOff := h.heard != 0 && min(t.now()-h.heard, t.Steady()) > timing.Forsaken
		h.mu.Unlock()
		if cutOff {
			t.end(errCutOff)
		}
		h.forgetExpired()
	}
}

// forgetExpired deletes the records of hosts that have long been silent. The next listing then drops them.
func (h *hostTable) forgetExpired() {
	t := h.term
	for _, name := range h.expired() {
		ctx, cancel := t.timeout(t.ctx, timing.HostSilent)
		err := t.store.Bucket.Delete(ctx, cluster.HostsPrefix+name)
		cancel()
		if err != nil {
			t.config.Log.Warn("cannot forget a host that has long been silent", "host", name, "error", err)
			return
		}
		t.config.Log.Info("forgot a host that has long been silent", "host", name)
	}
}

// expired names no host unless another answers: the fault may be this controller's.
func (h *hostTable) expired() (names []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now, expiry := h.term.now(), cmp.Or(h.term.config.HostExpiry, timing.HostExpiry)
	if !slices.ContainsFunc(h.sorted, func(m *machine) bool { return m.reachable(now) }) {
		return nil
	}
	for _, m := range h.sorted {
		if now-max(m.heard, m.announced) > expiry {
			names = append(names, m.Name)
		}
	}
	return names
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
			m = &machine{stop: func() {}, allowance: allowance{starts: map[string]*start{}, trials: map[string]int{}}}
		}
		if i, found := slices.BinarySearchFunc(h.sorted, member.Name, func(m *machine, name string) int { return cmp.Compare(m.Name, name) }); !found {
			h.byName[member.Name], h.sorted = m, slices.Insert(h.sorted, i, m)
		} else if m.Addr != member.Addr {
			h.term.events.add(fleet.Event{Kind: "host", Host: m.Name, Message: fmt.Sprintf("the supervisor at %s has taken the name %s from the one at %s", member.Addr, m.Name, m.Addr)})
		} else if m.Member == member || m.reachable(h.term.now()) {
			// A supervisor that has restarted may answer before its new record is read. To begin again would end the orders that it has.
			m.Member = member
			continue
		}
		m.stop()
		ctx, stop := context.WithCancel(h.term.ctx)
		client := h.term.config.DialHost(member.Addr)
		m.Member, m.client, m.stop, m.announced = member, client, stop, h.term.now()
		h.term.spawn(func() { h.watch(ctx, m, member.Name, client) })
		if h.term.config.Pulse != nil {
			h.term.spawn(func() { m.pulses.take(ctx, h.term, &h.mu, member.Addr, func() { h.askNodes(m) }) })
		}
	}
	if err == nil && len(members) < len(h.sorted) {
		h.sorted = slices.DeleteFunc(h.sorted, func(m *machine) bool {
			left := m.tried.Load() && !m.reachable(h.term.now()) && !slices.Contains(members, m.Member)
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
	order := host.WatchOrder{Order: t.hostOrder(name), Wait: timing.HostWait}
	for failures := 0; ctx.Err() == nil; {
		call, cancel := t.timeout(ctx, timing.HostSilent)
		sent := t.config.Clock.Wary()
		order.Clock = t.config.Calendar.Tell()
		state, err := client.Watch(call, order)
		cancel()
		if err == nil && (state.Name != name || state.Version == 0) {
			err = fmt.Errorf("it answered as %q", state.Name)
		}
		for _, p := range h.note(ctx, m, state, err) {
			if r := t.runner(p.Fleet); r != nil && r.id == p.FleetID {
				r.hostChanged(name)
			}
		}
		m.tried.Store(true)
		if order.Known = state.Version; err == nil {
			failures = 0
			h.noteAccepted(sent)
			h.reap(m, client, state)
			continue
		}
		order.Known, failures = 0, failures+1
		if timing.Rewatch.After(failures) < timing.Roster { // It may have come back at another address.
			h.refresh.Ring()
		}
		t.sleep(ctx, timing.Rewatch.After(failures), nil)
	}
}

// note takes in the outcome of a watch, and returns a process of each fleet that it concerns.
func (h *hostTable) note(ctx context.Context, m *machine, state host.State, err error) (concerned []host.Process) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now, up := h.term.now(), m.up != nil && m.up.Err() == nil
	switch {
	case ctx.Err() != nil:
		return nil
	case err != nil:
		if up {
			h.term.config.Log.Warn("a host does not answer", "host", m.Name, "error", err)
			m.down()
		}
		m.noteSilence(now)
		return nil
	case !up:
		m.up, m.down = context.WithCancel(ctx)
		m.arrived = now
	}
	m.allowance.noteAnswer(ctx, now, state)
	before, same, leaves := m.byFleet, up && state.Version == m.state.Version, state.Leaving && !m.state.Leaving
	if m.heard, h.heard, m.state = now, now, state; same {
		return nil
	}
	m.byFleet, m.nodes, m.trusted = map[string][]host.Process{}, 0, 0
	for _, p := range state.Processes {
		m.byFleet[p.FleetID] = append(m.byFleet[p.FleetID], p)
		m.allowance.noteListed(p.Node.Name, now)
		if !p.Exited {
			if m.nodes++; !strings.Contains(p.Fleet, ".") {
				m.trusted++
			}
		}
	}
	all := maps.Clone(m.byFleet)
	maps.Copy(all, before)
	for _, id := range slices.Sorted(maps.Keys(all)) {
		if !up || leaves || !slices.Equal(before[id], m.byFleet[id]) {
			concerned = append(concerned, all[id][0])
		}
	}
	return concerned
}

// processes returns what a host last said that it runs for a fleet.
func (h *hostTable) processes(hostName, fleetID string) []host.Process {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.byName[hostName].byFleet[fleetID]
}

// logNext returns how far a host last said that a node's log was saved, or zero.
func (h *hostTable) logNext(hostName, node string) uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if m := h.byName[hostName]; m != nil {
		return m.state.LogNext[node]
	}
	return 0
}

// running returns the hosts that have processes of a fleet.
func (h *hostTable) running(fleetID string) (names []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, m := range h.sorted {
		if len(m.byFleet[fleetID]) > 0 {
			names = append(names, m.Name)
		}
	}
	return names
}

// observe appends the hosts, and reports whether all have had their chance to answer.
func (h *hostTable) observe(hosts []observe.Host) (_ []observe.Host, allTried bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.term.now()
	for _, m := range h.sorted {
		hosts = append(hosts, h.describe(m, now))
	}
	return hosts, !slices.ContainsFunc(h.sorted, func(m *machine) bool { return !m.tried.Load() })
}

func silent(h observe.Host) bool { return h.Silent != 0 }

func (h *hostTable) describe(m *machine, now time.Duration) observe.Host {
	seen := observe.Host{
		Name: m.Name, Addr: m.Addr, Zone: m.Zone, Busy: m.pulses.busy, Late: now-m.heard >= timing.HostWait+timing.SlowAnswer,
		Arrived: m.arrived, Drained: h.drained(m), Slow: h.judge.Of(m.Name), Nodes: m.nodes, Trusted: m.trusted, MaxNodes: m.state.MaxNodes,
		MemoryBytes: m.state.MemoryBytes, MemoryFree: m.state.MemoryFree, DiskFree: m.state.DiskFree, CannotConfine: m.state.CannotConfine, Cores: m.state.Cores,
	}
	if !m.reachable(now) {
		seen.Silent = now - m.heard + 1
	}
	seen.Allowance, seen.Starved = m.describeAllowance(now), m.state.Starved
	for _, s := range m.allowance.starts {
		seen.Debit(s.confined, s.listed)
	}
	return seen
}

// reach returns a host's client, and a context that ends when the host stops answering.
func (h *hostTable) reach(name string) (host.Host, context.Context) {
	h.mu.Lock()
	defer h.mu.Unlock()
	m := h.byName[name]
	return m.client, m.up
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
		if source := h.spread[digest][i]; source.reachable(h.term.now()) && !h.judge.Of(source.Name).Named() {
			addrs = append(addrs, source.Addr)
		}
	}
	return addrs
}
