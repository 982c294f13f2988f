package diagnose

import (
	"cmp"
	"fmt"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// feedPatience is a lag of the feed that no failover explains.
const feedPatience = 10 * time.Second

// Feed adds up what the nodes' cells have that the consumer has yet to take.
func (d *Fleet) Feed() (s fleet.FeedStatus) {
	for _, n := range d.Holders {
		own := n.Said().Feed
		if s.Cells += own.Cells; own.Lag > s.Lag {
			s.Lag, s.Failure = own.Lag, own.Failure
		}
	}
	if d.Record.FeedURL() == "" { // Entries are only waiting to be dropped, and a preview's words are not to be trusted.
		return fleet.FeedStatus{}
	}
	return s
}

// stalledFeed does not count against health.
func (d *Fleet) stalledFeed() []string {
	s := d.Feed()
	if s.Lag < feedPatience {
		return nil
	}
	return []string{fmt.Sprintf("the feed is %s behind, in %d of the cells: %s", s.Lag.Round(time.Second), s.Cells, cmp.Or(s.Failure, "the consumer is slow, or nodes are busy"))}
}
