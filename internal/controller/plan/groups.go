package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// breaksHold reports whether an action would give a held range a later release. Every action of every plan is asked,
// so a part of the planner that forgets holds can only waste time.
func (v *view) breaksHold(a action.Action) bool {
	n := v.Node(a.Node)
	switch a.Kind {
	case action.Handoff, action.Recover:
		return slices.ContainsFunc(a.Moves, func(m control.Move) bool { return v.BreaksHold(m.Ranges, n.Release, m.To.Release) })
	case action.Acquire:
		return slices.ContainsFunc(a.Ranges, func(r keyspace.Range) bool {
			floor, unheld := v.Unheld[r]
			return unheld && v.BreaksHold([]keyspace.Range{r}, floor, n.Release)
		})
	case action.Renumber:
		return v.BreaksHold(n.Ranges, n.Release, a.Release)
	}
	return false
}

// kept returns Progress.Kept, for a fleet whose ranges are all known to be where they will stay.
func kept(f *diagnose.Fleet, completed int) (all []fleet.Kept) {
	// A renumbered node would seem left behind. Only a completion cannot wait, since it must say whom it leaves.
	unheard := func(n *node) bool { return f.NumberUnheard(n.Node) }
	if saved := f.Record.Progress; completed == saved.LastCompleted() && f.Holders.Any(unheard) {
		return saved.Kept
	}
	for _, n := range f.Holders {
		if n.Release < completed && len(f.MayAdvance(n.Ranges)) > 0 {
			all = append(all, fleet.Kept{Release: n.Release})
		}
		for _, c := range n.Named {
			if f.Record.IsHeld(c.Group) {
				all = append(all, fleet.Kept{Group: c.Group, Release: n.Release})
			}
		}
	}
	slices.SortFunc(all, func(a, b fleet.Kept) int { return cmp.Or(strings.Compare(a.Group, b.Group), a.Release-b.Release) })
	return slices.Compact(all)
}

func groupStatuses(f *diagnose.Fleet) (all []fleet.GroupStatus) {
	for _, name := range f.Record.Spec.Groups.Names() {
		all = append(all, groupStatus(f, name))
	}
	return all
}

func groupStatus(f *diagnose.Fleet, name string) fleet.GroupStatus {
	record := f.Record
	g := fleet.GroupStatus{Name: name, Cells: len(record.Spec.Groups[name]), Releases: []int{}, Staged: record.Spec.Rollout.HasStage(name), Hold: record.HoldOn(name)}
	for _, c := range f.Named {
		if c.Group == name && c.Holder != nil {
			g.Releases = append(g.Releases, c.Holder.Release)
		}
	}
	slices.Sort(g.Releases)
	g.Releases = slices.Compact(g.Releases)
	for _, n := range f.Holders.Filter(func(n *node) bool { return n.HasCellOf(name) }) {
		crowding := n.Crowding()
		g.Absent += crowding.Absent[name]
		switch {
		case n.Group == "" && !n.OnlyHeld:
			g.Reason = "its cells have yet to get a node of their own"
			continue
		case g.Hold != nil && f.CannotRun(n.Release):
			g.Reason = fmt.Sprintf("release %d no longer runs, and the hold keeps its cells from a later one", n.Release)
		case g.Hold != nil && record.Progress.Verdict(n.Release) != "":
			g.Reason = fmt.Sprintf("release %d was judged bad, and the hold keeps its cells there", n.Release)
		}
		g.Followers += crowding.Strangers[name]
	}
	if g.Hold != nil {
		g.Hold.Until, g.HoldAwaits = g.Hold.End(f.Jumps), holdAwaits(f, name)
	}
	switch behind := len(g.Releases) > 0 && g.Releases[0] < f.Newest.Number; {
	case behind && g.Hold != nil:
		g.Misses = record.Misses(g.Releases[0])
	case behind && record.CatchUpDue() && record.OwnReleaseWaits(f.Present()) != "":
		g.Reason = "its hold has ended, but " + record.OwnReleaseWaits(f.Present())
	}
	return g
}

// holdAwaits says why a hold that is in the record may not be relied on yet, or is empty. An order from before the hold may still move
// the group's cells, and other cells that share a range with them would be held too.
func holdAwaits(f *diagnose.Fleet, group string) string {
	for _, c := range f.Named {
		if c.Group != group {
			continue
		}
		if c.Holder == nil || f.Node(c.Holder.Name) == nil {
			return "a cell of the group has no node"
		}
		n := f.Node(c.Holder.Name)
		moving := !n.Current() || !n.Gone() && !n.AtRest() || n.Orders[action.Renumber].UnderWay
		switch {
		case n.Gone() && (n.Group == "" || n.Fenced() || n.BeingFenced()): // A recovery that has failed may yet take effect.
			return n.Name + " has cells of the group, and is lost"
		case moving, !n.HasCellOf(group), !slices.Contains(f.Record.Progress.Kept, fleet.Kept{Group: group, Release: n.Release}):
			return "cells of the fleet are on the move"
		case n.Group == "" && !n.Crowding().IsOver():
			return "the group's cells have yet to be parted from the others of " + n.Name
		}
	}
	return ""
}
