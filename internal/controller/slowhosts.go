package controller

import (
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/slowhost"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/routes"
)

// judgeHosts has package slowhost judge each round. Every fleet's next pass finds the verdicts among its hosts.
func (t *term) judgeHosts() {
	var waits [slowhost.HarmRounds]routes.Waits
	for round := 0; t.sleep(t.ctx, slowhost.Round, nil); round++ {
		waits[round%len(waits)] = t.routes.TakeWaits()
		t.extendCharts(t.routes.TakeExperiences())
		fleets := t.hosts.sumWaits(waits[:])
		readings, events := t.hosts.judgeRound(worstHarms(fleets), slowhost.Gains(fleets), slowhost.Delays(fleets))
		for _, e := range append(events, t.gateways.judgeRound(readings)...) {
			t.events.add(e)
		}
	}
}

// worstHarms returns the worst that any fleet's users suffer on each host.
func worstHarms(fleets map[string]map[string]evidence.Histogram) map[string]slowhost.Harm {
	worst := map[string]slowhost.Harm{}
	for _, byHost := range fleets {
		for name, harm := range slowhost.Harms(byHost) {
			if harm.Here > worst[name].Here {
				worst[name] = harm
			}
		}
	}
	return worst
}

// sumWaits adds up nodes' waits by their fleet's ID, and then by their host. It keeps each host's sum for recentWaits.
func (h *hostTable) sumWaits(waits []routes.Waits) map[string]map[string]evidence.Histogram {
	h.mu.Lock()
	defer h.mu.Unlock()
	sums := map[string]map[string]evidence.Histogram{}
	for _, m := range h.sorted {
		m.pulses.waits = evidence.Histogram{}
		for _, p := range m.state.Processes {
			for _, round := range waits {
				some, found := round[p.Node.Name]
				if !found {
					continue
				}
				if sums[p.FleetID] == nil {
					sums[p.FleetID] = map[string]evidence.Histogram{}
				}
				sums[p.FleetID][m.Name] = sums[p.FleetID][m.Name].Plus(some)
				m.pulses.waits = m.pulses.waits.Plus(some)
			}
		}
	}
	return sums
}

// judgeRound returns the hosts' readings, and an event for each verdict that has changed.
func (h *hostTable) judgeRound(harms map[string]slowhost.Harm, gains map[string]slowhost.Gain, delays map[string]time.Duration) (readings []slowhost.Reading, events []fleet.Event) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now, before := h.term.now(), h.judge
	stakes := h.sumStakes(now)
	readings = make([]slowhost.Reading, len(h.sorted))
	for i, m := range h.sorted {
		m.pulses.round.Quota = m.state.Quota
		readings[i] = m.pulses.endRound(now)
		readings[i].Name, readings[i].Drained, readings[i].Harm = m.Name, h.drained(m), harms[m.Name]
		readings[i].Gain, readings[i].Copying = gains[m.Name], now < m.pulses.copyingUntil
		readings[i].Delay, readings[i].Stake = delays[m.Name], stakes[m.Name]
	}
	h.judge = before.Next(now, readings)
	suspects := slices.DeleteFunc(slices.Clone(h.sorted), func(m *machine) bool { return !h.judge.Suspects(m.Name) })
	for _, m := range h.sorted {
		m.pulses.rest = min(max(timing.Pulse, time.Duration(len(h.sorted))*timing.PulsePerHost), slowhost.Round/2)
		if h.judge.Suspects(m.Name) {
			m.pulses.rest = min(m.pulses.rest, max(timing.PulseClosely, time.Duration(len(suspects))*timing.PulsePerHost))
		}
		if news := verdictNews(before.Of(m.Name), h.judge.Of(m.Name)); news != "" {
			events = append(events, fleet.Event{Kind: "slow", Host: m.Name, Message: m.Name + " " + news})
		}
	}
	return readings, events
}

// noteCopying takes in the hosts on which some fleet's nodes are copying files.
func (h *hostTable) noteCopying(names []string) {
	if len(names) == 0 {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, m := range h.sorted {
		if slices.Contains(names, m.Name) {
			m.pulses.copyingUntil = h.term.now() + timing.Evidence
		}
	}
}

// fleetStakes is what a fleet's last plan found it to have on each host.
type fleetStakes struct {
	byHost map[string]slowhost.Stake
	at     time.Duration
}

func (h *hostTable) noteStakes(fleetID string, byHost map[string]slowhost.Stake) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stakes[fleetID] = fleetStakes{byHost, h.term.now()}
}

// sumStakes forgets those of fleets that no longer plan. The caller holds mu.
func (h *hostTable) sumStakes(now time.Duration) map[string]slowhost.Stake {
	sums := make(map[string]slowhost.Stake, len(h.sorted))
	for id, stakes := range h.stakes {
		if now-stakes.at > timing.StakeLife {
			delete(h.stakes, id)
			continue
		}
		for name, stake := range stakes.byHost {
			sums[name] = sums[name].Plus(stake)
		}
	}
	return sums
}

func verdictNews(was, is slowhost.Verdict) string {
	switch {
	case is.Vacate && !was.Vacate:
		return fmt.Sprintf("is slow (%s), and is being emptied: %s", is.Cause, is.Detail())
	case is.Named() && !was.Named():
		return fmt.Sprintf("is slow (%s): %s", is.Cause, is.Detail())
	case was.Named() && !is.Named():
		return "has been well through its probation, and is taken back"
	}
	return ""
}

func (h *hostTable) lastJudge() slowhost.Judge {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.judge
}

func (h *hostTable) recentWaits() map[string]evidence.Histogram {
	h.mu.Lock()
	defer h.mu.Unlock()
	waits := make(map[string]evidence.Histogram, len(h.sorted))
	for _, m := range h.sorted {
		waits[m.Name] = m.pulses.waits
	}
	return waits
}
