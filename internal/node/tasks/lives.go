package tasks

import (
	"context"
	"errors"
	"sync"

	"sluice.dev/sluice/internal/node/kernel"
)

var errLifeOver = errors.New("the task's cell has been deleted, replaced or restored")

// lives has the contexts of the tasks from sluice.Go. A cell's life ends with its tenure, or when the cell is overwritten.
// It is kept until then, since a task may leave goroutines behind. The methods are called in the cell's turn.
type lives struct {
	mu      sync.Mutex
	tenures map[context.Context]map[string]life
}

type life struct {
	ctx context.Context
	end context.CancelCauseFunc
}

func newLife(tenure context.Context) (l life) {
	l.ctx, l.end = context.WithCancelCause(tenure)
	return l
}

func (l *lives) of(tenure context.Context, cell string) context.Context {
	l.mu.Lock()
	defer l.mu.Unlock()
	cells := l.tenures[tenure]
	if cells == nil {
		cells = map[string]life{}
		if l.tenures == nil {
			l.tenures = map[context.Context]map[string]life{}
		}
		l.tenures[tenure] = cells
		context.AfterFunc(tenure, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			delete(l.tenures, tenure)
		})
	}
	if _, lives := cells[cell]; !lives {
		cells[cell] = newLife(tenure)
	}
	return cells[cell].ctx
}

func (l *lives) end(tenure context.Context, cell string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if present, lives := l.tenures[tenure][cell]; lives {
		present.end(errLifeOver)
		delete(l.tenures[tenure], cell)
	}
}

// over is the life of a task that a deletion starts.
func over(tenure context.Context) context.Context {
	l := newLife(tenure)
	l.end(errLifeOver)
	return l.ctx
}

// outlived fails if a task's transaction, in, finds another life of the cell than that which started the task.
func (r *running) outlived(in *kernel.Call) error {
	switch {
	case r.started != nil: // Its record follows the cell, and goes back with it in a restore.
		timer, err := in.DB.Timer(r.started.timer)
		if err == nil && timer.Due == 0 {
			return errUnwanted
		}
		return err
	case r.life != nil:
		return context.Cause(r.life)
	}
	return nil
}
