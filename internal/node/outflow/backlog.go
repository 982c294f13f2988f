package outflow

import (
	"cmp"
	"math"
	"slices"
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
	// refused has those that fail by themselves while the consumer takes other entries, so that they hold up no other cell's repeat.
	fresh, failed, refused line
}

type line struct {
	cells  []*waiting
	joined clock.Bell
	// posts has a place for each POST of the line's that is under way.
	posts chan struct{}
	pace  pace
	// stalled has the first cells of up to swampedAt POSTs that were slow to fail, since the consumer last took one quickly.
	stalled []*waiting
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
	// takenAtRefusal is Sender.Taken as of the last POST that had only this cell and failed, if one has since the cell's last success.
	takenAtRefusal *uint64
	// refused says that the consumer has taken other entries between two such POSTs.
	refused bool
	// share, unless zero, is the most cells that its next POST may have, but see pace.leastShare.
	share int
}

func newBacklog() *backlog {
	return &backlog{cells: map[string]*waiting{}, fresh: newLine(maxPosts), failed: newLine(maxRepeats), refused: newLine(maxRepeats)}
}

func newLine(posts int) line {
	return line{joined: clock.NewBell(), posts: make(chan struct{}, posts), pace: pace{room: postWeight}}
}

func (l *line) join(w *waiting) {
	if len(l.cells) == 0 {
		l.pace.spent = 0
	}
	l.cells = append(l.cells, w)
	l.joined.Ring()
}

// note adds a cell, unless it is there.
func (b *backlog) note(cell string, since time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if w := b.cells[cell]; w != nil {
		w.noted = true
		return
	}
	b.cells[cell] = &waiting{cell: cell, since: since}
	b.fresh.join(b.cells[cell])
}

// next takes the first cell out of a line, or returns nil. The caller gives it to settle. It also returns the most cells that the cell's POST may have.
func (b *backlog) next(l *line) (_ *waiting, share int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(l.cells) == 0 {
		return nil, 0
	}
	w := l.cells[0]
	l.cells[0], l.cells, w.noted = nil, l.cells[1:], false
	// Safeguard: cells go apart only while that costs little time.
	return w, max(cmp.Or(w.share, math.MaxInt), l.pace.leastShare())
}

// putBack undoes next.
func (b *backlog) putBack(l *line, w *waiting) {
	b.mu.Lock()
	defer b.mu.Unlock()
	l.cells = slices.Insert(l.cells, 0, w)
}

func (b *backlog) length(l *line) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(l.cells)
}

func (b *backlog) room(l *line) int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return l.pace.room
}

// posted notes how a POST of a line's has ended.
func (b *backlog) posted(l *line, batch []part, took time.Duration, taken bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	l.pace = l.pace.after(weightOf(batch), took, taken)
	switch first, slow := batch[0].of, took >= slowPost; {
	case taken && !slow:
		b.failed.stalled, b.refused.stalled = nil, nil
	case !taken && slow && len(l.stalled) < swampedAt && !slices.Contains(l.stalled, first):
		l.stalled = append(l.stalled, first)
	}
}

// mayOverlap reports whether a line's next repeat may begin while this one is under way.
func (b *backlog) mayOverlap(l *line, batch []part) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	// Safeguard: a consumer that may be swamped gets one repeat at a time.
	if len(l.stalled) >= swampedAt {
		return false
	}
	// Safeguard: only a repeat of cells that have hung is overlapped.
	return slices.ContainsFunc(batch, func(p part) bool { return p.of.share != 0 })
}

func (b *backlog) date(w *waiting, since time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	w.since = since
}

// blame notes the failure of a POST that had only one cell. taken is Sender.Taken.
func (b *backlog) blame(w *waiting, taken uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	w.refused = w.refused || w.takenAtRefusal != nil && *w.takenAtRefusal != taken
	w.takenAtRefusal = &taken
}

// limitShare bounds the cells of a cell's POSTs, until one has succeeded. It reports whether they had no bound.
func (b *backlog) limitShare(w *waiting, cells int) (first bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	first, w.share = w.share == 0, cells
	return first
}

// settle ends a cell's try. If that has succeeded, rest is when the first entry was made that still waits, or zero.
func (b *backlog) settle(w *waiting, rest time.Time, failure error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if failure == nil {
		w.takenAtRefusal, w.refused, w.share = nil, false, 0
	}
	switch w.failure = failure; {
	case w.refused:
		// Safeguard: cells that the consumer keeps refusing hold up no repeat.
		b.refused.join(w)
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
