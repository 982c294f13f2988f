package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/slowhost"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// gatewayTable times the gateways that follow this leader, and names those that are slow. Only an operator can act on that.
type gatewayTable struct {
	term *term
	role *role

	mu    sync.Mutex
	timed map[string]*timedGateway
	judge slowhost.GatewayJudge
	// missing has since when each gateway that the store lists has not followed the leader.
	missing map[string]time.Duration
}

type timedGateway struct {
	addr   string
	stop   context.CancelFunc
	pulses pulses
	// answers says that it did so in the last round.
	answers bool
}

// follow reads the gateways' addresses when others come to follow, and now and then while one does not answer, is missing or is older.
func (g *gatewayTable) follow() {
	t := g.term
	var last []string
	for read := time.Duration(0); t.config.Pulse != nil && t.sleep(t.ctx, slowhost.Round, nil); {
		following := slices.Sorted(maps.Keys(t.routes.Following()))
		if !slices.Equal(following, last) || t.now()-read >= timing.Resync && (!g.allAnswer(following) || !g.role.listed.Load() || slices.ContainsFunc(*g.role.last.Load(), isOlder)) {
			members := slices.Clone(g.role.members(t.ctx, t))
			g.noteMissing(members, following, t.now())
			g.timeOnly(slices.DeleteFunc(members, func(m cluster.Member) bool { return !slices.Contains(following, m.Name) }))
			last, read = following, t.now()
		}
	}
}

func (g *gatewayTable) allAnswer(names []string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.missing) == 0 && !slices.ContainsFunc(names, func(name string) bool { return g.timed[name] == nil || !g.timed[name].answers })
}

func (g *gatewayTable) noteMissing(listed []cluster.Member, following []string, now time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	missing := map[string]time.Duration{}
	for _, m := range listed {
		if !slices.Contains(following, m.Name) {
			missing[m.Name] = cmp.Or(g.missing[m.Name], now)
		}
	}
	g.missing = missing
}

func (g *gatewayTable) timeOnly(members []cluster.Member) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for name, timed := range g.timed {
		if !slices.ContainsFunc(members, func(m cluster.Member) bool { return m.Name == name && m.Addr == timed.addr }) {
			timed.stop()
			delete(g.timed, name)
		}
	}
	for _, m := range members {
		if g.timed[m.Name] == nil {
			ctx, stop := context.WithCancel(g.term.ctx)
			timed := &timedGateway{addr: m.Addr, stop: stop}
			g.timed[m.Name] = timed
			g.term.spawn(func() { timed.pulses.take(ctx, g.term, &g.mu, m.Addr, func() {}) })
		}
	}
}

// judgeRound returns an event for each verdict that has changed.
func (g *gatewayTable) judgeRound(hosts []slowhost.Reading) (events []fleet.Event) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now, names, before := g.term.now(), slices.Sorted(maps.Keys(g.timed)), g.judge.Slow
	readings := make([]slowhost.Reading, len(names))
	for i, name := range names {
		readings[i] = g.timed[name].pulses.endRound(now)
		readings[i].Name, g.timed[name].answers = name, readings[i].Worst > 0
	}
	g.judge = g.judge.Next(now, readings, hosts)
	for _, name := range names {
		if g.timed[name].pulses.rest = timing.Pulse; g.judge.Suspects(name) {
			g.timed[name].pulses.rest = timing.PulseClosely
		}
		switch was, is := before[name], g.judge.Slow[name]; {
		case was == "" && is != "":
			events = append(events, fleet.Event{Kind: "slow", Message: "gateway " + name + " is slow: " + is})
		case was != "" && is == "":
			events = append(events, fleet.Event{Kind: "slow", Message: "gateway " + name + " is no longer slow"})
		}
	}
	return events
}

// slow returns slowhost.GatewayJudge.Slow.
func (g *gatewayTable) slow() map[string]string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.judge.Slow
}

// describe fills in what the table knows.
func (g *gatewayTable) describe(known *observe.Gateways) {
	g.mu.Lock()
	defer g.mu.Unlock()
	known.Slow, known.Overloaded, known.Missing = g.judge.Slow, g.judge.Overloaded, g.missing
}
