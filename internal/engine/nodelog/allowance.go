package nodelog

import (
	"time"

	"sluice.dev/sluice/internal/protocol/lane"
)

const (
	// laneBytes is the most that goes to lanes between two trims. A node that writes more fills PUTs of its own.
	laneBytes = 16 << 20
	// A node that has sent fairBytes trims early, but at most once in leastBetweenTrims. Nodes then hold half of that on average, which suits
	// a relay of 256 nodes. A trim costs two PUTs, as so many bytes do in a lane, and a node's own slots cost up to 50 a second.
	fairBytes, leastBetweenTrims = 2 << 20, 2 * time.Second
	// rateSpan is how far back a node's rate of writing is looked at, and up to as far again.
	rateSpan = 250 * time.Millisecond
)

// allowance is a node's claim on its relays' memory, which only a trim gives back. The writer's mu guards it.
type allowance struct {
	// carried is how many bytes have gone to lanes since the last trim, and refused says that a relay has had no room since.
	carried int
	refused bool
	// The node has written so many bytes in the rateSpan of a number, and in the one before.
	span           time.Duration
	latest, former int
}

func (a *allowance) spent() bool { return a.carried > laneBytes }

func (a *allowance) renew() { a.carried, a.refused = 0, false }

// wrote counts bytes wherever they go, and returns how many there have been lately.
func (a *allowance) wrote(bytes int, now time.Duration) int {
	if span := now / rateSpan; span == a.span+1 {
		a.span, a.former, a.latest = span, a.latest, 0
	} else if span != a.span {
		a.span, a.former, a.latest = span, 0, 0
	}
	a.latest += bytes
	return a.former + a.latest
}

// worthRenewing reports whether a burst that is over keeps the node out of its lanes: at
// its present rate, it would need less than half as much of them until its next trim.
func (a *allowance) worthRenewing(now, betweenTrims time.Duration) bool {
	needs := float64(a.wrote(0, now)) * float64(betweenTrims) / float64(rateSpan+now%rateSpan)
	return (a.spent() || a.refused) && a.carried > lane.MaxBatchBytes && needs < float64(a.carried)/2
}
