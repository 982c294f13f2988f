package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// requestBytes is what a waiting request costs besides its body, and connectionBytes a running one.
	requestBytes    = 8 << 10
	connectionBytes = 512 << 10

	// A cell refuses a request that it expects to keep waiting for longer than
	// expectedCellWait, and one that has waited for maxCellWait.
	expectedCellWait = 3 * time.Second
	maxCellWait      = 10 * time.Second
	// A handoff slows a few turns of a fast cell, which says nothing of the rest. So a queue
	// younger than youngQueue is judged by its pace only if that is over slowTurn.
	youngQueue = 2 * time.Second
	slowTurn   = 100 * time.Millisecond
)

var (
	errOverloaded = errors.New("the node is overloaded")
	errNoMemory   = fmt.Errorf("%w: too many requests are in progress", errOverloaded)
	errCellBusy   = errors.New("the cell has too many requests waiting")
)

// budget bounds the memory of the requests in progress.
type budget struct {
	// largeLimit is for requests of over 1 MiB. It leaves a part for small ones.
	limit, largeLimit int64
	used              atomic.Int64
}

// reservation is one request's part of a budget. An abandoned handler may try to grow it after its release.
type reservation struct {
	budget   *budget
	mu       sync.Mutex
	bytes    int64
	released bool
}

func (r *reservation) grow(n int64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.released {
		return errReturned
	}
	limit := r.budget.limit
	if r.bytes+n > 1<<20 {
		limit = r.budget.largeLimit
	}
	if r.budget.used.Add(n) > limit {
		r.budget.used.Add(-n)
		return errNoMemory
	}
	r.bytes += n
	return nil
}

func (r *reservation) release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.budget.used.Add(-r.bytes)
	r.bytes, r.released = 0, true
}

// queues gives each cell's jobs their turns, in order. An idle cell has no entry.
type queues struct {
	// cellBytes bounds one cell's queue, so that it cannot use up the node's budget.
	cellBytes int64
	mu        sync.Mutex
	cells     map[string]*queue
}

type queue struct {
	cell    string
	turn    chan struct{} // full while a job has the turn
	began   time.Time
	members int
	bytes   int64
	// pace is a moving average of how long a turn takes, and turnBegan when the present one did.
	pace      time.Duration
	turnBegan time.Time
	// queued is when the job that has the turn began to wait for it, or zero if it did not have to.
	queued time.Time
}

// refuses reports whether one more job would wait too long, or take too much memory.
// While the node is catching up, a fast cell's pace says as little as in a young queue.
func (q *queue) refuses(bytes, limit int64, catchingUp bool) bool {
	slow := time.Duration(q.members)*q.pace > expectedCellWait && (q.pace > slowTurn || !catchingUp && time.Since(q.began) > youngQueue)
	return q.members > 1 && (q.bytes+bytes > limit || slow)
}

func (qs *queues) enter(ctx context.Context, cell string, bytes int64, catchingUp bool) (*queue, error) {
	qs.mu.Lock()
	q := qs.cells[cell]
	if q == nil {
		q = &queue{cell: cell, turn: make(chan struct{}, 1), began: time.Now()}
		qs.cells[cell] = q
	}
	if q.refuses(bytes, qs.cellBytes, catchingUp) {
		qs.mu.Unlock()
		return nil, errCellBusy
	}
	q.members++
	q.bytes += requestBytes + bytes
	qs.mu.Unlock()

	queued, ok := q.await(ctx)
	if !ok {
		qs.remove(q, bytes, 0)
		return nil, errExpired
	}
	q.turnBegan, q.queued = time.Now(), queued
	return q, nil
}

func (q *queue) await(ctx context.Context) (queued time.Time, ok bool) {
	select {
	case q.turn <- struct{}{}:
		return time.Time{}, true
	default:
	}
	queued = time.Now()
	patience := time.NewTimer(maxCellWait)
	defer patience.Stop()
	select {
	case q.turn <- struct{}{}:
		return queued, true
	case <-ctx.Done():
	case <-patience.C:
	}
	return queued, false
}

func (qs *queues) leave(q *queue, bytes int64) {
	qs.remove(q, bytes, max(time.Since(q.turnBegan), 1))
	<-q.turn
}

// remove takes out a job whose turn took the given time, or zero if it had none.
func (qs *queues) remove(q *queue, bytes int64, took time.Duration) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if took > 0 {
		// One long turn, as in a handoff or a restore, says little about the next ones.
		took = min(took, 4*q.pace+time.Millisecond)
		q.pace += (took - q.pace) / 8
	}
	q.bytes -= requestBytes + bytes
	if q.members--; q.members == 0 {
		delete(qs.cells, q.cell)
	}
}
