package observe

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/controller/timing"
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

// LookHeld reports whether a node that was last looked at so long ago must wait longer. When most of a fleet's logs
// are late the store is to blame, and the nodes that answer have Straggling to recover. Looks would only add to its load.
func (o *Fleet) LookHeld(n *Node, watched int, since time.Duration) bool {
	answers := n.Lagging() && o.Since(n.SilentSince) < timing.SlowAnswer
	return answers && 2*watched > len(o.Nodes) && since < time.Duration(watched)*timing.LookPerNodeInCrowd
}

// PollPause is the usual time from one question to a node until the next.
// While roll calls tell of its faults, a node that has long had its cells is asked less often.
func (o *Fleet) PollPause(n *Node) time.Duration {
	perNode := timing.PollPerNode
	if o.Since(o.Settled) < timing.PollFast && o.Since(n.servingSince) >= timing.Evidence && n.present != 0 && o.pastCanary() && o.onRoll(n) {
		perNode = timing.PollPerNodeOnRoll
	}
	return min(max(time.Duration(len(o.Nodes))*perNode, timing.PollFast), timing.PollSlow)
}

// Stagger is how much sooner than usual a node is polled after it was asked together with others.
// Otherwise a large fleet's reports would go on coming all at once, and hold up a step each time.
func (o *Fleet) Stagger(n *Node) time.Duration {
	const places = 1024
	return (o.PollPause(n) - timing.PollFast) * time.Duration(xxhash.Sum64String(n.Name)%places) / places
}
