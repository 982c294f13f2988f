package controller

import (
	"cmp"
	"context"
	"slices"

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
	answers, err := client.CallRoll(ctx, order)
	if err != nil || len(answers) != len(called) {
		answers = make(rollcall.Answers, len(called))
	}
	t.hosts.endRoll(order.Target)
	r.note(func() {
		for i, n := range called {
			if r.links[n] != nil && r.known.Called(n, order.Nonce, answers[i]) {
				r.traceAnswer(n)
				r.wake.Ring()
			}
		}
	})
	missing := len(slices.DeleteFunc(answers, func(a rollcall.Answer) bool { return a.Nonce == order.Nonce }))
	t.metrics.rollAnswers.WithLabelValues("present").Add(float64(len(called) - missing))
	t.metrics.rollAnswers.WithLabelValues("missing").Add(float64(missing))
}

// beginRoll returns a host's client and a context that ends when the host stops answering, if the host can take a roll call.
func (h *hostTable) beginRoll(name string) (_ host.Host, up context.Context, ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	m, now := h.byName[name], h.term.now()
	if m == nil || !m.reachable(now) {
		return nil, nil, false
	}
	m.rollSent = cmp.Or(m.rollSent, now)
	// A supervisor that is paused would otherwise cost each step its wait, until it counts as silent.
	return m.client, m.up, now-m.rollSent < timing.SlowAnswer
}

func (h *hostTable) endRoll(name string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if m := h.byName[name]; m != nil { // It may have been forgotten meanwhile.
		m.rollSent = 0
	}
}
