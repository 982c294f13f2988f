package sched

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

// doorway paces one cell's reads on their way to the gate. They go one at a time, as a cell's other jobs do, so a
// cell with thousands of readers has one place in the gate's line and cannot keep its neighbours out.
type doorway struct {
	// door has an element while a read is on its way.
	door chan struct{}
	// running counts the reads that have passed the gate, and ended rings when one ends.
	running atomic.Int64
	ended   chan struct{}
}

// Reader is the right of a job that only reads to run in a cell, beside the job that has the cell's turn.
type Reader struct {
	scheduler *Scheduler
	class     Class
	ticket    ticket
	since     time.Time
	doorway   *doorway
	passed    bool
}

// EnterReader is Enter for a job that runs on a snapshot. The caller takes the snapshot, calls PassGate, and at last Leave.
func (s *Scheduler) EnterReader(ctx context.Context, class Class, cell string, bytes int64) (*Reader, error) {
	readers := s.readers
	if class == Question {
		readers = s.questions
	}
	t, err := readers.enter(ctx, cell, bytes, s.Gate.catchingUp())
	if err != nil {
		return nil, err
	}
	if class.waitsInBacklog() {
		if err := s.backlog.enter(ctx, class, time.Now()); err != nil {
			t.leave(0)
			return nil, err
		}
	}
	r := &Reader{scheduler: s, class: class, ticket: t, since: time.Now(), doorway: t.doorway()}
	select {
	case r.doorway.door <- struct{}{}:
		return r, nil
	case <-ctx.Done():
		r.leaveQueues()
		return nil, ErrExpired
	}
}

func (c Class) waitsInBacklog() bool { return c != Request && c != Question }

func (t ticket) doorway() *doorway {
	t.queues.mu.Lock()
	defer t.queues.mu.Unlock()
	if t.queue.doorway == nil {
		t.queue.doorway = &doorway{door: make(chan struct{}, 1), ended: make(chan struct{}, 1)}
	}
	return t.queue.doorway
}

// PassGate is Gate.Enter for a read that came to the node at the given time.
func (r *Reader) PassGate(ctx context.Context, arrived time.Time) error {
	d := r.doorway
	if err := r.awaitCore(ctx); err != nil {
		return err
	}
	if r.class.waitsInBacklog() {
		arrived = beforeAll
	} else if d.running.Load() > 0 { // The cell is being served, so other cells' jobs go first.
		arrived = time.Now()
	}
	if err := r.scheduler.GateOf(r.class).Enter(ctx, arrived); err != nil {
		return err
	}
	r.passed = true
	d.running.Add(1)
	<-d.door
	return nil
}

// awaitCore lets a cell run one read for each core, and more only while a core is idle. So reads that wait overlap freely, and reads that spin do not pile up.
func (r *Reader) awaitCore(ctx context.Context) error {
	d, gate := r.doorway, r.scheduler.GateOf(r.class)
	for d.running.Load() >= int64(gate.cores()) && gate.runnableGoroutines() >= runtime.GOMAXPROCS(0) {
		if ctx.Err() != nil || time.Since(r.since) > MaxCellWait {
			return ErrExpired
		}
		select {
		case <-d.ended:
		case <-time.After(gateTick):
		}
	}
	return nil
}

// Leave ends the read. The caller leaves the gate itself.
func (r *Reader) Leave() {
	if d := r.doorway; r.passed {
		d.running.Add(-1)
		select {
		case d.ended <- struct{}{}:
		default:
		}
	} else {
		<-d.door
	}
	r.leaveQueues()
}

func (r *Reader) leaveQueues() {
	took := time.Since(r.since)
	if r.class.waitsInBacklog() {
		r.scheduler.backlog.leave(r.class, took)
		r.ticket.leave(0)
		return
	}
	r.ticket.leave(max(took/time.Duration(r.ticket.queues.width), 1))
}
