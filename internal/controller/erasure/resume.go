package erasure

import (
	"maps"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/purge"
)

// Most of a purge's time is its wait for late writes. So a leader saves how long each has waited, and the next goes on from there.
// It adds nothing for the time between the two, since their clocks cannot be compared.

// mostSaved keeps the record small. The other purges would begin again.
const mostSaved = 2000

// save orders the record to be replaced, if there is anything new to say.
func (p *planner) save() {
	waited, latest := purge.Waited{For: map[purge.ID]time.Duration{}}, time.Duration(0)
	for _, one := range p.erased {
		_, kept := p.keeperOf(one)
		// Safeguard: saving only the wait that follows a name's erasure and every flush.
		if !one.lingers && !kept && len(p.unflushed(one.erased)) == 0 && len(waited.For) < mostSaved {
			waited.For[one.ID], latest = min(p.now-one.quiet, timing.LateWrite), max(latest, one.erased)
		}
	}
	if p.Preview || len(waited.For) == 0 || maps.Equal(waited.For, p.saved) {
		return
	}
	p.order(Save, "", func(o *Order) {
		o.Waited = waited
		for _, n := range p.Nodes {
			if p.clean[n.Name] >= latest {
				o.Waited.Nodes = append(o.Waited.Nodes, n.Name)
			}
		}
	})
}

// resume takes up a purge where an earlier leader has left it, if that has saved it. Every node still flushes
// for it, but only one that the record does not name begins the wait again.
func (p *progress) resume(saved purge.Waited, nodes map[string]bool) {
	waited, found := saved.For[p.ID]
	if !found {
		return
	}
	p.erased, p.flushedEarlier = p.found+1, nodes
	p.quiet = p.erased - min(max(waited, 0), timing.LateWrite)
}
