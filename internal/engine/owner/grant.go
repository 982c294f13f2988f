package owner

import (
	"bytes"
	"context"
	"fmt"

	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/lease"
)

// granter gives leases to other nodes or to this one, in a handoff and in a recovery alike.
type granter struct {
	*life
	library  *library
	receiver *receiver
}

// grant swaps current for next, with the holder's tail folded in and under the courier's
// node, once saved returns nil. With record.ErrConflict it returns the lease that it found.
func (g *granter) grant(ctx context.Context, current lease.Record, next lease.Lease, tail []patch.Delta, taker *courier, saved func() error) (lease.Record, error) {
	next, err := g.prepare(ctx, current, next, tail, taker)
	if err == nil {
		err = saved()
	}
	if err != nil {
		return current, err
	}
	return lease.Swap(ctx, g.Store, current, next)
}

// prepare is all of grant but the swap. It saves the tail as a pack, and returns the lease that is to follow current.
func (g *granter) prepare(ctx context.Context, current lease.Record, next lease.Lease, tail []patch.Delta, taker *courier) (lease.Lease, error) {
	next.Clocked = g.clocked(next)
	next, built, err := nodelog.Grant(current, next, tail, taker.to, g.Calendar.Now())
	if err != nil || len(tail) == 0 {
		return next, err
	}
	// A copy of a pack means nothing until a lease names it, so it can travel while the store works.
	taker.sendAhead(built)
	return next, g.library.upload(ctx, built.Pack, bytes.NewReader(built.Data))
}

// notify tells a taker of packs that it will need, and fails if it will take no range.
func (g *granter) notify(ctx context.Context, to lease.Node, packs []lease.Pack) error {
	if to.Name == "" || g.ctx.Err() != nil {
		return context.Cause(g.ctx)
	}
	expect := g.receiver.expect
	if to.Name != g.Node.Name {
		expect = g.Dial(to).Expect
	}
	if err := expect(ctx, Notice{g.Node, to.Name, to.Release, packs, g.library.copier.isPartial()}); err != nil {
		return fmt.Errorf("%s is not ready to take ranges: %w", to.Name, err)
	}
	return nil
}
