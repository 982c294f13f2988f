package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// queues gives each cell's jobs their turns, in order. An idle cell has no entry.
type queues struct {
	// cellBytes bounds one cell's queue, so that it cannot use up the node's budget.
	cellBytes int64
	// width is how many of a cell's jobs have a turn at once.
	width int
	mu    sync.Mutex
	cells map[string]*queue
}

func newQueues(cellBytes int64, width int) *queues {
	return &queues{cellBytes: cellBytes, width: width, cells: map[string]*queue{}}
}

type queue struct {
	cell    string
	turn    chan struct{} // has an element for each job that has a turn
	began   time.Time
	members int
	bytes   int64
	// pace is a moving average of the time from one turn to the next.
	pace time.Duration
	// ahead, once a job has waited in EnterAhead, hands that the turn. It is guarded by queues.mu.
	ahead chan struct{}
	// heldUp counts the reasons why the job that has the turn is waiting for Sluice itself.
	heldUp atomic.Int32
	// doorway is set only in a queue that gives several turns at once.
	doorway *doorway
}

// ticket is a job's place in a cell's queue.
type ticket struct {
	queues *queues
	queue  *queue
	bytes  int64
}

// leave ends a turn that has taken so long. Zero leaves the queue's pace as it is.
func (t ticket) leave(took time.Duration) {
	select {
	case t.queues.remove(t.queue, t.bytes, took) <- struct{}{}:
	default:
		<-t.queue.turn
	}
}

// tryTurn takes the turn if nobody has it.
func (t ticket) tryTurn() bool {
	select {
	case t.queue.turn <- struct{}{}:
		return true
	default:
		return false
	}
}

// await takes the turn. If ctx ends first, it gives up the ticket instead.
func (t ticket) await(ctx context.Context) error {
	select {
	case t.queue.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return t.giveUp(ErrExpired)
	}
}

func (t ticket) giveUp(why error) error {
	t.queues.remove(t.queue, t.bytes, 0)
	return why
}

// take is await for at most MaxCellWait, not counting the time for which the cell is held up, and for at most MaxHeldUp in all.
func (t ticket) take(ctx context.Context) error {
	free := t.tryTurn()
	if free {
		return nil
	}
	// One wait on the channel keeps the job's place in the line.
	patience := t.queue.bePatient()
	defer patience.stop()
	select {
	case t.queue.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return t.giveUp(ErrExpired)
	case why := <-patience.over:
		return t.giveUp(why)
	}
}

// refuses reports whether one more job would wait too long, or take too much memory.
// While the node is catching up, a fast cell's pace says as little as in a young queue.
func (q *queue) refuses(bytes, limit int64, catchingUp bool) bool {
	slow := time.Duration(q.members)*q.pace > expectedCellWait && (q.pace > slowTurn || !catchingUp && time.Since(q.began) > youngQueue)
	return slow || q.bytes+bytes > limit
}

// enter waits for a turn, unless the queue refuses the job.
func (qs *queues) enter(ctx context.Context, cell string, bytes int64, catchingUp bool) (ticket, error) {
	bytes = min(bytes, qs.cellBytes/2) // Or a job of the largest size would be refused behind any other, and any other behind it.
	t, joined := qs.join(cell, bytes, func(q *queue) bool { return q.refuses(bytes, qs.cellBytes, catchingUp) })
	if !joined {
		return ticket{}, ErrCellBusy
	}
	return t, t.take(ctx)
}

// joinRegardless is join for a job that is never refused. It counts as having no bytes.
func (qs *queues) joinRegardless(cell string) ticket {
	t, _ := qs.join(cell, 0, func(*queue) bool { return false })
	return t
}

// join adds a job to its cell's queue, unless that has others and refuses it.
func (qs *queues) join(cell string, bytes int64, refuses func(*queue) bool) (_ ticket, joined bool) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q := qs.cells[cell]
	if q == nil {
		q = &queue{cell: cell, turn: make(chan struct{}, qs.width), began: time.Now()}
		qs.cells[cell] = q
	} else if refuses(q) {
		return ticket{}, false
	}
	q.members++
	q.bytes += RequestBytes + bytes
	return ticket{qs, q, bytes}, true
}

// remove takes out a job whose turn took the given time, or zero if it had none that counts. It returns the queue's ahead.
func (qs *queues) remove(q *queue, bytes int64, took time.Duration) chan<- struct{} {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if took > 0 {
		// One long turn, as in a handoff or a restore, says little about the next ones.
		took = min(took, 4*q.pace+time.Millisecond)
		q.pace += (took - q.pace) / 8
	}
	q.bytes -= RequestBytes + bytes
	q.members--
	if q.members == 0 {
		delete(qs.cells, q.cell)
	}
	return q.ahead
}
