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
	running   atomic.Int64
	ended     chan struct{}
	probation probation
}

// Reader is the right of a job that only reads to run in a cell, beside the job that has the cell's turn.
type Reader struct {
	scheduler *Scheduler
	class     Class
	ticket    ticket
	since     time.Time
	doorway   *doorway
	passed    bool
	outOfTime bool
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
	if class == Request {
		s.company.noteRequest(cell, r.since)
	}
	if err := r.doorway.enter(ctx); err != nil {
		r.leaveQueues()
		return nil, err
	}
	return r, nil
}

// enter waits for the door.
func (d *doorway) enter(ctx context.Context) error {
	select {
	case d.door <- struct{}{}:
		return nil
	default:
	}
	patience := time.NewTimer(MaxHeldUp)
	defer patience.Stop()
	select {
	case d.door <- struct{}{}:
		return nil
	case <-ctx.Done():
	case <-patience.C:
	}
	return ErrExpired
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

// PassGate is Gate.EnterFrom for a read that came to the node at the given time.
func (r *Reader) PassGate(ctx, tenure context.Context, arrived time.Time) error {
	d := r.doorway
	if err := r.awaitCore(ctx); err != nil {
		return err
	}
	if r.class.waitsInBacklog() {
		arrived = beforeAll
	} else if d.running.Load() > 0 { // The cell is being served, so other cells' jobs go first.
		arrived = time.Now()
	}
	if err := r.scheduler.GateOf(r.class).EnterFrom(ctx, tenure, arrived); err != nil {
		return err
	}
	r.passed = true
	d.running.Add(1)
	<-d.door
	return nil
}

// awaitCore lets a cell run one read for each core, and more only while a core is idle. So reads that wait overlap freely,
// within the cell's share of the places, and reads that spin do not pile up.
func (r *Reader) awaitCore(ctx context.Context) error {
	gate := r.scheduler.GateOf(r.class)
	return r.doorway.await(ctx, r.since, func(running int) bool {
		if OwnsProcess.Load() && !r.doorway.probation.allows(running, gate.cores(), r.scheduler.company.isShared(time.Now()), otherBusyGoroutines) {
			return false
		}
		return (running < gate.cores() || gate.runnableGoroutines() < runtime.GOMAXPROCS(0)) && gate.allowsCell(running)
	})
}

// await is for the job in the door, which has waited since the given time. It returns once the cell may run one more.
func (d *doorway) await(ctx context.Context, since time.Time, allows func(running int) bool) error {
	for pause := gateTick; !allows(int(d.running.Load())); pause = min(pause+pause/8, gateStall) {
		if ctx.Err() != nil || time.Since(since) > MaxCellWait {
			return ErrExpired
		}
		select {
		case <-d.ended:
		case <-time.After(pause):
		}
	}
	return nil
}

// pass is enter and await for a job that need not keep the door until it is inside the gate. The caller calls end.
func (d *doorway) pass(ctx context.Context, since time.Time, allows func(running int) bool) error {
	if err := d.enter(ctx); err != nil {
		return err
	}
	defer func() { <-d.door }()
	if err := d.await(ctx, since, allows); err != nil {
		return err
	}
	d.running.Add(1)
	return nil
}

func (d *doorway) end() {
	d.running.Add(-1)
	select {
	case d.ended <- struct{}{}:
	default:
	}
}

// NoteOutOfTime says, before Leave, that the read's handler may still be running.
func (r *Reader) NoteOutOfTime() { r.outOfTime = true }

// Leave ends the read. The caller leaves the gate itself.
func (r *Reader) Leave() {
	if d := r.doorway; r.passed {
		if r.outOfTime {
			d.probation.lost.Add(1)
		} else {
			d.probation.over.Store(true)
		}
		d.end()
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
