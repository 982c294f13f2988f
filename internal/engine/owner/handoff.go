package owner

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	catchUpPatience = 2 * time.Second
	// inheritPatience is for each of very many ranges. An heir that has not taken them in by then must wait for all their leases.
	inheritPatience = 100 * time.Microsecond
)

// giver hands held ranges to other nodes.
type giver struct {
	*life
	table        *table
	journal      *nodelog.Writer
	books        *books
	checkpointer *checkpointer
	granter      *granter
	feeder       *feeder
	settler      *settler
	sweeper      *sweeper
	readiness    readiness
	// times is that of the last handoff to an heir.
	times atomic.Pointer[control.HandoffTimes]
}

// offer lists the packs of ranges that are about to move, and streams their tails to the heir, if there is one.
func (g *giver) offer(ctx context.Context, o Offer) []lease.Pack {
	holdings := g.table.of(o.Ranges)
	// Safeguard: no head start in a flood.
	if g.flooded() { // No head start would last. The handoff stalls the writes, and then sends the tails.
		return g.spare(holdings)
	}
	g.checkpointer.checkpointAll(g.tooLong(holdings, o.Heir), noRest)
	if o.Heir.Name != "" && len(holdings) > 0 {
		g.feeder.begin(o.Heir, holdings)
		_ = g.feeder.trickle(ctx, o.Heir, holdings) // The handoff sends what is missing.
	}
	return g.spare(holdings)
}

// flooded reports whether tails grow so fast that they would be packed before an heir had been sent them at leisure.
func (g *giver) flooded() bool { return g.books.fallenBehind() || g.governor.Flooded() }

// spare lists packs that a taker is to copy, and keeps compaction from replacing them for a while.
func (g *giver) spare(holdings []*holding) []lease.Pack {
	changeRest(holdings, func(r *rest) { r.offer(g.clock.Now()) })
	return packsOf(holdings)
}

// tooLong returns the holdings if their tails are to be packed before they move: an heir keeps tails
// in memory, and without one, requests wait while they are packed.
func (g *giver) tooLong(holdings []*holding, heir lease.Node) []*holding {
	most := g.TailBytes / 2
	if heir.Name == "" {
		most = min(most, 4*g.ShortTail)
	}
	for _, s := range sizesOf(holdings) {
		if most -= s.bytes; most < 0 {
			return holdings
		}
	}
	return nil
}

// handover is a move, and whether the leader lets it end with a will, and lend tail objects.
type handover struct {
	control.Move
	willAllowed, loansAllowed bool
}

// handOff makes one move, unless stillWanted fails just before the ranges would close.
func (g *giver) handOff(ctx context.Context, move handover, stillWanted func() error) error {
	holdings := g.table.of(move.Ranges)
	if len(holdings) == 0 || move.To.Name == g.Node.Name {
		return nil
	}
	if err := g.checkGrants(holdings, move.To); err != nil {
		return err
	}
	if move.To.Name == "" {
		// Safeguard: saying that a node lets ranges go.
		if err := g.journal.LetGo(); err != nil {
			return err
		}
	}
	return g.unlessHeldUp(ctx, holdings, func(ctx context.Context) error { return g.tryHandOff(ctx, move, holdings, stillWanted) })
}

// tryHandOff has no effect if ctx ends before the ranges close. From then on it does not heed ctx.
func (g *giver) tryHandOff(ctx context.Context, move handover, holdings []*holding, stillWanted func() error) error {
	began := g.clock.Now()
	changeRest(holdings, func(r *rest) { r.handoffs++; r.interrupt() })
	defer changeRest(holdings, (*rest).endHandoff)
	behind := g.books.fallenBehind()
	if behind {
		changeRest(holdings, (*rest).stall)
	}
	offered := g.spare(holdings)
	// Safeguard: a handoff on demand waits for no copy.
	if move.OnDemand {
		offered = nil
	}
	if !g.readiness.use(move.To, offered, began) {
		if err := g.granter.notify(ctx, move.To, offered); err != nil {
			return err
		}
	}
	taken := takeTurns(ctx, holdings)
	defer taken.end()
	if holdings = taken.holdings; ctx.Err() != nil {
		return context.Cause(ctx)
	}
	toPack := g.tooLong(holdings, move.To)
	if move.To.Name != "" && (behind || g.flooded()) { // The heir can be reached sooner than the store.
		toPack = nil
	}
	if err := g.catchUp(ctx, move.Move, taken, toPack, offered); err != nil {
		return err
	}
	done, err := g.number.keep(ctx)
	if err != nil {
		return err
	}
	// Safeguard: a number that waits for handoffs.
	defer done()
	// This is the last moment to call it off: during the copy a newer leader may have spoken, or the number risen.
	// Safeguard: a handoff's last look at the number.
	switch err := errors.Join(context.Cause(ctx), stillWanted(), g.checkGrants(holdings, move.To)); {
	case err != nil, len(holdings) == 0:
		return err
	case move.To.Name == "":
		return g.apart(holdings, g.SwapGap, g.abandon)
	}
	return g.bequeath(nodelog.Mark{Heir: move.To, ForWill: move.willAllowed && g.mayWill(holdings)}, holdings, move.loansAllowed, began)
}

