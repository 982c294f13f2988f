package sim

import (
	"context"
	"math/rand/v2"
	"time"

	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/engine/owner"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/remote"
)

// marks is the audit's account of the marks that givers have told their heirs of. The simulation's mu guards it.
type marks struct {
	// ended has each range's lease as it was at its last mark, and granted what that has made of it.
	ended, granted map[keyspace.Range]lease.Lease
	// struck, if set, is called as an heir is about to be told. It runs as an event of the world.
	struck func(giver, heir *node)
}

// giverSide is a peer as a node sees it. A range has moved once its heir may be told so, however long its lease lags.
type giverSide struct {
	remote.Node
	sim   *simulation
	giver *node
}

// Inherit implements owner.Peer.
func (g giverSide) Inherit(ctx context.Context, tails []owner.Tail) error {
	s := g.sim
	if heir := s.node(g.To.Name); heir != nil {
		for _, tail := range tails {
			s.auditMark(g.giver, tail)
		}
		if s.marks.struck != nil {
			s.After(0, "the mark of "+g.giver.Name, func() { s.marks.struck(g.giver, heir) })
		}
	}
	return g.Node.Inherit(ctx, tails)
}

func (s *simulation) auditMark(giver *node, tail owner.Tail) {
	ctx := context.Background()
	stored, err := lease.Read(ctx, s.truth(), tail.Range)
	if err != nil || stored.Value.Epoch > tail.Epoch {
		return // A fencer has been quicker.
	}
	remains, err := nodelog.Inspect(ctx, s.truth(), giver.Name)
	if err != nil {
		return // Some scenarios damage logs.
	}
	heir, marked := remains.Heir(stored.Value)
	granted, err := stored.Value.Grant(heir)
	if !marked || err != nil {
		s.oracle.violate("promise 2: %s gives range %s away, and the store has no mark for that (%v)", giver.Name, tail.Range, err)
		return
	}
	s.auditLease(stored.Value, granted)
	s.set(func() { s.marks.ended[tail.Range], s.marks.granted[tail.Range] = stored.Value, granted })
}

// effective returns a lease as it will be, if it lags a mark.
func (s *simulation) effective(l lease.Lease) lease.Lease {
	s.mu.Lock()
	defer s.mu.Unlock()
	if granted := s.marks.granted[l.Range]; granted.Epoch == l.Epoch+1 {
		return granted
	}
	return l
}

// strikeAtMark often holds up the giver's swaps, and hurts either side while the lease lags.
func (s *simulation) strikeAtMark(random *rand.Rand, giver, heir *node, kill func(*node)) {
	if random.IntN(2) == 0 {
		s.Cut(giver.Host, s.store.Host, spread(random, 6*time.Second))
	}
	for _, n := range []*node{giver, heir} {
		switch after, lasts := spread(random, 2*time.Second), spread(random, longestFault); random.IntN(8) {
		case 0, 1:
			s.After(after, "kill "+n.Name, func() { kill(n) })
		case 2:
			s.After(after, "pause "+n.Name, func() { n.Pause(lasts) })
		}
	}
}
