package outflow

import (
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/control"
)

// backlog knows the node's cells that have entries to send. Each of those is in one line, or else is being sent.
type backlog struct {
	mu    sync.Mutex
	cells map[string]*waiting
	// failed has the cells whose last try has failed, so that an entry which the consumer refuses holds up no other cell's.
	fresh, failed line
}

type line struct {
	cells  []*waiting
	joined clock.Bell
}

// waiting is a cell in the backlog. The backlog's mu guards all but its name.
type waiting struct {
	cell string
	// since is when its first entry was made, as far as the node knows.
	since time.Time
	// noted says that it has had a commit with entries since it left its line.
	noted bool
	// failure is that of its last try.
	failure error
}

func newBacklog() *backlog {
	return &backlog{cells: map[string]*waiting{}, fresh: line{joined: clock.NewBell()}, failed: line{joined: clock.NewBell()}}
}

func (l *line) join(w *waiting) {
	l.cells = append(l.cells, w)
	l.joined.Ring()
}

// note adds a cell, unless it is there.
func (b *backlog) note(cell string, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if w := b.cells[cell]; w != nil {
		w.noted = true
		return
	}
	b.cells[cell] = &waiting{cell: cell, since: now}
	b.fresh.join(b.cells[cell])
}

// next takes the first cell out of a line, or returns nil. The caller gives it to settle.
func (b *backlog) next(l *line) *waiting {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(l.cells) == 0 {
		return nil
	}
	w := l.cells[0]
	l.cells[0], l.cells, w.noted = nil, l.cells[1:], false
	return w
}

func (b *backlog) length(l *line) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(l.cells)
}

func (b *backlog) date(w *waiting, since time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	w.since = since
}

// settle ends a cell's try. If that has succeeded, rest is when the first entry was made that still waits, or zero.
func (b *backlog) settle(w *waiting, rest time.Time, failure error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch w.failure = failure; {
	case failure != nil:
		// Safeguard: a cell that has failed has a line of its own.
		b.failed.join(w)
	case !rest.IsZero():
		w.since = rest
		b.fresh.join(w)
	case w.noted:
		b.fresh.join(w)
	default:
		delete(b.cells, w.cell)
	}
}

func (b *backlog) report(now time.Time) (r control.Feed) {
	b.mu.Lock()
	defer b.mu.Unlock()
	r.Cells = len(b.cells)
	var oldest *waiting
	for _, w := range b.cells {
		if oldest == nil || w.since.Before(oldest.since) {
			oldest = w
		}
	}
	if oldest == nil {
		return r
	}
	if r.Lag = max(now.Sub(oldest.since), 0); oldest.failure != nil {
		r.Failure = oldest.failure.Error()
	}
	return r
}
