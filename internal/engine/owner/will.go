package owner

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/lease"
)

// This file has the giver's side of a will. The heir's is in carry.go.

// mayWill reports whether a handoff of some holdings is to end with a will. It does so once at most. The caller has the turns.
func (g *giver) mayWill(holdings []*holding) bool {
	if len(holdings) > lease.MostWilled {
		return false
	}
	lagsTooFar := func(h *holding) bool { return h.lease().Value.Wills >= lease.MostWills }
	// Longer tails would be packed at the heir's first checkpoint anyway.
	return !g.Confined && tailBytesOf(holdings) <= 2*g.KeptBytes && !slices.ContainsFunc(holdings, lagsTooFar) && g.table.beginWill(holdings)
}

// beginWill reports whether the holdings are all that the node has, and it has begun no will before.
func (t *table) beginWill(holdings []*holding) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.willBegun || len(holdings) != len(t.held) {
		return false
	}
	t.willBegun = true
	return true
}

// mayCarry is false once the node has begun a will. Its record then says that those leases have moved on,
// so its fencer would take one that came back with the same revision for an older copy.
func (t *table) mayCarry() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return !t.willBegun
}

// lendPatience is how long a giver waits for a trim to end. It then lends nothing, and its heir saves the whole tails.
const lendPatience = time.Second

// tryWill reports false if the heir of closed holdings has not carried their tails. No will is then made.
func (g *giver) tryWill(heir lease.Node, holdings []*holding, closed map[*holding]*lease.Record, lends bool) (bool, error) {
	_ = clock.Sleep(g.ctx, g.clock, settleLull) // The call sees the end too.
	estate, trimAgain := g.estateOf(holdings, lends)
	// Safeguard: no trim between a loan and its will.
	defer trimAgain()
	// Safeguard: a will that follows the heir's carrying.
	if !g.carriedBy(heir, holdings, estate) {
		return false, nil
	}
	return true, g.makeWill(heir, holdings, closed, estate.Loans)
}

// estateOf keeps the log from being trimmed until trimAgain is called, so that the record goes on naming what is lent.
func (g *giver) estateOf(holdings []*holding, lends bool) (estate Estate, trimAgain func()) {
	leases := make([]lease.Lease, len(holdings))
	for i, h := range holdings {
		leases[i] = h.lease().Value
	}
	ctx, cancel := clock.WithTimeout(g.ctx, g.clock, lendPatience)
	defer cancel()
	var trimmed uint64
	if trimAgain = func() {}; lends && g.checkpointer.trimming.Acquire(ctx, 1) == nil {
		trimAgain = func() { g.checkpointer.trimming.Release(1) }
		estate.Loans, trimmed = g.journal.Lend(leases)
		estate.ExactIn = g.checkpointer.sweepIn()
	}
	for i, h := range holdings {
		h.mu.Lock()
		lent := len(below(h.tail, trimmed))
		h.mu.Unlock()
		estate.Burdens = append(estate.Burdens, Burden{tailOf(leases[i]), lent, g.sweeper.dueIn(h)})
	}
	return estate, trimAgain
}

// carriedBy reports whether the heir of closed holdings has said in time that its own log has their tails.
func (g *giver) carriedBy(heir lease.Node, holdings []*holding, estate Estate) bool {
	patience := settlePatience + patienceTrips*g.Store.Bucket.Gauge().Slowest() + time.Duration(tailBytesOf(holdings))*bucket.SlowestByte
	ctx, cancel := clock.WithTimeout(g.ctx, g.clock, patience)
	defer cancel()
	err := g.Dial(heir).Carry(ctx, estate)
	if err != nil && g.ctx.Err() == nil {
		g.Log.Info("packing the tails, since their heir has not saved them", "heir", heir.Name, "error", err)
	}
	return err == nil
}

// makeWill settles closed holdings whose heir has carried their tails. Their leases' ETags stay valid, so from
// here on only their ended tenures keep this node from swapping them.
func (g *giver) makeWill(heir lease.Node, holdings []*holding, closed map[*holding]*lease.Record, loans []nodelog.Loan) error {
	will := &lease.Will{Heir: heir, Ranges: lease.Tenures{}}
	for _, h := range holdings {
		will.Ranges[h.span] = lease.Tenure{Epoch: h.epoch, Age: closed[h].Value.Age}
	}
	var leases []lease.Record
	for _, h := range holdings {
		resolved, err := will.Apply(*closed[h])
		if err != nil {
			g.stop(err)
			return err
		}
		leases = append(leases, resolved)
	}
	if err := g.journal.MakeWill(will, loans); err != nil {
		return err
	}
	// The heir is told first: this node may exit once it has forgotten them. An heir that is not told reads the will.
	err := g.granter.newCourier(heir, "").deliver(leases...)
	for _, h := range holdings {
		g.forget(h)
	}
	return err
}
