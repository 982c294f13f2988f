package owner

import (
	"sync"

	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/lease"
)

// departures writes this node's notes of the leases that have left lost nodes. Leases that come together share one request.
type departures struct {
	*life

	mu     sync.Mutex
	byNode map[string]*departed
}

// departed is the note about one lost node.
type departed struct {
	note *nodelog.Departures
	// unsent has the revisions for the swap that is last, while that has not begun.
	unsent nodelog.Revisions
	last   *task
}

// note begins to save that a lease has left a lost node, and has reached its present revision.
func (d *departures) note(lost string, stored lease.Record) *task {
	d.mu.Lock()
	defer d.mu.Unlock()
	of := d.byNode[lost]
	if of == nil {
		of = &departed{note: nodelog.NewDepartures(lost, d.Node.Name)}
		d.byNode[lost] = of
	}
	if of.unsent == nil {
		ahead := of.last
		of.unsent, of.last = nodelog.Revisions{}, startTask(func() error { return d.save(of, ahead) })
	}
	of.unsent[stored.Value.Range] = max(of.unsent[stored.Value.Range], stored.Revision)
	return of.last
}

func (d *departures) save(of *departed, ahead *task) error {
	if ahead != nil {
		_ = ahead.wait(d.ctx) // Its own callers get its error.
	}
	d.mu.Lock()
	revisions := of.unsent
	of.unsent = nil
	d.mu.Unlock()
	return of.note.Add(d.ctx, d.Store, revisions)
}

// awaitNote is for a holding that a failover has brought, before it is installed. Until the note of its lease is saved, the
// lease stays as it is and no write is answered. Reads need not wait. The caller calls save if the holding is installed.
func (h *holding) awaitNote(l *life) (save func()) {
	h.withholdTurn()
	h.noted = &task{done: make(chan struct{})}
	return func() {
		defer close(h.noted.done)
		taken := h.lease()
		if h.noted.err = l.departures.note(taken.Value.TakenFrom, taken).wait(l.ctx); h.noted.err != nil {
			l.stop(h.noted.err)
		}
		h.endTurn()
	}
}

// noteForLost saves the note that a lease's lost holder owed for it, since the holder may have been lost first.
// It begins beside the fence. The function that it returns waits for the note.
func (t *taker) noteForLost(current lease.Record) func(*nodelog.EndedLog) error {
	from := current.Value.TakenFrom
	// Safeguard: saving the note that a lost taker owed.
	if from != "" && from != lease.Nobody {
		noted := t.departures.note(from, current)
		return func(*nodelog.EndedLog) error { return noted.wait(t.ctx) }
	}
	return func(log *nodelog.EndedLog) error {
		if from != lease.Nobody || log.Served(current.Value) { // A node notes an unheld range before it serves the range.
			return nil
		}
		return noteReached(t.life, current)
	}
}
