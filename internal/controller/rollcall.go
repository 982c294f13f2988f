package controller

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/rollcall"
)

// callRoll has nodes' hosts ask them whether their last reports still hold. It returns those whose hosts cannot. The caller has the lock.
//
// A host that is late needs no timer here: the next plan asks every node that has not been heard for a report.
func (r *runner) callRoll(nodes []*observe.Node) (uncalled []*observe.Node) {
	if len(nodes) == 0 {
		return nil
	}
	var names []string
	nonce, byHost := r.known.Calling(), map[string][]*observe.Node{}
	for _, n := range nodes {
		if byHost[n.Host] == nil {
			names = append(names, n.Host)
		}
		byHost[n.Host] = append(byHost[n.Host], n)
	}
	for _, name := range names {
		called := byHost[name]
		client, up, ok := r.term.hosts.beginRoll(name)
		if !ok {
			uncalled = append(uncalled, called...)
			continue
		}
		order := host.RollOrder{Order: r.term.hostOrder(name), Nonce: nonce, Nodes: make([]string, len(called))}
		for i, n := range called {
			order.Nodes[i] = n.Name
		}
		r.term.spawn(func() { r.callHost(up, client, order, called) })
	}
	return uncalled
}

// callHost takes one host's roll call. If that fails, all its nodes are missing.
func (r *runner) callHost(up context.Context, client host.Host, order host.RollOrder, called []*observe.Node) {
	t := r.term
	ctx, cancel := t.timeout(up, timing.HostSilent)
	defer cancel()
	outcome := observe.RollCall{At: t.now(), Called: len(called)}
	answers, err := client.CallRoll(ctx, order)
	if err != nil || len(answers) != len(called) {
		answers = make(rollcall.Answers, len(called))
	}
	outcome.Took = t.now() - outcome.At
	for _, a := range answers {
		if a.Nonce != order.Nonce {
			outcome.Missing++
		}
	}
	t.hosts.endRoll(order.Target, outcome)
	t.metrics.rollAnswers.WithLabelValues("present").Add(float64(outcome.Called - outcome.Missing))
	t.metrics.rollAnswers.WithLabelValues("missing").Add(float64(outcome.Missing))
	r.note(func() {
		for i, n := range called {
			l := r.links[n]
			if l == nil {
				continue
			}
			if r.known.Called(n, order.Nonce, answers[i]) {
				r.traceAnswer(n)
				r.wake.Ring()
			}
		}
	})
}

// rollCalls is what a host's roll calls have shown.
type rollCalls struct {
	last observe.RollCall
	// unansweredSince is when the first was sent that is later than the last answer, or zero.
	unansweredSince time.Duration
}

func (c rollCalls) describe(now time.Duration) observe.RollCall {
	if waited := now - c.unansweredSince; c.unansweredSince != 0 && waited > c.last.Took {
		return observe.RollCall{At: c.unansweredSince, Took: waited, Called: c.last.Called}
	}
	return c.last
}

// beginRoll returns a host's client and a context that ends when the host stops answering, if the host can take a roll call.
func (h *hostTable) beginRoll(name string) (_ host.Host, up context.Context, ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	m, now := h.byName[name], h.term.now()
	if m == nil || !m.reachable(now) || !m.state.CallsRoll {
		return nil, nil, false
	}
	if m.rolls.unansweredSince == 0 {
		m.rolls.unansweredSince = now
	}
	// A supervisor that is paused would otherwise cost each step its wait, until it counts as silent.
	return m.client, m.up, now-m.rolls.unansweredSince < timing.SlowAnswer
}

func (h *hostTable) endRoll(name string, outcome observe.RollCall) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.byName[name].rolls = rollCalls{last: outcome}
}
