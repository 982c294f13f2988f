package slowhost

import (
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
)

// This file has what a large host's emptying must meet besides. See journal/a-move-must-promise-a-gain.md.

const (
	// A host is large if its cells have over smallBytes, which move in about the time that it takes to name it.
	smallBytes = 256 << 20
	// The rest move at moveRate bytes a second, while the host's requests wait moveDelay. Both were seen on contended machines.
	moveRate, moveDelay = 64 << 20, 2 * time.Second
	// Each round forgets one of so many parts of what a host's users have lost. So a small loss never adds up to a move's cost.
	horizon = 300
	// A larger host's losses are remembered for longer, so that a lasting Delay above bearable adds up to any cost.
	bearable = 175 * ms
	// givesWay is the longest that an emptying waits for rollouts, which may be stuck or follow each other.
	givesWay = 5 * time.Minute
	// turnTime is how long the nodes of a host that is still slow may take to leave in turn.
	turnTime = 2 * time.Minute
)

// Stake is what fleets have on a host.
type Stake struct {
	// Bytes is the size of its cells.
	Bytes int64
	// Rolling says that a rollout or a rollback of some of them is on its way.
	Rolling bool
	// HoldsUp says that its nodes have kept the steps of their fleet waiting for seconds on end.
	HoldsUp bool
}

// Plus returns the stake of both.
func (s Stake) Plus(other Stake) Stake {
	return Stake{s.Bytes + other.Bytes, s.Rolling || other.Rolling, s.HoldsUp || other.HoldsUp}
}

// Delays returns how much longer a request to each host has waited than it would have elsewhere, on average. Only noticeable waits count.
func Delays(fleets map[string]map[string]evidence.Histogram) map[string]time.Duration {
	delays, requests := map[string]time.Duration{}, map[string]uint64{}
	for _, waits := range fleets {
		all := sum(waits)
		for name, here := range waits {
			delays[name] += max(meanLongWait(here)-meanLongWait(all.Without(here)), 0) * time.Duration(here.Count())
			requests[name] += here.Count()
		}
	}
	for name := range delays {
		delays[name] /= time.Duration(max(requests[name], 1))
	}
	return delays
}

// meanLongWait takes each long wait to be the shortest of its bucket, and the others to be none.
func meanLongWait(waits evidence.Histogram) (total time.Duration) {
	for i := evidence.BucketOf(noticeable) + 1; i < evidence.Buckets; i++ {
		total += time.Duration(waits[i]) * evidence.Bound(i-1)
	}
	return total / time.Duration(max(waits.Count(), 1))
}

// weigh takes in the round's Delay and Stake.
func (r *record) weigh(now time.Duration) {
	r.lost += r.reading.Delay - r.lost/max(horizon, r.cost()/bearable)
	if !r.reading.Stake.Rolling {
		r.calm = now
	}
}

func (r *record) large() bool { return r.reading.Stake.Bytes > smallBytes }

// cost is what a large host's users would lose by its emptying.
func (r *record) cost() time.Duration {
	return time.Duration((r.reading.Stake.Bytes-smallBytes)/moveRate) * moveDelay
}

// pressing reports whether the host's cells must leave at once, whatever that costs. A brisk restore holds a fleet up too, but ends.
func (r *record) pressing() bool {
	// Safeguard: a rollout gets past a large host that has stalled.
	return r.reading.Stake.HoldsUp && !r.reading.Copying || r.stoodOut[diskFails].persists()
}

func (r *record) awaitsRollout(now time.Duration) bool {
	// Safeguard: no host waits for rollouts for ever.
	return r.reading.Stake.Rolling && now-r.calm < givesWay
}

// tooCostly says why a host whose users would gain by a move is not emptied yet, or is empty.
func (r *record) tooCostly(now time.Duration) string {
	switch cost := r.cost(); {
	case !r.large() || r.pressing():
	// Safeguard: a large host is emptied only once its users have lost more than that would cost them.
	case r.lost <= cost:
		return "moving its cells would delay its users more than it has"
	// Safeguard: no large host is emptied in a rollout that it does not hold up.
	case r.awaitsRollout(now):
		return "a rollout goes first"
	}
	return ""
}

// mayTakeTurns reports whether the nodes of a host that is being emptied can wait for their copies.
func (r *record) mayTakeTurns(now time.Duration) bool {
	// Safeguard: copies that do not end keep no cells on a slow host.
	overdue := r.Ailing() && now-r.vacated >= turnTime && !r.awaitsRollout(now)
	return r.Vacate && !r.pressing() && !overdue
}
