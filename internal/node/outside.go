package node

import "sluice.dev/sluice/internal/node/app"

// countOutside has the usage, the queue and the faults of an app in other processes count as the node's own.
func (n *Node) countOutside(runtime app.Runtime) {
	n.outsideUsage = func() app.Usage { return app.Usage{} }
	if outside, is := runtime.(app.Outside); is {
		n.outsideUsage = outside.Usage
		n.Kernel.Scheduler.Gate.Heed(outside.Crowded)
		outside.OnFault(n.Kernel.NoteFault)
	}
}
