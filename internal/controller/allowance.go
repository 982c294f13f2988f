package controller

import (
	"cmp"
	"context"
	"math"
	"time"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/host"
)

// allowance is what one host has been admitted to do. observe.Allowance has the rules. The table's mutex guards it.
type allowance struct {
	// starts has the nodes that were sent for and are not yet ready, by name. crowd is as in observe.Allowance.
	starts map[string]*start
	crowd  int
	// trials counts sealed processes, by their fleet's ID.
	trials map[string]int
	// shortUntil is when it will no longer count as short of cores for its starts.
	shortUntil time.Duration
	// starting ends the orders to start nodes. It outlasts the machine's up while the host is short of cores.
	starting     context.Context
	stopStarting context.CancelFunc
}

// start is a node that was sent for. Its turn runs from at.
type start struct {
	fleetID          string
	rank             observe.Rank
	at               time.Duration
	confined, listed bool
}

func (s *start) describe(now, starved time.Duration) observe.Start {
	return observe.Start{FleetID: s.fleetID, Rank: s.rank, Age: now - s.at, Starved: starved}
}

func (a *allowance) noteAnswer(watching context.Context, now time.Duration, state host.State) {
	if a.starting == nil || a.starting.Err() != nil {
		a.starting, a.stopStarting = context.WithCancel(watching)
	}
	lacking := 0
	for name, s := range a.starts {
		if s.describe(now, state.Starved[name]).LacksCore() {
			a.shortUntil, lacking = now+timing.ShortFor, lacking+1
		}
	}
	a.crowd = max(a.crowd, lacking)
}

// noteListed begins a start's turn anew, since only now can its host measure its waits.
func (a *allowance) noteListed(node string, now time.Duration) {
	if s := a.starts[node]; s != nil && !s.listed {
		s.listed, s.at = true, now
	}
}

// noteSilence follows a watch that had no answer.
func (m *machine) noteSilence(now time.Duration) {
	if m.allowance.starting != nil && !m.isShort(now) {
		m.allowance.stopStarting()
	}
}

// cores rounds a quota up. A supervisor of protocol 6 shows one only in its vitals.
func (m *machine) cores() int {
	return int(math.Ceil(host.Capacity(min(m.state.Cores, cmp.Or(m.pulses.vitals.Cores, m.state.Cores)), m.state.Quota)))
}

// isShort goes by the last answer of a host that is starting repairs, since a supervisor that waits for a core says nothing.
// That may come before it has measured any wait, so it is also short if it falls silent under more repairs than it has cores.
func (m *machine) isShort(now time.Duration) bool {
	repairs := 0
	for _, s := range m.allowance.starts {
		if s.listed && s.rank == observe.ForRepair {
			repairs++
		}
	}
	silence := now - m.heard
	buried := silence >= timing.HostWait+timing.SlowAnswer && repairs > max(m.cores(), timing.FewestStarts)
	return now < m.allowance.shortUntil || repairs > 0 && (m.heard < m.allowance.shortUntil || buried) && silence < timing.StarvedSilence
}

func (m *machine) describeAllowance(now time.Duration) observe.Allowance {
	a := observe.Allowance{
		Cores: m.cores(), Quota: m.state.Quota, Short: m.isShort(now), Crowd: m.allowance.crowd,
		Queueing: m.pulses.busy >= timing.Overloaded && m.pulses.waits.Quantile(0.9) > timing.Queued,
	}
	for name, s := range m.allowance.starts {
		starved := m.state.Starved[name]
		switch { // What a host that is short of cores has not told is taken for a wait.
		case a.Short && !s.listed:
			starved = now - s.at
		case a.Short:
			starved += now - m.heard
		}
		a.Starts = append(a.Starts, s.describe(now, starved))
	}
	for id := range m.allowance.trials {
		a.Trials = append(a.Trials, id)
	}
	return a
}

// reserve debits a host for a node, unless it has no room or the start must wait. Fleets plan side by side, so only this check is certain.
// It returns a context for the order.
func (h *hostTable) reserve(a action.Action, f *observe.Fleet, node string) (starting context.Context, undo func(), ok bool) {
	waited := f.RepairWaited()
	h.mu.Lock()
	defer h.mu.Unlock()
	m, now := h.byName[a.Host], h.term.now()
	seen, rank := diagnose.Host{Host: h.describe(m, now)}, observe.RankOf(!a.CanWait, f.Confined)
	if seen.Allowance.Waited = waited; seen.Objection(f.Confined) != diagnose.NoObjection || !seen.Allowance.Admits(f.Record.ID, rank) {
		return nil, nil, false
	}
	m.allowance.starts[node] = &start{fleetID: f.Record.ID, rank: rank, at: now, confined: f.Confined}
	return m.allowance.starting, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if delete(m.allowance.starts, node); len(m.allowance.starts) == 0 {
			m.allowance.crowd = 0
		}
	}, true
}

// reserveTrial is reserve for a sealed process.
func (h *hostTable) reserveTrial(hostName, fleetID string) (undo func(), ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	m := h.byName[hostName]
	if !m.describeAllowance(h.term.now()).AdmitsTrial(fleetID) {
		return nil, false
	}
	m.allowance.trials[fleetID]++
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if m.allowance.trials[fleetID]--; m.allowance.trials[fleetID] == 0 {
			delete(m.allowance.trials, fleetID)
		}
	}, true
}
