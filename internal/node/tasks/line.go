package tasks

import (
	"context"
	"sync"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
)

// lines has the parcels of news that have come for each cell. Its zero value is ready.
type lines struct {
	mu    sync.Mutex
	cells map[string]*line
}

// line gets one cell's parcels their turns, one parcel after another. So however many wait, they are one job among the cell's requests.
//
// A task's news is only in the memory of its node. So the line waits for as long as it takes, and then keeps the turn for as
// long as it has waited, up to delivery.IntakeTime. A busy cell thus takes many parts after one wait, and gives a line at most half of its time.
type line struct {
	kernel *kernel.Live
	cell   string
	// members belongs to lines.mu. head has an element while a parcel is first, and the rest belongs to that parcel.
	members int
	head    chan struct{}

	// brief says that the next job runs none of the app's code. It passes the cell's requests, since a result dies with the node in which it waits.
	brief bool
	// kept says that the line has turn, which it gives up after the first job that ends after until.
	kept  bool
	turn  sched.Turn
	until time.Time
}

// enter returns once a parcel is the first of its cell's. The caller calls leave after its last job.
func (ls *lines) enter(ctx context.Context, k *kernel.Live, cell string) (_ *line, leave func(), _ error) {
	l := ls.join(k, cell)
	select {
	case l.head <- struct{}{}:
		return l, func() {
			ls.part(l)
			<-l.head
		}, nil
	case <-ctx.Done():
		ls.part(l)
		return nil, nil, sched.ErrExpired
	}
}

func (ls *lines) join(k *kernel.Live, cell string) *line {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.cells == nil {
		ls.cells = map[string]*line{}
	}
	if ls.cells[cell] == nil {
		ls.cells[cell] = &line{kernel: k, cell: cell, head: make(chan struct{}, 1)}
	}
	ls.cells[cell].members++
	return ls.cells[cell]
}

// part leaves a turn that is kept to the next parcel, if there is one.
func (ls *lines) part(l *line) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l.members--
	if l.members == 0 {
		l.leaveTurn()
		delete(ls.cells, l.cell)
	}
}

// Commit runs the first parcel's next job.
func (l *line) Commit(ctx context.Context, j delivery.Job) (reply.Answer, engine.Proof, error) {
	j.Arrived = time.Now()
	if !l.kept {
		enter := l.kernel.Scheduler.EnterPatiently
		if l.brief {
			enter = l.kernel.Scheduler.EnterAhead
		}
		turn, err := enter(ctx, l.cell)
		if err != nil {
			return reply.Answer{}, nil, err
		}
		l.kept, l.turn, l.until = true, turn, turn.Since.Add(min(turn.Since.Sub(j.Arrived), delivery.IntakeTime))
	}
	a, proof, err := kernel.CommitInTurn(ctx, l.kernel, l.turn, j)
	if !time.Now().Before(l.until) {
		l.leaveTurn()
	}
	return a, proof, err
}

func (l *line) Keeps() bool { return l.kept }

func (l *line) leaveTurn() {
	if l.kept {
		l.kept = false
		l.turn.Leave()
	}
}
