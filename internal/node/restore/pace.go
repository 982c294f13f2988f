package restore

import (
	"context"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// On a busy node, all the work for restores stops for restoreRest after each restoreWork. The rounds are short, so that requests pile up in none.
const restoreWork, restoreRest = 10 * time.Millisecond, 10 * time.Millisecond

// Pace is shared by all of a node's orders for restores, since a rest is of no use unless they all take it.
type Pace struct {
	isBusy func() bool

	mu sync.Mutex
	// began is when the present round's work began, or will.
	began time.Time
}

// GiveWay is called before the work on each cell. It returns early if ctx ends.
func (p *Pace) GiveWay(ctx context.Context) {
	if rest := p.restAt(time.Now()); rest > 0 {
		_ = clock.Sleep(ctx, clock.System(), rest) // The caller checks the context.
	}
}

func (p *Pace) restAt(now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.began) >= restoreWork {
		p.began = now
		if p.isBusy() {
			p.began = now.Add(restoreRest)
		}
	}
	return max(p.began.Sub(now), 0)
}

// visitGently is VisitSteps at the pace of restores.
func (rs *Restorer) visitGently(ctx context.Context, span keyspace.Range, since cellops.Point, visit func(cellops.CellSteps)) error {
	rs.Pace.GiveWay(ctx)
	return rs.kernel.Engine.VisitSteps(ctx, span, since, func(c cellops.CellSteps) {
		visit(c)
		rs.Pace.GiveWay(ctx)
	})
}