// checkGrants fails if a node may not have one of the ranges.
func (g *giver) checkGrants(holdings []*holding, to lease.Node) error {
	for _, h := range holdings {
		if _, err := g.number.under(h.lease().Value).Grant(to); err != nil {
			return err
		}
	}
	return nil
}

// catchUp leaves as little as it can for when the ranges are closed.
func (g *giver) catchUp(ctx context.Context, move control.Move, taken *turns, toPack []*holding, offered []lease.Pack) error {
	err := g.packAndStream(ctx, move, taken, toPack, offered)
	if err != nil && ctx.Err() == nil {
		// A commit may be too large for a message, or the tails for the heir's memory. Packs have no such limit.
		err = g.packAndStream(ctx, move, taken, taken.holdings, offered)
	}
	return err
}

// packAndStream packs the tails of some of the holdings, and sends the taker what it lacks of all.
func (g *giver) packAndStream(ctx context.Context, move control.Move, taken *turns, toPack []*holding, offered []lease.Pack) error {
	if err := taken.lend(ctx, toPack, func(h *holding) { g.books.checkpoint(h) }); err != nil {
		return err
	}
	holdings, to := taken.holdings, move.To
	if packs := packsOf(holdings); !move.OnDemand && !slices.Equal(packs, offered) {
		ctx, cancel := clock.WithTimeout(ctx, g.clock, catchUpPatience)
		defer cancel()
		_ = g.granter.notify(ctx, to, packs) // The taker fetches the rest once it serves.
	}
	if to.Name == "" {
		return nil
	}
	if g.feeder.begin(to, holdings); !g.feeder.behind(to, holdings) {
		return nil
	}
	return g.feeder.catchUp(ctx, to, holdings, nil)
}

// close ends the serving of h for good, and returns its lease with the age that it has reached. The caller has the turn.
func (g *giver) close(h *holding) lease.Record {
	next, _ := g.journal.Progress()
	h.mu.Lock()
	defer h.mu.Unlock()
	// Safeguard: the closed range.
	h.become(handingOver)
	last := h.record
	h.markFrom, last.Value.Age = next, g.clock.Now()-h.origin
	return last
}

// bequeath fills in a mark, gives ranges away with it, and returns once the heir serves them. The caller has the turns,
// and began the handoff at began.
func (g *giver) bequeath(mark nodelog.Mark, holdings []*holding, lends bool, began time.Duration) error {
	closing := g.clock.Now()
	heir, closed := mark.Heir, map[*holding]*lease.Record{}
	var tails []Tail
	for _, h := range holdings {
		last := g.close(h)
		closed[h], tails = &last, append(tails, tailOf(last.Value))
		mark.Ranges = append(mark.Ranges, nodelog.Age{Range: h.span, Epoch: h.epoch, Age: last.Value.Age})
	}
	slot := g.journal.Mark(mark)
	// The heir gets ready while the store works.
	patience := max(deliveryPatience, time.Duration(len(holdings))*inheritPatience)
	ctx, cancel := clock.WithTimeout(g.ctx, g.clock, patience)
	defer cancel()
	sent := startTask(func() error { return g.feeder.catchUp(ctx, heir, holdings, closed) })
	// Safeguard: an heir that waits for the mark.
	if err := g.journal.Saved(g.ctx, slot+1); err != nil {
		return err
	}
	saved := g.clock.Now()
	err := sent.wait(g.ctx)
	if err == nil {
		ctx, cancel := clock.WithTimeout(g.ctx, g.clock, patience)
		defer cancel()
		err = g.Dial(heir).Inherit(ctx, tails)
	}
	g.times.Store(&control.HandoffTimes{CatchUp: closing - began, Append: saved - closing, Inherit: g.clock.Now() - saved})
	g.table.bequeath(holdings, heir)
	settled := startTask(func() error {
		if err == nil && mark.ForWill {
			// Safeguard: a will or packs, never both.
			if willed, err := g.tryWill(heir, holdings, closed, lends); willed {
				return err
			}
		}
		return g.settler.asGiver(heir, holdings, closed, err == nil, g.forget)
	})
	if err != nil {
		return settled.wait(g.ctx) // An heir that has missed its tails starts from the leases.
	}
	return nil
}

// forget lets go of all that was kept for a lease that has moved.
func (g *giver) forget(h *holding) {
	g.table.settled(h)
	g.books.unload(h)
	if g.table.spent() {
		g.checkpointer.wake()
	}
}

// abandon leaves a range unheld. With no heir to wait for it, there is no mark: the range stays
// closed until the outcome of the swap is known. The caller has the turn.
func (g *giver) abandon(h *holding) error {
	last := g.close(h)
	h.mu.Lock()
	tail := h.tail
	h.mu.Unlock()
	// The pack is uploaded while its last commits are being saved, but no lease names it until they are.
	// Safeguard: the number as a handoff's floor.
	granted, err := g.granter.grant(g.ctx, last, g.number.under(last.Value), deltasOf(tail), g.granter.newCourier(lease.Node{}, ""), func() error {
		if len(tail) == 0 {
			return nil
		}
		return g.journal.Saved(g.ctx, tail[len(tail)-1].slot+1)
	})
	// After a conflict, the swap has landed and the range moved on, or a fencer has taken it with its tail.
	if err != nil && !errors.Is(err, record.ErrConflict) {
		g.stop(err)
		return err
	}
	g.table.release(h, granted.Value)
	g.books.unload(h)
	return nil
}
