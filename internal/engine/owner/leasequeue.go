package owner

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/protocol/lease"
)

// leaseChange says how a job queues for its range's turn, which it needs to change the lease.
type leaseChange struct {
	// optional gives up if the turn is taken. Such a job comes again by itself.
	optional bool
	// preempts ends the erasure that has the turn, and the compaction that runs beside it. Those are tried again later.
	preempts bool
	// slow lines up behind the other slow jobs first. Otherwise they could end each other's erasures for ever.
	slow bool
}

// Every change that a holder makes to its lease is one of these.
var (
	forCheckpoint      = leaseChange{optional: true}
	forRewrite         = leaseChange{optional: true}
	forCompactionStart = leaseChange{optional: true}
	forCompactionSwap  = leaseChange{}
	forLargeCommit     = leaseChange{slow: true}
	forErasure         = leaseChange{slow: true, preempts: true}
	forSplit           = leaseChange{preempts: true}
	forHandoff         = leaseChange{preempts: true}
)

// leaseQueue lets one job at a time change a range's lease.
type leaseQueue struct {
	// turn has a value while a job has the turn, and slow while a slow job has it or is next for it.
	turn, slow chan struct{}
	// takenAt is since when the turn has been taken, on the holding's clock, or zero.
	takenAt atomic.Int64
	// change belongs to the job that has the turn.
	change leaseChange
}

// takeTurn waits until nobody else is changing the lease. It reports false if ctx or the tenure ends first. Otherwise the caller calls endTurn.
func (h *holding) takeTurn(ctx context.Context, change leaseChange) bool {
	q := &h.queue
	if change.slow && !h.takePlace(ctx, q.slow, false) {
		return false
	}
	if change.preempts {
		changeRest([]*holding{h}, (*rest).interrupt)
	}
	if !h.takePlace(ctx, q.turn, change.optional) {
		q.leaveSlowLine(change)
		return false
	}
	q.change = change
	q.takenAt.Store(int64(h.clock.Now()))
	if ctx.Err() != nil || h.tenure.Err() != nil || change.preempts && !h.stopCompaction(ctx) {
		h.endTurn()
		return false
	}
	return true
}

func (h *holding) takePlace(ctx context.Context, place chan<- struct{}, onlyIfFree bool) bool {
	if onlyIfFree {
		select {
		case place <- struct{}{}:
			return true
		default:
			return false
		}
	}
	select {
	case place <- struct{}{}:
		return true
	case <-ctx.Done():
	case <-h.tenure.Done():
	}
	return false
}

// stopCompaction reports false if ctx ends before the compaction has.
func (h *holding) stopCompaction(ctx context.Context) bool {
	h.mu.Lock()
	running := h.compaction
	h.mu.Unlock()
	// Safeguard: a compaction that has ended before an erasure begins.
	if running != nil && !running.stop(ctx) {
		return false
	}
	return true
}

// withholdTurn keeps the turn of a new holding from every job until endTurn.
func (h *holding) withholdTurn() { h.queue.turn <- struct{}{} }

func (h *holding) endTurn() {
	q := &h.queue
	change := q.change
	q.change = leaseChange{}
	q.takenAt.Store(0)
	<-q.turn
	q.leaveSlowLine(change)
}

func (q *leaseQueue) leaveSlowLine(change leaseChange) {
	if change.slow {
		<-q.slow
	}
}

// amend swaps the lease, which this node keeps. The caller has the turn, and puts the result in
// record. Only a fencer can get in the way, so a failure stops the engine.
func (h *holding) amend(l *life, current lease.Record, next lease.Lease) (lease.Record, error) {
	defer h.waits.begin(0)()
	next.Age, next.Clocked = l.clock.Now()-h.origin, l.clocked(next)
	swapped, err := lease.Swap(l.ctx, l.Store, current, next)
	if errors.Is(err, record.ErrConflict) {
		err = fmt.Errorf("%w: range %s was taken", engine.ErrFenced, h.span)
	}
	if err != nil {
		l.stop(err)
	}
	return swapped, err
}
