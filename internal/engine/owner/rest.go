package owner

import (
	"context"
	"time"
)

const (
	// restAfterMove keeps compaction out of the way of a rollout, and its new owner's first requests.
	restAfterMove    = 5 * time.Second
	restAfterFailure = 10 * time.Second
	// restPerFailedWork lengthens that for a large range, so that merges which keep failing take a tenth of the time at most.
	restPerFailedWork = 9
	// offerStands is how long offered packs are spared from compaction, and expected ones from deletion.
	offerStands = 3 * time.Minute
)

// rest keeps compaction away from a range. Its holding's mu guards it.
type rest struct {
	until time.Duration
	// An offer stands until offeredUntil. One before renewalsUntil only renews an earlier one.
	offeredUntil, renewalsUntil time.Duration
	// floodUntil is soon after the last large commit. Until then more are expected.
	floodUntil time.Duration
	// bloated says that the packs are not worth sparing. Otherwise rollouts in quick succession would copy ever more garbage.
	bloated  bool
	handoffs int
	// stalled, unless it is nil, is closed when the handoffs have ended. Writes wait for that.
	stalled chan struct{}
	// abandon, if set, makes a compaction or an erasure give up its turn.
	abandon context.CancelFunc
}

func (r *rest) over(now time.Duration) bool {
	return r.handoffs == 0 && now >= r.until && (r.bloated || now >= r.offeredUntil)
}

func (r *rest) interrupt() {
	if r.abandon != nil {
		r.abandon()
	}
}

func (r *rest) extend(until time.Duration) {
	r.until = max(r.until, until)
	r.interrupt()
}

// offer spares packs that a successor is about to copy. Renewals do not prolong
// that: a successor may wait through a watch or a manual stage of any length.
func (r *rest) offer(now time.Duration) {
	if now >= r.renewalsUntil {
		if r.offeredUntil = now + offerStands; !r.bloated {
			r.interrupt()
		}
	}
	r.renewalsUntil = now + 2*offerStands
}

// changeRest calls change for each holding, with its mu.
func changeRest(holdings []*holding, change func(*rest)) {
	for _, h := range holdings {
		h.mu.Lock()
		change(&h.rest)
		h.mu.Unlock()
	}
}
