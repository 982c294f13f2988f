package controller

import (
	"errors"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/engine/nodelog"
)

// probe asks the store for each slot that a node waits for, until the node waits no more. See observe.Probe.
func (r *runner) probe(n *observe.Node, name string) {
	for stuck := true; stuck && r.ctx.Err() == nil; {
		var slot uint64
		var due bool
		var pause time.Duration
		r.note(func() {
			if stuck = r.known.Stuck(n) && r.known.Node(name) == n; !stuck {
				n.Probe = observe.Probe{Failed: n.Probe.Failed}
			}
			slot, due, pause = n.AwaitedSlot(), r.known.ProbeDue(n), r.known.LookPause(n, len(r.watching))
		})
		if due {
			asked := r.term.now()
			// A node also reads its own record before it counts a slot as saved.
			answered := r.storeAnswers(nodelog.SlotKey(name, slot)) && r.storeAnswers(nodelog.StateKey(name))
			r.learn(func() { r.known.Probed(n, slot, answered, asked) })
		}
		r.restAfterLook(n, pause)
	}
}

// probePacks asks the store for each pack that a node cannot read. The caller has the lock.
func (r *runner) probePacks() {
	for _, n := range r.known.Nodes {
		if key := n.PackProbeDue(); key != "" {
			n.PackProbe.UnderWay = true
			r.term.spawn(func() {
				answered := r.storeAnswers(key)
				r.term.sleep(r.ctx, timing.Heartbeat, nil)
				r.learn(func() { r.known.PackProbed(n, key, answered) })
			})
		}
	}
}

// storeAnswers reports whether the store answers most calls for a key, which need not exist. A node repeats a call that
// fails, so a few errors do not explain its wait. One call that hangs does.
func (r *runner) storeAnswers(key string) bool {
	t, began := r.term, r.term.now()
	for answered, failed := 0, 0; failed < timing.ProbeCalls; {
		ctx, cancel := t.stretchedTimeout(r.ctx, timing.Lag, timing.LagTrips)
		body, err := r.data.Bucket.Open(ctx, key, 0, 0)
		if err == nil {
			err = body.Close()
		}
		hung := ctx.Err() != nil
		switch cancel(); {
		case err == nil, errors.Is(err, bucket.ErrNotFound):
			answered++
		// Safeguard: a stray error of the store excuses no node.
		case hung:
			return false
		default:
			failed++
		}
		if answered == timing.ProbeCalls || failed == 0 && t.now()-began >= timing.Probe {
			return true
		}
	}
	return false
}
