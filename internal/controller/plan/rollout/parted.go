package rollout

import (
	"cmp"
	"slices"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Parted is the holders of what was one node's cells until a canary or a stage took some. They count as one node, and become
// one again: the others hand their cells to the first that is on the newest release, so each cell still moves once.
type Parted struct {
	Members diagnose.Nodes
	// Heir is on the newest release. While there is none, only first gets a successor.
	Heir, first *node
	// parting is the node from which the claimed step takes only some ranges.
	parting *node
	// Missing says that some member is not known for the moment. None gets a successor meanwhile.
	Missing bool
}

// partedOf finds the members by their ranges, and so finds whatever node a repair, a drain or another release has put in their place.
func partedOf(s *State) (p Parted) {
	f := s.f
	for _, t := range f.Record.Progress.Transfers() {
		if len(t.Ranges) > 0 && f.Running(t.To) != nil && f.Record.Progress.Claim.Purpose == fleet.ForRollout {
			p.parting = cmp.Or(f.Running(t.From), p.parting)
		}
	}
	for _, mark := range f.Record.Progress.Parted {
		if n := holderOf(f, mark); n == nil {
			p.Missing = true
		} else if !p.has(n) && !n.Apart {
			p.Members = append(p.Members, n)
		}
	}
	if p.Missing {
		return p
	}
	if len(p.Members) < 2 {
		return Parted{parting: p.parting}
	}
	slices.SortStableFunc(p.Members, func(a, b *node) int { return cmp.Or(cmp.Compare(b.Release, a.Release), place.ByShare(b, a)) })
	if f.IsNew(p.Members[0]) {
		p.Heir = p.Members[0]
	}
	// One that a rollback leaves where it stands is about to be the heir.
	if !p.Members.Any(s.Stays) {
		p.first = p.Members.Find(func(n *node) bool { return !f.IsNew(n) && s.Allowance.inTurn(n.Release) })
	}
	return p
}

// holderOf returns the holder of a range, or of its first part if it has been split, or nil.
func holderOf(f *diagnose.Fleet, r keyspace.Range) *node {
	for ; r.Valid(); r = r.Halves()[0] {
		if n := f.Holders.Find(func(n *node) bool { return n.HasRange(r) }); n != nil {
			return n
		}
	}
	return nil
}

func (p Parted) has(n *node) bool { return slices.Contains(p.Members, n) }

// comesBefore reports whether the parted node has cells that may move, and n is not part of it. Only one node is parted at a time,
// so those go before any step that could part n.
func (p Parted) comesBefore(n *node) bool { return p.first != nil && !p.has(n) }

// Leads reports whether n's successor is to be the heir. Other steps may be waiting for that.
func (p Parted) Leads(n *node) bool { return p.Heir == nil && n == p.first }

// Follows reports whether a node's cells are to go where another member's have gone, and so need no successor of their own.
func (p Parted) Follows(n *node) bool {
	if !p.has(n) {
		return n == p.parting
	}
	return p.Heir != nil || n != p.first
}

// Extra counts the holders that are not among the fleet's size.
func (p Parted) Extra() int { return max(len(p.Members)-1, 0) }

// marks returns Progress.Parted for when a transfer has left its source with some ranges. If that is no
// member, the members are forgotten, or two nodes would become one. They go on as nodes of their own, and a shrink evens that out.
func (p Parted) marks(from *node, t fleet.Transfer) []keyspace.Range {
	stays := slices.IndexFunc(from.Ranges, func(r keyspace.Range) bool { return !slices.Contains(t.Ranges, r) })
	marks := []keyspace.Range{t.Ranges[0], from.Ranges[stays]}
	for _, n := range p.Members {
		if n != from && p.has(from) {
			marks = append(marks, n.Ranges[0])
		}
	}
	return marks
}
