package outflow

import (
	"time"

	"sluice.dev/sluice/internal/node/celldb/feeddb"
)

// pace says how large the repeats of a line may be. Each POST counts when it ends, however long it took.
type pace struct {
	// room is the most that a POST may weigh.
	room int64
	// spent is the time of the POSTs that were taken since the line was empty, up to slowPost for each.
	spent time.Duration
}

// after returns the pace that follows a POST. POSTs get smaller while they fail. So a consumer that is away
// gets one entry now and then, and an entry that it refuses is soon sent alone.
func (p pace) after(weight int64, took time.Duration, taken bool) pace {
	if !taken {
		return pace{max(weight/4, feeddb.Weight(0)), p.spent}
	}
	return pace{min(2*p.room, postWeight), p.spent + min(took, slowPost)}
}

// leastShare is how many cells may share a POST, whatever has hung before. It doubles with each slowPost that is spent.
func (p pace) leastShare() int { return 1 << min(p.spent/slowPost, 30) }

// shareAfterHang returns the most cells that may share a POST again, after theirs has been slow to fail. To find one entry by smaller and smaller POSTs
// would cost each of them postTime at every step, so they go alone. But a consumer that was away should not get a POST for each cell once it is back.
func shareAfterHang(cells int, wasAway bool) int {
	if wasAway {
		return (cells + 1) / 2
	}
	return 1
}
