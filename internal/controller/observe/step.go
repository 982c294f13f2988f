package observe

import (
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
)

// Step is what has been seen since a handoff last began while no ranges were moving.
type Step struct {
	// Closed has how long each giver that has reported kept its ranges closed.
	Closed []time.Duration
	// Troubled says that a handoff has failed, or that a node is behind with saving.
	Troubled bool

	began time.Duration
}

// Batching returns how much longer a large fleet's plan should wait for more news. The end of a step, and the last answer after it, wait for none.
func (o *Fleet) Batching() time.Duration {
	if o.gathering != 0 || o.allHeard {
		return 0
	}
	return o.planned + min(time.Duration(len(o.Nodes)-timing.PlanNodes)*timing.PlanPerNode, timing.BusyTick) - o.Now
}

// hear takes in a node's report.
func (s *Step) hear(n *Node, storage *control.Storage) {
	if times := storage.Handoff; times != nil && n.giving {
		s.Closed, n.giving = append(s.Closed, times.Append+times.Inherit), false
	}
	s.Troubled = s.Troubled || storage.LogLag >= timing.Lag || storage.LeaseLag >= timing.LeaseLag
}
