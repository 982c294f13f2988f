package nodelog

import (
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// A lane that has lost its relay is read whole before any of its lost nodes is recovered. That takes over a second in a large fleet, and
// the controller needs as long to give those nodes up. So the nodes that are left have their standby relay begin to read meanwhile.

// suspectAfter, and four of the lane's usual trips, is how long a relay must have been late. Its lane may have hundreds of megabytes.
const suspectAfter = 200 * time.Millisecond

// suspect has the standby read ahead if r's relay has long been late, though the store takes batches from elsewhere.
// It returns how soon to call it again. The caller holds mu.
func (w *Writer) suspect(r *ride, now time.Duration) time.Duration {
	if !r.late() || r.suspected || r.excused(now) {
		return Heartbeat
	}
	if wait := r.lateAt + suspectAfter + 4*w.laneTrip() - now; wait > 0 {
		return wait
	}
	if standby := w.bestRide(now, nil); standby != nil && w.landedAt > r.lateAt {
		r.suspected = true
		go func() { _ = standby.relay.ReadAhead(standby.ctx, r.Lane) }() // Without it, the lane is read when a fencer asks.
	}
	return Heartbeat
}

// ReadAhead is lane.Relay's. It changes nothing in the store, and reads a lane once in salvageKept at most.
func (s *Salvager) ReadAhead(id string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ahead[id] != nil || s.lanes[id] != nil {
		return
	}
	work := &salvage{read: make(chan struct{})}
	s.ahead[id] = work
	go func() {
		view, err := viewLane(s.ctx, s.store, id)
		if c := newCargo(); err == nil && view.load(s.ctx, s.store, c) == nil {
			// A relay that lives may rightly have deleted slots meanwhile. A salvage asks for them again if they still count.
			// Safeguard: reading ahead finds no damage.
			c.damage, c.clear = nil, 0
			work.cargo = c
		}
		close(work.read)
		_ = clock.Sleep(s.ctx, s.store.Clock, salvageKept) // It is forgotten either way.
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.ahead, id)
	}()
}

// takeAhead returns what has been read ahead of a lane, for the caller to add to.
func (s *Salvager) takeAhead(id string) *cargo {
	s.mu.Lock()
	work := s.ahead[id]
	s.mu.Unlock()
	if work == nil {
		return newCargo()
	}
	<-work.read
	c := work.cargo
	if work.cargo = nil; c == nil { // One salvage of a lane runs at a time.
		return newCargo()
	}
	return c
}
