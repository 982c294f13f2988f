package controller

import (
	"time"

	"sluice.dev/sluice/internal/controller/observe"
)

const (
	// atlasLife is how long one encoding of a fleet's routes is handed out, and the least time between two for one node.
	atlasLife = time.Second
	// atlasBytesPerSecond bounds what all of a fleet's nodes are sent together. In a very large fleet each so waits longer, and reads leases meanwhile.
	atlasBytesPerSecond = 16 << 20
)

// atlas is a fleet's routes, as they were encoded at some time.
type atlas struct {
	bytes []byte
	made  time.Duration
}

// atlasSent is when a node was last sent the atlas, and how many leases it had read by then.
type atlasSent struct {
	at         time.Duration
	leaseReads uint64
}

// due reports whether a node that has now read so many leases is to be sent the atlas, which has some bytes for all nodes together.
func (s atlasSent) due(now time.Duration, leaseReads uint64, bytes int) bool {
	rest := max(atlasLife, time.Duration(bytes)*(time.Second/atlasBytesPerSecond))
	return leaseReads > s.leaseReads && (s.leaseReads == 0 || now-s.at >= rest)
}

// atlasFor returns the fleet's routes for a node's next question, if the node has lacked one. A fleet that sends no mail costs nothing.
func (r *runner) atlasFor(n *observe.Node, l *link) []byte {
	now, reads := r.known.Now, n.Said().LeaseReads
	if r.policy.Confined || !n.Serving() || !l.atlas.due(now, reads, len(r.atlas.bytes)*r.known.Record.Progress.Size) {
		return nil
	}
	if r.atlas.bytes == nil || now-r.atlas.made >= atlasLife {
		r.atlas = atlas{r.term.routes.Atlas(r.id), now}
	}
	l.atlas = atlasSent{now, reads}
	return r.atlas.bytes
}
