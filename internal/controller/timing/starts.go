package timing

import "time"

// A host's allowance.
const (
	// StartTurn is the longest that a node which is starting keeps other starts waiting, besides its own waits for a core.
	// Most need a tenth of that, and one that spins keeps its place for all of it.
	StartTurn = 2 * time.Second
	// Together is how far apart the leader may hear of nodes that were lost in one fault.
	Together = time.Second
	// A host admits StartsPerCore at once, since most starts mainly wait for the store. That falls to one for ShortFor after a start has
	// waited for a core for half of its life, and at least for Starved. FewestStarts stands for the cores of a smaller host.
	StartsPerCore, FewestStarts = 4, 2
	Starved, ShortFor           = 500 * ms, 5 * time.Second
	// StarvedSilence is how long a host that is short of cores keeps its starts without answering.
	StarvedSilence = Wedged
	// BusySilence is how long a successor for which no request waits may be silent, on a host that is Overloaded.
	BusySilence = 30 * time.Second
	// StartStretch is how many times its readyTimeout a node may take for each start that lacks a core on its host, however little processor time it gets.
	StartStretch = 10
	// A host's requests queue while it is Overloaded, and a tenth of them wait for Queued.
	Queued = 100 * ms
	// Warm copies go to a strained host at one of StrainedParts of their pace.
	StrainedParts = 8
)
