package tasks

import (
	"context"
	"errors"
	"sync"
	"time"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/taskdb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
)

var errLifeOver = errors.New("the task's cell has been deleted, replaced or restored")

// lives has the contexts of the tasks from sluice.Go. A cell's life ends when the cell leaves the node, or is overwritten.
// It is kept until then, since a task may leave goroutines behind. The methods of and end are called in the cell's turn.
type lives struct {
	kernel *kernel.Live

	mu    sync.Mutex
	cells map[string]*life
	// watched has the cells that are to be looked for at the end of each tenure.
	watched map[context.Context]map[string]*life
}

type life struct {
	ctx context.Context
	end context.CancelCauseFunc
	// tenure is the last under which its cell was seen.
	tenure context.Context
}

func newLives(k *kernel.Live) *lives {
	return &lives{kernel: k, cells: map[string]*life{}, watched: map[context.Context]map[string]*life{}}
}

func (l *lives) of(tenure context.Context, cell string) context.Context {
	l.mu.Lock()
	defer l.mu.Unlock()
	present := l.cells[cell]
	if present == nil {
		present = new(life)
		present.ctx, present.end = context.WithCancelCause(l.kernel.Context())
		l.cells[cell] = present
	}
	l.watch(tenure, cell, present)
	return present.ctx
}

// watch needs mu.
func (l *lives) watch(tenure context.Context, cell string, present *life) {
	if l.watched[tenure] == nil {
		l.watched[tenure] = map[string]*life{}
		context.AfterFunc(tenure, func() { l.follow(tenure) })
	}
	present.tenure, l.watched[tenure][cell] = tenure, present
}

// follow ends the lives of the cells that have left with a tenure. After a split, none has.
func (l *lives) follow(ended context.Context) {
	l.mu.Lock()
	cells := l.watched[ended]
	delete(l.watched, ended)
	l.mu.Unlock()
	room := make(chan struct{}, mostFollowed)
	for cell, present := range cells {
		makeRoom := sched.TakePlace(room, followTime)
		go func() {
			defer makeRoom()
			l.followCell(ended, cell, present)
		}()
	}
}

// mostFollowed bounds the cells that are looked for at once, not counting those that are so busy that it has taken followTime.
const (
	mostFollowed = 8
	followTime   = 50 * time.Millisecond
)

func (l *lives) followCell(ended context.Context, cell string, present *life) {
	next := l.kernel.NextTenure(l.kernel.Context(), cell)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.cells[cell] != present || present.tenure != ended: // A transaction has come first.
	case next != nil:
		l.watch(next, cell, present)
	default:
		present.end(context.Canceled)
		delete(l.cells, cell)
	}
}

func (l *lives) end(cell string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if present := l.cells[cell]; present != nil {
		present.end(errLifeOver)
		delete(l.cells, cell)
		delete(l.watched[present.tenure], cell)
	}
}

// over is the life of a task that a deletion starts.
func over() context.Context {
	ctx, end := context.WithCancelCause(context.Background())
	end(errLifeOver)
	return ctx
}

// outlived fails if a task's transaction, in, finds another life of the cell than that which started the task.
func (r *running) outlived(in *kernel.Call) error {
	switch {
	case r.started != nil: // Its record follows the cell, and goes back with it in a restore.
		t, found, err := taskdb.Of(in.DB).Find(r.started.timer)
		if err == nil && (!found || t.Result.IsCancelled()) {
			return errUnwanted
		}
		return err
	case r.hasMoved(): // And come back.
		return app.ErrMoved
	case r.life != nil:
		return context.Cause(r.life)
	}
	return nil
}
