package hold

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/link"
)

// ErrHeld refuses a parcel. Its sender tries again, and counts no failure.
var ErrHeld = errors.New("a restore or a backup holds the cell's mail for now")

// Holds is what the node needs to stop the timers and mail of some cells while they are restored.
type Holds struct {
	Restores *Restores
	Repairs  Repairs
	pauses   mailPauses
	clock    clock.Clock
	// changed is when the set of held cells last changed, by the node's clock. It is nil until then.
	changed atomic.Pointer[time.Duration]

	mu sync.Mutex
	// arriving has the cell of each parcel that is being taken, under a channel that is closed afterwards.
	arriving map[chan struct{}]string
}

// New returns holds that cover no cell.
func New(c clock.Clock) *Holds {
	h := &Holds{clock: c}
	h.Restores = newRestores(h.changing)
	return h
}

// IsHeld reports whether a cell's timers must not fire, and whether it must neither send mail nor take any. Its requests go on.
// It may say so of any cell that another node serves.
// Nothing is needed to let it go on afterwards: its timers stay due, and one of them is for its mail.
func (h *Holds) IsHeld(cell string) bool { return h.Restores.holds(cell) }

// changing must be called on every node just before IsHeld changes for any cell of the fleet, and once a repair has had letters queued again.
//
// The node then refuses every parcel whose letters were read earlier, however late it comes. Such a parcel may have a letter whose sending
// a restore has since undone, or one that would overtake those which have been queued again. Equal times do not say which came first, so they count as earlier.
func (h *Holds) changing() { h.changed.Store(new(h.clock.Now())) }

// awaitHeld returns once no held cell can take a letter on this node, and all that they have taken is saved or never will be.
func (h *Holds) awaitHeld(ctx context.Context) error {
	h.mu.Lock()
	arriving := maps.Clone(h.arriving)
	h.mu.Unlock()
	for taken, cell := range arriving {
		if !h.IsHeld(cell) {
			continue
		}
		select {
		case <-taken:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// NoteArrival makes a parcel known to awaitHeld, until the result is called.
func (h *Holds) NoteArrival(cell string) (done func()) {
	taken := make(chan struct{})
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.arriving == nil {
		h.arriving = map[chan struct{}]string{}
	}
	h.arriving[taken] = cell
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.arriving, taken)
		close(taken)
	}
}

// MayTake says why a parcel's next letter must wait, if it must.
func (h *Holds) MayTake(r *link.Request) error {
	// Safeguard: a held cell takes no mail.
	if h.IsHeld(r.Cell) {
		return ErrHeld
	}
	// Safeguard: a cell that awaits its repair takes no mail.
	if h.Repairs.holds(r.Cell) {
		return ErrHeld
	}
	now, changed := h.clock.Now(), h.changed.Load()
	if h.pauses.inForce(now) {
		return ErrHeld
	}
	// Safeguard: a parcel from before a restore is refused.
	if changed != nil && r.WindowAge() >= now-*changed {
		return ErrHeld
	}
	return nil
}
