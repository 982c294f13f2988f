package observe

import (
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
)

// LookPause is the rest between two looks at a node's log, while so many logs are watched. A silent node's cells
// wait for the outcome, so its rest is bounded. One that answers is watched because its store is late. However
// many those are, their looks together keep to one for each LookPerNode, or they would keep the store late.
func (o *Fleet) LookPause(n *Node, watched int) time.Duration {
	pause := timing.LookFast + time.Duration(watched)*timing.LookPerNode
	if o.Since(n.SilentSince) >= timing.SlowAnswer {
		return min(pause, timing.LookSlow)
	}
	return pause
}

// PollPause is the usual time from one question to a node until the next.
func (o *Fleet) PollPause() time.Duration {
	return min(max(time.Duration(len(o.Nodes))*timing.PollPerNode, timing.PollFast), timing.PollSlow)
}

// NextQuestion returns when a node that has just reported is to be asked again, unless something calls for that sooner.
func (o *Fleet) NextQuestion(n *Node) time.Duration {
	switch {
	case n.awaitedMove() != nil:
		return n.Asked + control.LongestMoveWait
	case len(n.serves) > 0 && o.stepping():
		return n.nextSlot()
	}
	return n.Asked + o.PollPause()
}
