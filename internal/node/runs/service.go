package runs

import (
	"cmp"
	"maps"
	"sync"

	"sluice.dev/sluice/internal/node/celldb/rundb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/control"
)

// seen is the state of a call after which the node counts the cell's stuck and held runs, as it does after one that has changed a run.
type seen struct{}

// count is the state of a call that has done so.
type count struct{ stuck, held int64 }

// Prepare counts them.
func Prepare(c *kernel.Call) error {
	if kernel.StateIfAny[seen](c) == nil && kernel.StateIfAny[changed](c) == nil {
		return nil
	}
	stuck, stuckErr := rundb.Of(c.DB).Count(rundb.Stuck)
	held, heldErr := rundb.Of(c.DB).Count(rundb.Held)
	*kernel.State[count](c) = count{stuck, held}
	return cmp.Or(stuckErr, heldErr)
}

// Service acts on what was committed.
type Service struct {
	Kernel *kernel.Live
	// FireTimer runs a cell's first timer, if that is due.
	FireTimer func(cell string)

	mu sync.Mutex
	// stopped has the cells with runs that are stuck or held.
	stopped map[string]count
}

// Committed spares a run that was started or signalled the wait for the next tick.
func (s *Service) Committed(c *kernel.Call) {
	counted := kernel.StateIfAny[count](c)
	if counted == nil && !c.Overwrites {
		return
	}
	if kernel.StateIfAny[changed](c) != nil {
		go s.FireTimer(c.Cell)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.Overwrites || *counted == (count{}) {
		delete(s.stopped, c.Cell)
		return
	}
	if s.stopped == nil {
		s.stopped = map[string]count{}
	}
	s.stopped[c.Cell] = *counted
}

// Stopped sums up the runs of the node's cells that wait for a person or a release.
func (s *Service) Stopped() (sum control.StoppedRuns) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.stopped, func(cell string, _ count) bool {
		_, err := s.Kernel.Engine.Age(cell)
		return kernel.IsMoved(err)
	})
	for cell, n := range s.stopped {
		sum = sum.Plus(control.StoppedRuns{Stuck: n.stuck, Held: n.held, Cell: cell})
	}
	return sum
}
