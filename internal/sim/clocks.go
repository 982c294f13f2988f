package sim

import (
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine/owner"
	"sluice.dev/sluice/internal/sim/world"
)

// clocks says how wrong the simulation's wall clocks are.
type clocks struct {
	// nodesWrongBy is the most that the wall clock of a supervised node is off, either way, before the faults step it.
	nodesWrongBy time.Duration
	// storeAhead is a time.Duration.
	storeAhead atomic.Int64
}

// calendarSlack allows for the store's whole seconds, for messages on their way, and for the drift of a node that hears no leader.
const calendarSlack = 5 * time.Second

func (s *simulation) storeWall() time.Time { return s.wall().Add(time.Duration(s.storeAhead.Load())) }

// calendarOf is for a process whose wall clock is wrong by so much, and by its steps.
func (s *simulation) calendarOf(p *world.Process, wrongBy time.Duration) *clock.Calendar {
	return clock.NewCalendar(p, func() time.Time { return s.wall().Add(wrongBy + p.WallSteps()) }, s.log)
}

// nodeCalendar gives a node without a supervisor a right wall clock, since no leader tells it the time.
func (s *simulation) nodeCalendar(n *node) *clock.Calendar {
	if n.on == nil {
		return clock.NewCalendar(n.Process, s.wall, s.log)
	}
	share := 2*s.Rand("clock of "+n.Name).Float64() - 1
	return s.calendarOf(n.Process, time.Duration(share*float64(s.nodesWrongBy)))
}

// checkCalendar expects a node that commits to have about the true time, unless it knows that to be disputed.
func (s *simulation) checkCalendar(e *owner.Engine) {
	off := e.Time().Now().Sub(s.wall())
	if off.Abs() > calendarSlack && e.Time().Read().Dispute == clock.Undisputed {
		s.oracle.violate("history: %s commits by a clock that is off by %v", e.Node.Name, off)
	}
}
