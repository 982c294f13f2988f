package kernel

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
)

const (
	// A migration is heavy if it touches rows, and takes heavyTime in a cell of heavyBytes or more.
	heavyTime  = 20 * time.Millisecond
	heavyBytes = 256 << 10
)

var errHeavy = errors.New("the cell has a heavy migration to apply")

// heavyMigrations keeps those out of the requests' line for the processor. After a rollout, many cells' first
// requests come together, and would put the node so far behind that it refuses every cell's.
type heavyMigrations struct {
	// from is the most migrations that a cell had before a heavy one, plus one. It is zero until the node has seen any.
	from atomic.Int64

	mu sync.Mutex
	// underWay has a channel for each cell whose request is waiting or running as other work. It is closed at the end.
	underWay map[string]chan struct{}
}

// note takes in a transaction that has ended.
func (h *heavyMigrations) note(v *View) {
	if from := v.heavyFrom.Load(); from > h.from.Load() {
		h.from.Store(from) // If two race, the next one mends it.
	}
}

// isAhead reports whether a cell's next transaction would probably have one.
func (h *heavyMigrations) isAhead(cell cellops.Info) bool {
	had, known := cell.Schema.Migrations()
	return known && int64(had) < h.from.Load() && cell.Bytes >= heavyBytes
}

// claim returns end if the caller's request is to migrate the cell, and otherwise the channel of the one that is.
// alone says that no other cell's is under way.
func (h *heavyMigrations) claim(cell string) (end func(), alone bool, ended <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if other := h.underWay[cell]; other != nil {
		return nil, false, other
	}
	if h.underWay == nil {
		h.underWay = map[string]chan struct{}{}
	}
	own := make(chan struct{})
	h.underWay[cell] = own
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.underWay, cell)
		close(own)
	}, len(h.underWay) == 1, nil
}

// CommitRequest is Commit for a client's request. One that would apply a heavy migration beside
// others gives way to the node's other requests, and its cell's other requests wait for it.
func CommitRequest[T any](ctx context.Context, k *Live, cell string, j Job[T]) (result T, proof engine.Proof, err error) {
	began := time.Now()
	j.avoidsHeavy = true
	if result, proof, err = Commit(ctx, k, sched.Request, cell, j); !errors.Is(err, errHeavy) {
		return result, proof, err
	}
	waiting, cancel := context.WithDeadlineCause(ctx, began.Add(sched.MaxHeldUp), sched.ErrHeldUp)
	defer cancel()
	for errors.Is(err, errHeavy) {
		end, alone, ended := k.heavy.claim(cell)
		if end != nil {
			defer end()
			j.avoidsHeavy = false
			if alone {
				return Commit(ctx, k, sched.Request, cell, j)
			}
			turn, err := k.Scheduler.EnterHeavy(waiting, cell)
			if err != nil {
				return result, nil, orHeldUp(waiting, err)
			}
			defer turn.Leave()
			return CommitInTurn(ctx, k, turn, j)
		}
		select {
		case <-ended:
		case <-waiting.Done():
			return result, nil, orHeldUp(waiting, sched.ErrExpired)
		}
		j.Arrived = time.Now() // This wait was not for the processor.
		result, proof, err = Commit(ctx, k, sched.Request, cell, j)
	}
	return result, proof, err
}

// orHeldUp returns sched.ErrHeldUp if that has ended a wait, and otherwise the wait's own error.
func orHeldUp(waiting context.Context, err error) error {
	if cause := context.Cause(waiting); errors.Is(cause, sched.ErrHeldUp) {
		return cause
	}
	return err
}
