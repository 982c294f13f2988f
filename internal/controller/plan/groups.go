package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// kept returns Progress.Kept, for a fleet whose ranges are all known to be where they will stay.
func kept(f *diagnose.Fleet, completed int) (all []fleet.Kept) {
	// A renumbered node would seem left behind. Only a completion cannot wait, since it must say whom it leaves.
	unheard := func(n *node) bool { return f.NumberUnheard(n.Node) }
	if saved := f.Record.Progress; completed == saved.LastCompleted() && f.Holders.Any(unheard) {
		return saved.Kept
	}
	for _, n := range f.Holders {
		if !n.OnHold && n.Release < completed {
			all = append(all, fleet.Kept{Release: n.Release})
		}
		for _, c := range n.Named {
			if n.OnHold && f.Record.IsHeld(c.Group) {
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
		switch {
		case n.Group == "":
			g.Reason = "its cells have yet to get a node of their own"
			continue
		case g.Hold != nil && f.CannotRun(n.Release):
			g.Reason = fmt.Sprintf("release %d no longer runs, and the hold keeps its cells from a later one", n.Release)
		case g.Hold != nil && record.Progress.Verdict(n.Release) != "":
			g.Reason = fmt.Sprintf("release %d was judged bad, and the hold keeps its cells there", n.Release)
		}
		g.Followers += n.Crowding().Strangers[name]
	}
	switch behind := len(g.Releases) > 0 && g.Releases[0] < f.Newest.Number; {
	case behind && g.Hold != nil:
		g.Misses = record.Misses(g.Releases[0])
	case behind && record.CatchUpDue() && record.OwnReleaseWaits(f.Wall) != "":
		g.Reason = "its hold has ended, but " + record.OwnReleaseWaits(f.Wall)
	}
	return g
}
