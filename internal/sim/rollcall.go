package sim

import (
	"context"
	"errors"

	"sluice.dev/sluice/internal/engine/owner"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/rollcall"
	"sluice.dev/sluice/internal/sim/remote"
	"sluice.dev/sluice/internal/sim/world"
)

func (r remoteHost) CallRoll(ctx context.Context, o host.RollOrder) (rollcall.Answers, error) {
	return world.Call(ctx, r.message("roll", ""), func(ctx context.Context) (rollcall.Answers, error) { return r.to.callRoll(ctx, o) })
}

// callRoll sends each question as a message of its own. That has a report's verb, so that it meets the same faults.
func (h *supervisor) callRoll(ctx context.Context, o host.RollOrder) (rollcall.Answers, error) {
	if err := h.obey(o.Order); err != nil {
		return nil, err
	}
	c, old := h.cluster, false
	if c.set(func() { old = h.callsNoRoll }); old {
		return nil, errors.New("no such method")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer h.AfterFunc(rollcall.Patience, cancel)()
	return rollcall.Take(o.Question(), o.Nodes, func(name string, q rollcall.Question) func() rollcall.Answer {
		answer := make(chan rollcall.Answer, 1)
		go func() {
			defer close(answer)
			if n := c.node(name); n != nil && n.on == h {
				if a, err := remote.Call(ctx, c.reach(h.Process, n), "report", "", q, c.answerer(n)); err == nil {
					answer <- a
				}
			}
		}()
		return func() rollcall.Answer { return <-answer }
	}), nil
}

// answerer is the node's end.
func (s *simulation) answerer(n *node) func(*owner.Engine, context.Context, rollcall.Question) (rollcall.Answer, error) {
	return func(e *owner.Engine, ctx context.Context, q rollcall.Question) (rollcall.Answer, error) {
		r, err := s.describe(ctx, n, e, q.Order(n.Name, 0), false)
		answer := rollcall.AnswerOf(&r)
		answer.Faults[evidence.Failed] = r.Traffic.Errors + uint64(r.Traffic.Stuck)
		s.set(func() { n.answered = append(n.answered[max(len(n.answered)-keptAnswers, 0):], r) })
		return answer, err
	}
}

const keptAnswers = 8

// CallRoll believes nothing of an answer but its nonce. It goes by the whole report from which the node itself answered that question.
func (a hostAudit) CallRoll(ctx context.Context, o host.RollOrder) (rollcall.Answers, error) {
	c, h := a.cluster, a.heard
	heard := heardReport{asked: h.process.Now()}
	h.set(func() { heard.ended = h.ended })
	answers, err := a.Host.CallRoll(ctx, o)
	for i := 0; err == nil && i < len(answers); i++ {
		n, found := c.node(o.Nodes[i]), false
		c.set(func() {
			for _, r := range n.answered {
				if r.Nonce == o.Nonce && answers[i].Nonce == o.Nonce {
					heard.Report, found = r, true
				}
			}
		})
		h.set(func() {
			if found && heard.ended >= h.answers[n.Name].ended {
				h.answers[n.Name] = heard
			}
		})
	}
	return answers, err
}
