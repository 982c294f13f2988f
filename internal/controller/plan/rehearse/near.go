package rehearse

import (
	"time"

	"sluice.dev/sluice/internal/controller/plan/comparison"
	"sluice.dev/sluice/internal/controller/timing"
)

// A rehearsal that replays the past lasts as long as its fullest host needs for its trials. So each host should run those of its own holders.

// roomyBelow is how busy a host may be whose successors are worth that wait. A fuller one has few trials to run.
const roomyBelow = 0.85

// awaitedNearby returns the successors for which the holders on their hosts wait, although others are up.
func (p *Planner) awaitedNearby(began time.Duration) []*node {
	f := p.f
	if !p.mayReplay() || began != 0 && f.Since(began) >= timing.NearSuccessorWait {
		return nil
	}
	return f.Nodes.Filter(func(n *node) bool { return p.isStarting(n) && n.On.Busy > 0 && n.On.Busy < roomyBelow })
}

func (p *Planner) isStarting(n *node) bool { return p.f.IsNew(n) && !n.Gone() && n.Report == nil }

// mayReplay reports whether holders can be told to rehearse their past. A small fleet's are not: its comparison needs the whole time anyway.
func (p *Planner) mayReplay() bool {
	return !p.f.Record.Spec.Rollout.RehearseWrites && comparison.MayBeWide(p.f)
}
