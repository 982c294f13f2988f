package sched

import (
	"time"

	"sluice.dev/sluice/internal/protocol/launch"
)

// Class says how soon work must be done. Every entry into a cell names its class.
type Class uint8

const (
	// Request is work that a client or an operator is waiting for, or that would be lost by waiting, as a task's news would.
	Request Class = iota
	// Due is work that is recorded in a cell and whose time has come, such as a letter or a purge. So are a task's own transactions.
	Due
	// Timer is a timer that is due. Many fall due at once, so they have a line of their own.
	Timer
	// Background is work that can wait, such as migrating idle cells, a restore or a backup.
	Background
	// heavyRequest is that of EnterHeavy.
	heavyRequest
	// Question is a read that another cell's handler waits for. It has places of its own, since such handlers may have all the others.
	Question
)

// Scheduler decides when each piece of a node's work runs, and refuses what it cannot run soon.
type Scheduler struct {
	// Memory bounds the requests in progress, and Large and Uploads the transactions that move large values.
	Memory  *Budget
	Large   Slots
	Uploads Uploads
	Gate    *Gate
	// cells gives transactions their turns, and beside gives them to calls that have no transaction.
	cells, beside *queues
	// readers gives places to the jobs that run on snapshots.
	readers *queues
	// These take the place of readers, Gate and Large for the class Question.
	questions     *queues
	questionGate  *Gate
	questionSlots Slots
	// others lines up each cell's work that is no request, so that only the first of it goes on to the backlog and to cells.
	others *queues
	// tasks lines up each cell's tasks' transactions, so that only one waits in others, and they never crowd out its timers and mail.
	tasks *queues
	// heavy takes the place of others for EnterHeavy, which must not wait for its cell's timers or mail.
	heavy   *queues
	backlog backlog
	company company
}

// New returns the scheduler of a node with these limits.
func New(limits launch.Limits) *Scheduler {
	// A running handler holds a connection, and these may take a quarter of the memory.
	handlers := int(min(max(limits.MemoryBytes/4/ConnectionBytes, 64), 4096))
	memory, gate := NewBudget(limits), NewGate(handlers)
	return &Scheduler{
		Memory: memory, Large: NewSlots(limits), Uploads: NewUploads(limits), Gate: gate, backlog: backlog{gate: gate},
		// One cell may take half of the room for large requests, and an eighth of the handlers.
		cells: newQueues(memory.largeLimit/2, 1), others: newQueues(memory.largeLimit/2, 1), beside: newQueues(memory.largeLimit/2, handlers/8),
		tasks: newQueues(0, 1), heavy: newQueues(0, 1),
		// Its reads may take a quarter of the handlers.
		readers:   newQueues(memory.largeLimit/2, handlers/4),
		questions: newQueues(memory.largeLimit/2, handlers/8), questionGate: NewGate(handlers / 4),
		questionSlots: NewSlots(launch.Limits{MemoryBytes: limits.MemoryBytes / 4}),
	}
}

// GateOf returns the gate that a class passes.
func (s *Scheduler) GateOf(class Class) *Gate {
	// Safeguard: questions have a gate of their own.
	if class == Question {
		return s.questionGate
	}
	return s.Gate
}

// SlotsOf returns those for a class's large values.
func (s *Scheduler) SlotsOf(class Class) Slots {
	if class == Question {
		return s.questionSlots
	}
	return s.Large
}

// Arrive lets in something that has come with a body of so many bytes, or refuses it.
// The caller releases the reservation. Its goroutine must not have allocated yet: [Gate.arrive] says why.
func (s *Scheduler) Arrive(class Class, now time.Time, bodyBytes int64) (*Reservation, error) {
	var charged charge
	fits := s.Memory.resize(&charged, RequestBytes+bodyBytes)
	if !fits {
		return nil, ErrNoMemory
	}
	err := s.Gate.arrive(now)
	held := &Reservation{budget: s.Memory, charge: charged}
	if err == nil && class != Request {
		err = held.countAsOther()
	}
	if err != nil {
		held.Release()
		return nil, err
	}
	return held, nil
}

// Backlog counts the jobs that wait for the processor and are no requests.
func (s *Scheduler) Backlog() int { return s.backlog.length() }

// BesideWidth is how many turns EnterBeside gives at once in one cell.
func (s *Scheduler) BesideWidth() int { return s.beside.width }
