package observe

import (
	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/slowhost"
	"sluice.dev/sluice/internal/controller/timing"
)

// CopyingHosts names the hosts to and from which cells' files are being copied briskly, and those that read a dead node's log. It may repeat a name.
func (o *Fleet) CopyingHosts() (names []string) {
	for _, n := range o.Nodes {
		// No report shows a recovery's pace. One that fails for long goes to another host.
		// One that an earlier leader ordered, or that has run out of time, goes on as an abandoned order.
		if (n.recoveries > 0 || n.Said().Storage.Abandoned > 0 && !n.Holds() && !n.Gone()) && !o.Confined {
			names = append(names, n.Host)
		}
		prepares := n.Orders[action.Prepare].UnderWay
		if !prepares && n.Said().Storage.Restoring == 0 || o.Since(n.Usage.Asked) >= timing.Evidence || n.Usage.fetchRate() < slowhost.BriskCopy || o.Confined {
			continue
		}
		names = append(names, n.Host)
		if prepares {
			names = append(names, n.copiesFrom)
		}
	}
	return names
}

// fetchRate returns the bytes a second that the node has fetched from the store and from other nodes.
func (p Pair) fetchRate() float64 {
	before, after, span := p.span()
	was, is := &before.Storage, &after.Storage
	return float64(is.RestoredBytes+is.CopiedBytes-was.RestoredBytes-was.CopiedBytes) / span
}
