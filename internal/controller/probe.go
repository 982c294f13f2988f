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
		r.term.sleep(r.ctx, pause, nil)
	}
}

// storeAnswers reports whether the store answers several calls in a row for a key, which need not exist.
func (r *runner) storeAnswers(key string) bool {
	t := r.term
	for calls, began := 0, t.now(); calls < timing.ProbeCalls && t.now()-began < timing.Probe; calls++ {
		ctx, cancel := t.stretchedTimeout(r.ctx, timing.Lag, timing.LagTrips)
		body, err := r.data.Bucket.Open(ctx, key, 0, 0)
		if err == nil {
			err = body.Close()
		}
		cancel()
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return false
		}
	}
	return true
}
