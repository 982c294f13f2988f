package owner

import (
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	// readyFor is how long an heir's word that it is ready spares a handoff from asking. Ranges that close for an
	// heir which has died since are away until it is recovered, so this is as short as a step's evidence may be old.
	readyFor = 250 * time.Millisecond
	// expectPatience bounds the work of getting ready. A handoff does whatever is left.
	expectPatience = 2 * time.Second
)

// readiness is an heir's last word that it has some packs, and will take ranges.
type readiness struct {
	mu    sync.Mutex
	heir  lease.Node
	packs []lease.Pack
	asked time.Duration
}

func (r *readiness) note(heir lease.Node, packs []lease.Pack, asked time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heir, r.packs, r.asked = heir, packs, asked
}

// use reports whether an heir has just said that it is ready for some packs. That counts once, so a second attempt asks again.
func (r *readiness) use(heir lease.Node, packs []lease.Pack, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	ready := heir.Name != "" && r.heir == heir && now-r.asked <= readyFor && slices.Equal(r.packs, packs)
	r.heir, r.packs = lease.Node{}, nil
	return ready
}

// expect begins the part of handing every range to an heir that can be done ahead, while the ranges are served.
func (g *giver) expect(heir lease.Node) {
	holdings := g.table.all()
	if g.Confined || len(holdings) == 0 || heir.Name == g.Node.Name {
		return
	}
	go func() {
		ctx, cancel := clock.WithTimeout(g.ctx, g.clock, expectPatience)
		defer cancel()
		g.journal.ExpectMark(ctx)
	}()
	go func() {
		ctx, cancel := clock.WithTimeout(g.ctx, g.clock, expectPatience)
		defer cancel()
		asked, packs := g.clock.Now(), g.spare(holdings)
		if g.granter.notify(ctx, heir, packs) == nil {
			g.readiness.note(heir, packs, asked)
		}
	}()
}
