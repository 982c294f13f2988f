package steps

import (
	"cmp"
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/controller/autoscale"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/controller/plan/rollout"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Goal is what a fleet's steps are to bring about.
type Goal struct {
	Rollout    *rollout.State
	Size       Size
	Separation Separation
	// Claimed counts the targets of the step under way that are still empty.
	Claimed int
	// Relief and Balance are the autoscaler's advice on load, which may be empty.
	Relief, Balance []autoscale.Move
}

// List returns the steps that the fleet needs, the most pressing first. It has none until every range is held.
func (m Maker) List(goal Goal) (steps []Step) {
	f, roll, size := m.Fleet, goal.Rollout, goal.Size
	if len(f.Holders) == 0 || len(f.Unheld) > 0 {
		return nil
	}
	steps = slices.Concat(m.evictions(), m.growth(goal), m.relief(goal))
	pressing := len(steps)
	gatherings := m.gatherings(goal)
	steps = slices.Concat(steps, m.joinings(roll), m.successions(roll))
	switch {
	// Safeguard: no shrinking step in a rollout.
	case len(steps) > 0, roll.Open() && !roll.Bakes():
	case f.Holders.Any(isLeavingGroups):
	case f.Sized()-roll.Parted.Extra() > size.Nodes:
		if victim := shrinkVictim(f, roll); victim != nil {
			steps = append(steps, m.dispersal(fleet.ForShrink, victim, fmt.Sprintf("to shrink to %d nodes: %s", size.Nodes, size.Why)))
		}
	case f.Arriving+goal.Claimed+f.Moving == 0 && !roll.Open():
		steps = m.rebalancing(goal.Balance)
	}
	return slices.Insert(steps, pressing, gatherings...)
}

// growth adds nodes, one a step unless the fleet is overloaded.
func (m Maker) growth(goal Goal) []Step {
	f, roll, size := m.Fleet, goal.Rollout, goal.Size
	missing := size.Nodes - f.Sized() + roll.Parted.Extra() - f.Arriving - goal.Claimed
	if missing <= 0 || f.Unknown > 0 && f.Moving == 0 {
		// A step under way hides that nodes are missing. A succession would take theirs meanwhile, at each step of a rollout.
		m.Pool.KeepForGrowth(roll.Parted.Extra())
		return nil
	}
	need, gives := m.newcomer(goal)
	if need.Prefer != "" { // Which host is next depends on the step before.
		missing = 1
	}
	offers := m.Pool.Fill(slices.Repeat([]place.Need{need}, missing))
	ready := slices.IndexFunc(offers, func(o place.Offer) bool { return o.Unready() == nil })
	if ready < 0 {
		return []Step{{Unready: offers[0].Unready()}}
	}
	donors := f.Holders.Filter(func(n *node) bool {
		return n.IsWell() && !f.Leaving(n) && !n.Apart && n != roll.Parted.Heir && gives(n)
	})
	if urgent := m.urgentGrowth(donors, 1/float64(size.Nodes), offers); urgent != nil && need.Prefer == "" {
		return urgent
	}
	// A node that is restoring has no copy to give yet. In a rollout the step waits for it anyway.
	if whole := donors.Filter(func(n *node) bool { return n.Said().Storage.Restoring == 0 }); len(whole) > 0 && !roll.Open() {
		donors = whole
	}
	if need.Prefer != "" {
		donors = donors.Filter(func(n *node) bool { return n.Host == offers[ready].Node.Host })
	}
	transfers := place.Skim(donors, m.Heat.Of, 1/float64(size.Nodes), offers[ready].Node)
	if len(transfers) == 0 {
		return []Step{{Unready: noSpareRange{}}}
	}
	return []Step{m.step(fleet.ForGrowth, offers[ready].Why, transfers...)}
}

// newcomer says what kind of node the fleet grows by, and which holders may give it cells. If it prefers a host, only those on its own may.
func (m Maker) newcomer(goal Goal) (need place.Need, gives func(*node) bool) {
	f, roll, size := m.Fleet, goal.Rollout, goal.Size
	need = place.Need{Release: commonestRelease(f), Why: fmt.Sprintf("to grow to %d nodes: %s", size.Nodes, size.Why)}
	same := func(n *node) bool { return n.Release == need.Release }
	// Each cell is to change its host once. One that growth moved to another might end where it began.
	if roll.Open() && f.Newest.ReplaceHosts {
		need.Prefer = slices.MaxFunc(f.Holders.Filter(same), place.ByShare).Host
		return need, same
	}
	// Overloaded nodes cannot wait for the copies and the gates that a change of release needs.
	if f.Holders.Filter(same).Any(canBeRelieved) && !f.Broken(need.Release) && !f.CannotStart(need.Release) {
		return need, same
	}
	// A rollout that is under way takes the new nodes as its own, so that no cell moves twice. But a new node has
	// cells from many others, so not if those must be rehearsed, or would be more than a step may move.
	if sample := f.Holders.Find(f.IsNew); sample != nil && roll.Rehearsal.Sampling == nil && roll.Allowance.Fits(1/float64(size.Nodes)) {
		rolls := func(n *node) bool { return roll.Rolls(n) && !n.OnHold && !m.Rehearser.NeedsCells(n, sample) }
		if f.Holders.Any(rolls) {
			need.Release = f.Newest.Number
			return need, rolls
		}
	}
	return need, same
}

func commonestRelease(f *diagnose.Fleet) int {
	shares, commonest := map[int]float64{}, f.Holders[0].Release
	for _, n := range f.Holders {
		shares[n.Release] += n.Share
		if shares[n.Release] > shares[commonest] {
			commonest = n.Release
		}
	}
	return commonest
}

// shrinkVictim picks the node to do without: on the most crowded host, the one with the fewest cells. It spares an overloaded
// node, which may have few cells because one of them needs it all. What a group has left behind goes first. In a bake it spares the newest release, and may find none.
func shrinkVictim(f *diagnose.Fleet, roll *rollout.State) *node {
	able := place.PreferUnburdened(f.Holders.Filter(func(n *node) bool {
		return !n.Apart && (!roll.Open() || !f.IsNew(n) && !slices.Contains(roll.Parted.Members, n) && len(place.Peers(f, n.Release, n).Filter(isSized)) > 0)
	}))
	if left := able.Find((*node).HasOnlySplinters); left != nil || len(able) == 0 {
		return left
	}
	return slices.MinFunc(able, func(a, b *node) int { return cmp.Or(cmp.Compare(b.On.Holders, a.On.Holders), place.ByShare(a, b)) })
}
