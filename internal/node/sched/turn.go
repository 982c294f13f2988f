package sched

import (
	"context"
	"time"
)

// Turn is a job's right to run in a cell.
type Turn struct {
	// Since is when it began.
	Since time.Time

	ticket ticket
	// first is set for work other than a request: its place at the head of such work in its cell, which it has had since firstSince.
	first      ticket
	firstSince time.Time
	backlog    *backlog
	class      Class
	// ofTask keeps the turn out of the pace by which timers and mail are refused.
	ofTask bool
	// doorway is set in a turn from EnterBeside.
	doorway *doorway
}

// Cell is the name of the turn's cell.
func (t Turn) Cell() string { return t.ticket.queue.cell }

// HoldUps is where a job says that it waits for Sluice itself and not for the app: for the store, or for a migration.
// The cell's other jobs are not refused for that time. The zero HoldUps tells nobody.
type HoldUps struct{ queue *queue }

// HoldUps returns those of the turn's cell.
func (t Turn) HoldUps() HoldUps { return HoldUps{t.ticket.queue} }

// Begin starts a hold-up. The caller calls End.
func (h HoldUps) Begin() { h.add(1) }

// End ends a hold-up.
func (h HoldUps) End() { h.add(-1) }

func (h HoldUps) add(n int32) {
	if h.queue != nil {
		h.queue.heldUp.Add(n)
	}
}

// beforeAll is earlier than any arrival.
var beforeAll = time.Unix(1, 0)

// PlaceAtGate returns the time by which a job that came to the node at the given one waits at the gate. A job that the backlog has called
// goes first. It has waited for the processor already, and a second wait would hold its cell and count as its share of the time.
func (t Turn) PlaceAtGate(arrived time.Time) time.Time {
	// Safeguard: a job waits for the processor only once.
	if t.backlog != nil {
		return beforeAll
	}
	return arrived
}

// Leave ends the turn, and lets the cell's next job begin.
func (t Turn) Leave() {
	took := time.Since(t.Since)
	if t.doorway != nil {
		t.doorway.end()
	}
	if t.backlog == nil && t.class != Request {
		t.ticket.leave(0)
		return
	}
	if t.backlog == nil {
		t.ticket.leave(max(took/time.Duration(t.ticket.queues.width), 1))
		return
	}
	t.ticket.leave(0) // Requests are judged only by each other's pace.
	t.backlog.leave(t.class, took)
	if t.ofTask {
		t.first.leave(0)
		return
	}
	t.first.leave(max(time.Since(t.firstSince), 1))
}

// Enter waits for a cell's turn, or refuses the work. It holds so many bytes meanwhile. The caller leaves the turn.
func (s *Scheduler) Enter(ctx context.Context, class Class, cell string, bytes int64) (Turn, error) {
	// Safeguard: a request waits behind only one job of another class.
	if class == Request {
		s.company.noteRequest(cell, time.Now())
		return s.enterRequest(ctx, s.cells, cell, bytes)
	}
	arrived := time.Now()
	first, err := s.others.enter(ctx, cell, bytes, s.Gate.catchingUp())
	if err != nil {
		return Turn{}, err
	}
	return s.follow(ctx, class, arrived, first, ticket.take)
}

// EnterForTask is Enter for a task's transaction. That is Due, but no record of it would let it be tried again. So it is never refused, and waits until ctx ends.
func (s *Scheduler) EnterForTask(ctx context.Context, cell string) (Turn, error) {
	inLine := s.tasks.joinRegardless(cell)
	if err := inLine.await(ctx); err != nil {
		return Turn{}, err
	}
	defer inLine.leave(0)
	arrived, first := time.Now(), s.others.joinRegardless(cell)
	if err := first.await(ctx); err != nil {
		return Turn{}, err
	}
	turn, err := s.follow(ctx, Due, arrived, first, ticket.await)
	turn.ofTask = true
	return turn, err
}

// EnterPatiently is Enter for work that waits among the requests, is never refused, and waits until ctx ends. It counts as having no bytes, and not in their pace.
func (s *Scheduler) EnterPatiently(ctx context.Context, cell string) (Turn, error) {
	t := s.cells.joinRegardless(cell)
	if err := t.await(ctx); err != nil {
		return Turn{}, err
	}
	return Turn{Since: time.Now(), ticket: t, class: Due}, nil
}

// EnterBeside is Enter for a part of a request that has no transaction. Several of a cell's have a turn at once, within its share of the gate.
func (s *Scheduler) EnterBeside(ctx context.Context, cell string, bytes int64) (Turn, error) {
	turn, err := s.enterRequest(ctx, s.beside, cell, bytes)
	if err != nil {
		return Turn{}, err
	}
	d := turn.ticket.doorway()
	// Safeguard: calls without a transaction keep to their cell's share.
	if err := d.pass(ctx, turn.Since, s.Gate.allowsCell); err != nil {
		turn.Leave()
		return Turn{}, err
	}
	turn.doorway = d
	return turn, nil
}

func (s *Scheduler) enterRequest(ctx context.Context, qs *queues, cell string, bytes int64) (Turn, error) {
	t, err := qs.enter(ctx, cell, bytes, s.Gate.catchingUp())
	if err != nil {
		return Turn{}, err
	}
	return Turn{Since: time.Now(), ticket: t}, nil
}

// follow takes a job that is first among its cell's other work through the backlog, and then to the end of the cell's requests.
func (s *Scheduler) follow(ctx context.Context, class Class, arrived time.Time, first ticket, take func(ticket, context.Context) error) (Turn, error) {
	firstSince := time.Now()
	if err := s.backlog.enter(ctx, class, arrived); err != nil {
		first.leave(0)
		return Turn{}, err
	}
	t := s.cells.joinRegardless(first.queue.cell)
	free := t.tryTurn()
	if !free { // A busy cell must not hold up the work of others.
		s.backlog.leave(class, 0)
		if err := take(t, ctx); err != nil {
			first.leave(0)
			return Turn{}, err
		}
		s.backlog.rejoin()
	}
	return Turn{Since: time.Now(), ticket: t, first: first, firstSince: firstSince, backlog: &s.backlog, class: class}, nil
}

// EnterHeavy is Enter for a request that will compute for long. It leaves the processor to other requests as work that is due
// does, but has a line of its own, with most of the time. It waits until ctx ends, and counts as having no bytes.
func (s *Scheduler) EnterHeavy(ctx context.Context, cell string) (Turn, error) {
	first := s.heavy.joinRegardless(cell)
	if err := first.await(ctx); err != nil {
		return Turn{}, err
	}
	return s.follow(ctx, heavyRequest, time.Now(), first, ticket.take)
}
