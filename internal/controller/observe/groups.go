package observe

import (
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Named is where one cell of a group is, or would be if it existed.
type Named struct {
	Group string
	Hash  keyspace.Hash
	Range keyspace.Range
	// Holder is nil if the range has none, or that is not known.
	Holder *Node
}

// locateNamed brings Named up to date.
func (o *Fleet) locateNamed() {
	groups := o.Record.Spec.Groups
	o.Named = nil
	for _, group := range groups.Names() {
		for _, cell := range groups[group] {
			hash := cell.Hash
			for depth := o.Record.Depth; depth <= keyspace.MaxDepth; depth++ {
				if at := o.ledger.leaves[keyspace.At(hash, depth)]; at != nil {
					o.Named = append(o.Named, Named{group, hash, keyspace.At(hash, depth), at.holder})
					break
				}
			}
		}
	}
}

// narrateGroups is narrate for groups and the queue.
func narrateGroups(before, after fleet.Fleet) (events []fleet.Event) {
	newest, was, is := after.Newest(), before.Progress.Rollout, after.Progress.Rollout
	tell := func(happened bool, kind, format string, args ...any) {
		if happened {
			events = append(events, fleet.Event{Kind: kind, Release: newest.Number, Message: fmt.Sprintf(format, args...)})
		}
	}
	for _, h := range after.Holds {
		old := before.HoldOn(h.Group)
		tell(old == nil || !old.Until.Equal(h.Until), "held", "the group %s is held until %s", h.Group, h.Until.UTC().Format(time.RFC3339))
	}
	for _, h := range before.Holds {
		tell(!after.IsHeld(h.Group), "group", "the hold on the group %s has ended", h.Group)
	}
	for _, group := range is.GroupsPassed {
		tell(was.Release != is.Release || !slices.Contains(was.GroupsPassed, group), "stop-passed", "release %d has passed the group %s", is.Release, group)
	}
	if q := before.Queued; q != nil && (after.Queued == nil || after.Queued.Release.QueuedAs != q.Release.QueuedAs) {
		tell(newest.QueuedAs != q.Release.QueuedAs, "queue", "a queued deploy is dropped: %s", q.Release.Cause)
	}
	return events
}

func butHeld(f fleet.Fleet) string {
	if f.HoldBelow(f.Progress.Rollout.Release) == "" {
		return ""
	}
	return " but those of held groups"
}

// awaitsCount reports whether a node has a range of a group, and has not counted its cells since its ranges changed.
func (o *Fleet) awaitsCount(n *Node) bool {
	return !n.HasCensus() && slices.ContainsFunc(o.Named, func(c Named) bool { return c.Holder == n })
}

// HasCensus reports whether the node's Census is of the ranges that it has now.
func (n *Node) HasCensus() bool {
	return n.Census != nil && n.Census.Nonce > n.Changed && n.Involved == 0
}

// Present is Wall with its Jumps, which holds and freezes do not count.
func (m Moment) Present() clock.Reading { return clock.Reading{At: m.Wall, Jumps: m.Jumps} }
