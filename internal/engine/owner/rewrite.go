package owner

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// rewriteLag is by how many wills a lease may lag before it is swapped for that alone. A range with writes is packed sooner.
	rewriteLag       = 3
	parallelRewrites = 8
)

// rewriter stores the held leases that lag wills, so that they stay quick to resolve.
type rewriter struct {
	*life
	table        *table
	checkpointer *checkpointer
	// all says that the leader wants no lease to lag, since some process cannot resolve wills.
	all atomic.Bool
	// next is when the next lease may be rewritten at leisure. Only rewriteDue uses it.
	next time.Duration
}

// rewriteDue must not run twice at once.
func (r *rewriter) rewriteDue() {
	if r.all.Load() {
		var group errgroup.Group
		group.SetLimit(parallelRewrites)
		for _, h := range r.table.all() {
			if h.lease().Value.Wills > 0 {
				group.Go(func() error { return r.rewrite(h) })
			}
		}
		_ = group.Wait() // A failure has stopped the engine.
		// Nor can such a process read a record that has a loan, as a relay must.
		if r.checkpointer.journal.Borrows() {
			_ = r.checkpointer.sweep() // Likewise, or it has left garbage for the janitor.
		}
		return
	}
	if r.clock.Now() < r.next || r.governor.Yields() {
		return
	}
	var furthest *holding
	most := rewriteLag - 1
	for _, h := range r.table.all() {
		if wills := h.lease().Value.Wills; wills > most && r.clock.Now()-h.came >= r.RewriteGap {
			furthest, most = h, wills
		}
	}
	if r.next = r.clock.Now() + r.RewriteGap; furthest != nil {
		_ = r.rewrite(furthest) // Likewise.
	}
}

// rewrite does nothing if the turn is taken. Whoever has it will mostly swap the lease too.
func (r *rewriter) rewrite(h *holding) error {
	if !h.takeTurn(h.tenure, forRewrite) {
		return nil
	}
	defer h.endTurn()
	return h.swapUnchanged(r.life)
}

// swapUnchanged takes the lease to its next revision. The caller has the turn.
func (h *holding) swapUnchanged(l *life) error {
	current := h.lease()
	current, err := h.amend(l, current, current.Value)
	if err == nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.record = current
	}
	return err
}
