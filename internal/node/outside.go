package node

import (
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// countOutside has the usage, the queue and the faults of an app in other processes count as the node's own.
func (n *Node) countOutside(runtime app.Runtime) {
	n.outsideUsage = func() app.Usage { return app.Usage{} }
	if outside, is := runtime.(app.Outside); is {
		n.outsideUsage = outside.Usage
		n.Kernel.Scheduler.Gate.Heed(outside.Crowded)
		outside.OnFault(func(cell, line string) {
			n.Kernel.Tell(cell, evidence.Call{Work: evidence.Tasks, Route: "background", Ending: evidence.Failure, Line: line})
		})
	}
}
