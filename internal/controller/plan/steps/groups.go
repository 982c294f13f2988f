package steps

import (
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/controller/plan/rollout"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file gives a group that has a stage or a hold a node of its own. Its ranges are split first, and then
// gathered. That is done once, as soon as the group is known, and moves no cell to another release.

// Separation is what remains to be done to set groups apart.
type Separation struct {
	Splits []action.Action
	// Ask names the nodes that have yet to count their cells.
	Ask []string
	// Awaited says what a rollout waits for, if a group that it needs apart is not.
	Awaited wait.Reason
	// GoesFirst says that a hold is not in force before some of this is done. The rollout would leave no time for it, and so takes no step. A sound rollback does.
	GoesFirst bool
	// homes has one for each group and release, in order.
	homes []home
}

// home is the nodes of one release that have cells of one group.
type home struct {
	group   string
	release int
	holders diagnose.Nodes
}

// Separate finds that out. In a rollout it leaves alone the cells for which the rollout does not wait.
func Separate(f *diagnose.Fleet, roll *rollout.State) (s Separation) {
	for _, n := range f.Holders {
		named := slices.DeleteFunc(slices.Clone(n.Named), func(c observe.Named) bool {
			return roll.Open() && (f.IsNew(n) || !f.Record.IsHeld(c.Group) && !roll.AwaitsGroup(c.Group))
		})
		// Held cells that the rollout already has get no node yet. But their ranges are split, so that a rollback can take the other cells of those.
		mixed := n.OnHold && n.Group == ""
		if len(named) == 0 && !mixed || n.Gone() {
			continue
		}
		for _, c := range named {
			s.add(c.Group, n)
		}
		if len(named) > 0 && n.Group == "" && roll.Open() {
			s.Awaited = notApart{named[0].Group}
		}
		// A follower that is split off a group which is ahead or behind would still be on that group's release.
		if n.Group != "" && !f.IsNew(n) || !n.IsWell() {
			continue
		}
		crowding := n.Crowding()
		s.GoesFirst = s.GoesFirst || mixed && !crowding.IsOver() && !f.Newest.SkipsStops()
		if len(crowding.Crowded) > 0 {
			s.Splits = append(s.Splits, action.Action{Kind: action.Split, Node: n.Name, Ranges: crowding.Crowded})
		} else if crowding.Uncounted && n.Group == "" {
			s.Ask = append(s.Ask, n.Name)
		}
	}
	return s
}

func (s *Separation) add(group string, n *node) {
	i := slices.IndexFunc(s.homes, func(h home) bool { return h.group == group && h.release == n.Release })
	if i < 0 {
		i, s.homes = len(s.homes), append(s.homes, home{group: group, release: n.Release})
	}
	if h := &s.homes[i]; !slices.Contains(h.holders, n) {
		h.holders = append(h.holders, n)
	}
}

// gatherings waits for the last split, so that each node gives its cells in one step.
func (m Maker) gatherings(goal Goal) (steps []Step) {
	f, s := m.Fleet, goal.Separation
	claim := f.Record.Progress.Claim
	underWay := claim != nil && claim.Purpose == fleet.ForGroup && f.Moving+f.Arriving+f.Unknown+goal.Claimed > 0
	if underWay || len(s.Splits)+len(s.Ask) > 0 {
		if s.Awaited != nil {
			steps = append(steps, Step{Unready: s.Awaited})
		}
		return steps
	}
	for _, h := range s.homes {
		own := h.holders.Find(func(n *node) bool { return n.Group != "" })
		givers := h.holders.Filter(func(n *node) bool {
			return n != own && n.IsWell() && !f.Leaving(n) && (n.Group == "" || !goal.Rollout.Open())
		})
		if len(givers) > 0 && (own == nil || own.IsWell() && !f.Leaving(own)) {
			steps = append(steps, m.gathering(h, own, givers[:min(len(givers), timing.Peers)]))
		}
	}
	return steps
}

// gathering has a node started if the group has none of its own.
func (m Maker) gathering(h home, own *node, givers diagnose.Nodes) Step {
	why := "to set the group " + h.group + " apart"
	if own == nil {
		offer := m.Pool.FillOne(place.Need{Release: h.release, Why: why})
		if unready := offer.Unready(); unready != nil {
			return Step{Unready: unready}
		}
		own = offer.Node
	}
	transfers := make([]fleet.Transfer, len(givers))
	for i, n := range givers {
		transfers[i] = fleet.Transfer{From: n.Name, To: own.Name, Ranges: n.RangesOf(h.group)}
	}
	return m.step(fleet.ForGroup, why, transfers...)
}

// isLeavingGroups reports whether a node has little but the cells of groups, and is about to give those away. It is then the one to do without.
func isLeavingGroups(n *node) bool { return !n.Apart && n.HasOnlySplinters() && len(n.Named) > 0 }

func isSized(n *node) bool { return !n.Apart }

type notApart struct{ group string }

func (r notApart) String() string {
	return fmt.Sprintf("the cells of the group %s are being given a node of their own", r.group)
}
