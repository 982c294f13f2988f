package timing

import "time"

// Relief of overloaded nodes.
const (
	// A node is overloaded from when it is asked for Overloaded of its cores, until that is less than Relieved. No relief fills a taker beyond Relieved.
	Overloaded, Relieved = 0.85, 0.75
	// MostDemand bounds the ratio by which refused requests are taken to raise a load.
	MostDemand = 4
	// Burst is how long a node must be overloaded, with the same cells, before ranges are moved off it. A shorter burst is over before a move would help.
	Burst = 6 * time.Second
	// CatchUp is how long after a failover there is no relief. The takers are busy with the requests that gateways held, and the store with their reads.
	CatchUp = 10 * time.Second
	// ReliefNodes bounds the givers of one step of balancing or relief, and the new nodes of one step of growth. Each gateway links to all of them at once.
	ReliefNodes = 32
)
