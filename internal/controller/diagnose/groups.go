package diagnose

import (
	"slices"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// A group that has a stage or a hold is kept apart: each of its cells gets a range of its own, and those
// ranges get a node of their own. So a rollout moves or leaves whole nodes, as it does without groups.

// splinterDepth is the least depth of a named cell's range. The ranges of 256 names then take one new cell in 256.
const splinterDepth = 16

// Grouping is what a node has of the groups that are kept apart.
type Grouping struct {
	// Named has their cells whose ranges the node holds.
	Named []observe.Named
	// Group is set if the node is that group's own: each of its ranges is a splinter with one of the group's names.
	Group string
	// OnHold says that the node has a cell of a held group, so that no rollout may empty it or give it another number.
	OnHold bool
	// OnlyHeld says that each of its ranges has such a cell, and that they are split as far as they can be.
	OnlyHeld bool
	// Apart says that the node is not among the fleet's size: it has only groups' cells, or had when its release was left behind.
	Apart bool
}

func isSplinter(r keyspace.Range) bool { return r.Depth() >= splinterDepth }

// HasOnlySplinters reports whether the node holds ranges, and all are as small as a named cell's. Its first is its largest.
func (n *Node) HasOnlySplinters() bool { return n.Holds() && isSplinter(n.Ranges[0]) }

// HasCellOf reports whether the node holds a cell of a group that is kept apart.
func (n *Node) HasCellOf(group string) bool {
	return slices.ContainsFunc(n.Named, func(c observe.Named) bool { return c.Group == group })
}

// RangesOf returns, in order, the node's ranges that have cells of a group that is kept apart.
func (n *Node) RangesOf(group string) (ranges []keyspace.Range) {
	for _, c := range n.Named {
		if c.Group == group {
			ranges = append(ranges, c.Range)
		}
	}
	slices.Sort(ranges)
	return slices.Compact(ranges)
}

// group sets each holder's Grouping, and counts those that are apart.
func (d *Fleet) group() {
	apart, held := map[string]bool{}, map[string]bool{}
	d.heldRanges = map[keyspace.Range]bool{}
	for name := range d.Record.Spec.Groups {
		apart[name], held[name] = d.Record.KeepsApart(name), d.Record.IsHeld(name)
	}
	for _, c := range d.Named {
		if held[c.Group] {
			d.heldRanges[c.Range] = true
		}
		if c.Holder != nil && apart[c.Group] {
			n := d.nodes[c.Holder.Name]
			n.Named, n.OnHold = append(n.Named, c), n.OnHold || held[c.Group]
		}
	}
	completed := d.Record.Progress.LastCompleted()
	for _, n := range d.Holders {
		small := n.HasOnlySplinters()
		if small {
			n.Group = ownGroup(n)
		}
		n.OnlyHeld = n.OnHold && (small || n.Gone()) && len(d.MayAdvance(n.Ranges)) == 0
		if n.Apart = n.Group != "" || n.OnlyHeld || small && n.Release < completed; n.Apart {
			d.Apart++
		}
	}
}

func ownGroup(n *Node) string {
	ranges := map[keyspace.Range]bool{}
	for _, c := range n.Named {
		if c.Group != n.Named[0].Group || ranges[c.Range] {
			return ""
		}
		ranges[c.Range] = true
	}
	if len(ranges) != len(n.Ranges) {
		return ""
	}
	return n.Named[0].Group
}

// Sized counts the holders that are among the fleet's size.
func (d *Fleet) Sized() int { return len(d.Holders) - d.Apart }

// IsExposed reports whether a node's cells count towards the newest release's canary and stages. A group's do not.
func (d *Fleet) IsExposed(n *Node) bool { return d.IsNew(n) && !n.Apart }

// StaysBehind reports whether the newest release is completed without a node.
func (d *Fleet) StaysBehind(n *Node) bool {
	// Safeguard: a release is completed only without held groups.
	return n.Release < d.Newest.Number && (n.OnlyHeld || d.Reached() || n.Apart && d.Record.LeavesForLater(n.Release))
}

// Inseparable reports whether a node has groups' cells among others, and no node of its release will start to take them away.
// Their ranges are split, so a rollout can take some of the node's ranges and leave the rest.
func (d *Fleet) Inseparable(n *Node) bool {
	return n.Group == "" && len(n.Named) > 0 && d.CannotRun(n.Release) && n.Crowding().IsOver()
}

// Due returns the part of the key space that the newest release is to have.
func (d *Fleet) Due() float64 { return 1 - d.Holders.Share(d.StaysBehind) }

// Arrived returns how much of that it serves, from 0 to 1.
func (d *Fleet) Arrived() float64 {
	if moved := d.Moved(); moved > 0 {
		return moved / d.Due()
	}
	return 0
}

// MayAdvance returns those of some ranges that no hold keeps on their release. The caller must not change the result.
// This is the one rule of holds: no handoff, recovery, acquisition or renumbering gives any other range a later number.
func (d *Fleet) MayAdvance(ranges []keyspace.Range) []keyspace.Range {
	// Safeguard: a held group stays on its release.
	isHeld := func(r keyspace.Range) bool { return d.heldRanges[r] }
	if len(d.heldRanges) == 0 || !slices.ContainsFunc(ranges, isHeld) {
		return ranges
	}
	return slices.DeleteFunc(slices.Clone(ranges), isHeld)
}

// BreaksHold reports whether a hold forbids some ranges to go from one release to another.
func (d *Fleet) BreaksHold(ranges []keyspace.Range, from, to int) bool {
	return to > from && len(d.MayAdvance(ranges)) < len(ranges)
}

// Crowding is what shares the ranges of a node's named cells.
type Crowding struct {
	// Crowded has, in order, the ranges that must be split. Uncounted says that more may have to be, once the node has counted its cells.
	Crowded   []keyspace.Range
	Uncounted bool
	// Strangers counts, for each group, the other cells that are known to be in those ranges.
	Strangers map[string]int
	// Absent counts, for each group, the names that are known to have no cell.
	Absent map[string]int
}

// IsOver reports whether each named cell is known to have its range to itself.
func (c Crowding) IsOver() bool { return len(c.Crowded) == 0 && !c.Uncounted }

// Crowding works that out from the node's census.
func (n *Node) Crowding() Crowding {
	c := Crowding{Strangers: map[string]int{}, Absent: map[string]int{}}
	names, loads := map[keyspace.Range]int{}, map[keyspace.Range]control.RangeLoad{}
	for _, named := range n.Named {
		names[named.Range]++
	}
	if n.HasCensus() {
		for _, l := range n.Census.Storage.Loads {
			if names[l.Range] > 0 {
				loads[l.Range] = l
			}
		}
	}
	for _, named := range n.Named {
		load, counted := loads[named.Range]
		strangers := max(load.Cells-names[named.Range], 0)
		onlyAnother := load.Cells == 1 && load.Only != 0 && load.Only != named.Hash
		if onlyAnother && names[named.Range] == 1 {
			strangers = 1
		}
		if onlyAnother || counted && load.Cells == 0 {
			c.Absent[named.Group]++
		}
		c.Strangers[named.Group] += strangers
		switch {
		case named.Range.Depth() == keyspace.MaxDepth:
		// Safeguard: a named cell's range is split until it has no other.
		case !isSplinter(named.Range), names[named.Range] > 1, strangers > 0:
			c.Crowded = append(c.Crowded, named.Range)
		case !counted:
			c.Uncounted = true
		}
	}
	slices.Sort(c.Crowded)
	c.Crowded = slices.Compact(c.Crowded)
	return c
}
