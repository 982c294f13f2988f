package timing

import "time"

// Starts of nodes.
const (
	// StartTurn is the longest that a node which is starting keeps other starts waiting, besides its own waits for a core.
	// One that takes longer is more likely stuck than busy.
	StartTurn = 5 * time.Second
	// A host admits StartsPerCore at once, since most starts mainly wait for the store. That falls to one for a StartTurn after a start has
	// waited for a core for half of its life, and at least for Starved. FewestStarts stands for the cores of a smaller host.
	StartsPerCore, FewestStarts = 4, 2
	Starved                     = 500 * ms
	// StartStretch is how many times its readyTimeout a node may take, however little processor time it gets.
	StartStretch = 10
)
