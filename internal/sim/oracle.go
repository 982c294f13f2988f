package sim

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/sim/world"
)

// oracle checks each answer against all earlier ones, and against the store.
type oracle struct {
	world *world.World

	mu        sync.Mutex
	violation error
	cells     map[string]history
	refused   map[uint64]bool
	answers   int
	moves     int
	// clear has when each node last reported with no cell restoring, and changed when it last gained or lost a lease.
	clear, changed map[string]time.Duration
	// unmoving is clear for reports that may have cells restoring.
	unmoving  map[string]time.Duration
	lastClaim string
	// damageIsExpected is for scenarios that damage the store.
	damageIsExpected bool
}

// history is the most that any client has seen of a cell.
type history struct {
	ids     []uint64
	release int
}

func newOracle(w *world.World) *oracle {
	return &oracle{
		world: w, cells: map[string]history{}, refused: map[uint64]bool{},
		clear: map[string]time.Duration{}, changed: map[string]time.Duration{}, unmoving: map[string]time.Duration{},
	}
}

// err returns the first broken promise.
func (o *oracle) err() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.violation
}

func (o *oracle) violate(format string, args ...any) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.violateLocked(format, args...)
}

func (o *oracle) violateLocked(format string, args ...any) {
	if o.violation == nil {
		o.violation = fmt.Errorf("at %s: %s", o.world.Now(), fmt.Sprintf(format, args...))
	}
}

// unexpected flags a report of damage, which no random fault causes.
func (o *oracle) unexpected(node string, err error) {
	if errors.Is(err, record.ErrDamaged) && !o.damageIsExpected {
		o.violate("%s raised a false alarm: %v", node, err)
	}
}

func (o *oracle) begin(q request) history {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.cells[q.cell]
}

// answering checks promise 1 at the moment that a node lets an answer go.
func (o *oracle) answering(savedIDs func(cell string) ([]uint64, error), node string, q request, a answer) {
	if o.damageIsExpected {
		return
	}
	saved, err := savedIDs(q.cell)
	if err != nil || !isPrefix(a.ids, saved) {
		o.violate("promise 1: %s answered %v for %s, and the store has %v (%v)", node, a.ids, q.cell, saved, err)
	}
}

func (o *oracle) end(q request, before history, node string, a answer, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	seen := o.cells[q.cell]
	if err != nil {
		if q.id != 0 && errors.Is(err, errNoEffect) {
			o.refused[q.id] = true
			if slices.Contains(seen.ids, q.id) {
				o.violateLocked("promise 4: %s refused write %d to %s, which has taken effect", node, q.id, q.cell)
			}
		}
		return
	}
	o.answers++
	switch {
	case !isPrefix(a.ids, seen.ids) && !isPrefix(seen.ids, a.ids):
		o.violateLocked("promise 2: %s has %v for %s, and another answer had %v", node, a.ids, q.cell, seen.ids)
	case len(a.ids) < len(before.ids) || q.id != 0 && len(a.ids) == len(before.ids):
		o.violateLocked("promise 4: %s answered %v for %s, after a client had seen %v", node, a.ids, q.cell, before.ids)
	case a.release < before.release:
		o.violateLocked("promise 3: %s ran %s on release %d, after a client had seen release %d", node, q.cell, a.release, before.release)
	case slices.ContainsFunc(a.ids, func(id uint64) bool { return o.refused[id] }):
		o.violateLocked("promise 4: %s has a refused write among %v", q.cell, a.ids)
	}
	if len(a.ids) > len(seen.ids) {
		seen.ids = a.ids
	}
	seen.release = max(seen.release, a.release)
	o.cells[q.cell] = seen
}

func (o *oracle) reported(r control.Report) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if r.Storage.Moving == 0 {
		o.unmoving[r.Node] = o.world.Now()
	}
	if r.Storage.Restoring == 0 && r.Storage.Moving == 0 {
		o.clear[r.Node] = o.world.Now()
	}
}

func (o *oracle) leaseMoved(from, to string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.changed[from], o.changed[to] = o.world.Now(), o.world.Now()
	o.moves++
}

func (o *oracle) leaseChanges() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.moves
}

func isPrefix(short, long []uint64) bool {
	return len(short) <= len(long) && slices.Equal(short, long[:len(short)])
}
