package controller

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/slowhost"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/host"
)

// pulses times one host or gateway. Its table's mutex guards it.
type pulses struct {
	// round has the pulses that were answered since the last round.
	round slowhost.Reading
	// sent is when the pulse under way left, or zero if there is none or it is not timed.
	sent time.Duration
	// vitals came with the last answer, and counted with the last before this round.
	vitals, counted host.Vitals
	// busy is the share of its processor time that was in use when that was last sampled.
	busy float64
	// copyingUntil is when the last sign that its nodes copy files will be outdated.
	copyingUntil time.Duration
	// rest is the time between two pulses.
	rest time.Duration
	// waits are those of its users, in the last rounds.
	waits evidence.Histogram
}

// endRound returns what the round has shown.
func (p *pulses) endRound(now time.Duration) slowhost.Reading {
	r := p.round
	if waited := now - p.sent; p.sent != 0 && (r.Worst > 0 || waited >= timing.SlowAnswer) {
		r.Worst = max(r.Worst, waited)
	}
	r.Vitals = p.vitals.Since(p.counted)
	if v := r.Vitals; v.Sampled > 0 {
		p.busy = (v.Own.Seconds()/r.Capacity() + v.Taken.Seconds()) / v.Sampled.Seconds()
	}
	p.round, p.counted = slowhost.Reading{}, p.vitals
	return r
}

// take times the process at addr until ctx ends. The first answer after a silence is not timed, since it has waited for the host's return and for a new connection.
// It calls overdue when a timed answer is much later than the last.
func (p *pulses) take(ctx context.Context, t *term, guard *sync.Mutex, addr string, overdue func()) {
	var overslept, lastTook time.Duration
	for answers := false; ctx.Err() == nil; {
		guard.Lock()
		p.round.Overslept = max(p.round.Overslept, overslept)
		if p.sent = 0; answers {
			p.sent = t.now()
		}
		guard.Unlock()
		stop := func() bool { return false }
		if answers {
			stop = t.config.Clock.AfterFunc(2*lastTook+timing.PulseOverdue, overdue)
		}
		vitals, took, err := t.config.timePulse(ctx, addr)
		stop()
		lastTook = took

		guard.Lock()
		switch p.sent = 0; {
		case err != nil:
		case answers:
			p.vitals = vitals
			p.round.Timed(took)
		default:
			p.vitals, p.counted = vitals, vitals
		}
		rest := p.rest
		guard.Unlock()
		if answers = err == nil; !answers || rest == 0 {
			rest = timing.Pulse
		}
		overslept = t.config.oversleep(ctx, rest)
	}
}

// askNodes has a host's nodes asked for reports now. A node's silence counts from its first
// question that goes unanswered, and in a large fleet or a rollout the next may be a second away.
func (h *hostTable) askNodes(m *machine) {
	h.mu.Lock()
	byFleet := m.byFleet // It is replaced, and never changed.
	h.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(byFleet)) {
		// Safeguard: asking the nodes of a host whose pulse is overdue.
		if r := h.term.runner(byFleet[id][0].Fleet); r != nil && r.id == id {
			r.askProcesses(byFleet[id])
		}
	}
}

func (r *runner) askProcesses(processes []host.Process) {
	r.note(func() {
		nodes := make([]*observe.Node, len(processes))
		for i, p := range processes {
			nodes[i] = r.known.Node(p.Node.Name)
		}
		r.askAll(nodes)
	})
}

func (c *Config) timePulse(ctx context.Context, addr string) (_ host.Vitals, took time.Duration, _ error) {
	ctx, cancel := clock.WithTimeout(ctx, c.Clock, slowhost.PulsePatience)
	defer cancel()
	sent := c.Clock.Now()
	vitals, err := c.Pulse(ctx, addr)
	return vitals, max(c.Clock.Now()-sent, 1), err
}

// oversleep sleeps, and returns how much too long.
func (c *Config) oversleep(ctx context.Context, d time.Duration) time.Duration {
	due := c.Clock.Now() + d
	_ = clock.Sleep(ctx, c.Clock, d) // The caller's next pulse sees ctx end.
	return c.Clock.Now() - due
}
