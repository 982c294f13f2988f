package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"sluice.dev/sluice/internal/controller/plan"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	// An order whose answer does not come is repeated, with twice the patience each time.
	firstPatience = 5 * time.Second
	copyPatience  = 30 * time.Second
	mostDoublings = 8
	// settleTime keeps an order from being repeated before a host's state can show its effect.
	settleTime = 250 * time.Millisecond
	// triesAllowed is how often an order that is only a courtesy may fail before it is done without.
	triesAllowed = 2
)

// job is an order on its way.
type job struct {
	// send runs without the lock, and ends early when any of needs does.
	send  func(context.Context) error
	needs []context.Context
	// patience, unless zero, replaces firstPatience.
	patience time.Duration
	// moves has the nodes whose ranges the order may change. If there are any, only
	// reports that are asked for after it has ended count as evidence.
	moves []*node
	// done, if set, runs under the lock.
	done func(now time.Duration, err error)
}

// dispatch sends a job, and keeps the planner from asking for its like on n until it has ended.
func (r *runner) dispatch(n *node, kind plan.Kind, j job) {
	n.Cooldown[kind] = plan.UnderWay
	for _, moved := range j.moves {
		moved.Involved++
		if !moved.Gone() {
			j.needs = append(j.needs, moved.ctx)
		}
	}
	if len(j.moves) > 0 {
		r.o.Moving++
	}
	claim := r.record.Value.Progress.Claim
	calm := kind == plan.Split || kind == plan.Handoff && claim.Purpose == fleet.ForBalance
	patience := cmp.Or(j.patience, firstPatience) << min(n.Failures[kind], mostDoublings)
	r.term.spawn(func() {
		err := r.send(j, patience)
		r.locked(func(now time.Duration) {
			n.Cooldown[kind] = now
			if err == nil {
				n.Failures[kind] = 0
			} else {
				n.Cooldown[kind] += retryAfter << min(n.Failures[kind], 3)
				n.Failures[kind]++
			}
			// An order is expected to fail when a node that it needs is gone or going.
			if err != nil && !errors.Is(err, context.Canceled) && n.Retiring == 0 && r.ctx.Err() == nil {
				r.trouble, r.troubleAt = fmt.Sprintf("%s of %s failed: %.300v", kind, n.Name, err), now
				r.term.metrics.failures.WithLabelValues(kind.String()).Inc()
				r.term.config.Log.Warn("an order failed", "fleet", r.name, "order", kind, "node", n.Name, "error", err)
			}
			if len(j.moves) > 0 {
				r.settle(j.moves, err == nil, calm)
			} else if kind != plan.Prepare {
				n.Cooldown[kind] += settleTime
			}
			if j.done != nil {
				j.done(now, err)
			}
		})
	})
}

func (r *runner) send(j job, patience time.Duration) error {
	ctx, cancel := r.term.timeout(r.ctx, patience)
	defer cancel()
	for _, needed := range j.needs {
		defer context.AfterFunc(needed, cancel)()
	}
	if !r.term.Valid() {
		return fleet.ErrNotLeader
	}
	err := j.send(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// settle ends an order that moves ranges. One that failed may still be going on.
func (r *runner) settle(moved []*node, succeeded, calm bool) {
	r.o.Moving--
	for _, n := range moved {
		n.Involved--
		n.Changed, n.explained = r.nonce, succeeded
		n.poke.Ring()
	}
	r.raiseBarrier(calm)
}

// raiseBarrier notes that ranges have just moved, and asks every node for new evidence.
func (r *runner) raiseBarrier(calm bool) {
	r.o.Settled, r.o.Barrier = r.term.now(), r.nonce
	if !calm {
		r.o.Disturbed = r.o.Settled
	}
	if r.o.Moving == 0 {
		clear(r.polled)
		for _, seen := range r.o.Nodes {
			n := r.nodes[seen.Name]
			if n.poke.Ring(); n.Report != nil && !n.Gone() && n.Retiring == 0 {
				r.polled[n] = true
			}
		}
	}
}
