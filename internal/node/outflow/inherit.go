package outflow

import (
	"context"

	"sluice.dev/sluice/internal/node/celldb/feeddb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
)

// SetURL takes feed.url from an order of the leader's. If there is one, cells that have come to the node are searched for entries.
func (s *Sender) SetURL(url string) {
	s.Consumer.setURL(url)
	if gains := s.kernel.Engine.Arrivals(); url != "" && s.gains.Swap(gains) != gains {
		s.gained.Ring()
	}
}

// inherit finds the entries that earlier holders have left. After a long outage their timers are minutes away, and until then the
// status would show no backlog. It reads each cell that wakes within mostRecheck, once in a tenure, since only the file says why it wakes.
func (s *Sender) inherit() {
	var searched map[string]context.Context
	for s.await(s.gained, 0) {
		earlier := searched
		searched = map[string]context.Context{}
		for _, cell := range s.kernel.Engine.Due(s.kernel.Calendar.ForTimers().Add(mostRecheck).UnixMilli()) {
			if tenure := earlier[cell]; tenure != nil && tenure.Err() == nil {
				searched[cell] = tenure
			} else if tenure, err := s.search(cell); err == nil { // Otherwise the cell is left to its timer.
				searched[cell] = tenure
			}
		}
	}
}

// search adds a cell to the backlog if it has entries.
func (s *Sender) search(cell string) (tenure context.Context, err error) {
	run := func(c *kernel.Call) (context.Context, error) {
		waiting, since, err := feeddb.Of(c.DB).Waiting()
		if waiting > 0 {
			s.backlog.note(cell, since)
		}
		return c.View.Tenure(), err
	}
	tenure, _, err = kernel.Read(s.kernel.Context(), s.kernel, sched.Background, cell, kernel.ReadJob[context.Context]{Job: kernel.Job[context.Context]{Run: run}})
	return tenure, err
}
