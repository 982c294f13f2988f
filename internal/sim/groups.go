package sim

import (
	"fmt"
	"slices"
	"sync"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// groupAudit checks the rules of groups against what lands in the store: who goes first, who stays, and which releases the record keeps.
type groupAudit struct {
	mu     sync.Mutex
	record fleet.Fleet
	// binding has the held groups whose hold the leader has seen with no step under way.
	binding map[string]bool
}

func hasCellOf(f fleet.Fleet, group string, r keyspace.Range) bool {
	return slices.ContainsFunc(f.Spec.Groups[group], func(cell fleet.Member) bool { return r.Contains(cell.Hash) })
}

// isGroupRange reports whether a range is too small to count, and has a cell of some group.
func isGroupRange(f fleet.Fleet, r keyspace.Range) bool {
	return r.Depth() >= 16 && slices.ContainsFunc(f.Spec.Groups.Names(), func(group string) bool { return hasCellOf(f, group, r) })
}

// auditGroups takes a revision of the fleet's record.
func (s *simulation) auditGroups(f fleet.Fleet) {
	a := &s.groups
	a.mu.Lock()
	before, binding := a.record, map[string]bool{}
	for _, h := range f.Holds {
		listed := func(k fleet.Kept) bool { return k.Group == h.Group }
		seen := before.IsHeld(h.Group) && !slices.ContainsFunc(before.Progress.Kept, listed) && slices.ContainsFunc(f.Progress.Kept, listed)
		binding[h.Group] = (a.binding[h.Group] || seen) && slices.Equal(f.Spec.Groups[h.Group], before.Spec.Groups[h.Group])
	}
	a.record, a.binding = f, binding
	a.mu.Unlock()
	if !f.Progress.Provisioned || f.Deleted {
		return
	}
	rollout, was := f.Progress.Rollout, before.Progress.Rollout
	for group, cells := range f.Spec.Groups {
		passed := slices.Contains(rollout.GroupsPassed, group) && (was.Release != rollout.Release || !slices.Contains(was.GroupsPassed, group))
		completed := f.Progress.LastCompleted() > before.Progress.LastCompleted() && !f.IsHeld(group)
		for _, cell := range cells {
			if !passed && !completed && f.Newest().Number == before.Newest().Number {
				break
			}
			l, err := s.findLease(keyspace.At(cell.Hash, f.Depth), cell.Hash)
			on := s.floored(s.effective(l.Value)).Floor
			if _, known := f.Release(on); err == nil && on != 0 && !known {
				s.oracle.violate("range %s is on release %d, which has left the history", l.Value.Range, on)
			}
			by, _ := f.Release(rollout.Release)
			spared := by.SkipsStops() && on < min(by.RollbackTo, before.Progress.LastCompleted()) && f.Progress.Keeps(on)
			if err == nil && (passed || completed) && on < rollout.Release && !spared {
				s.oracle.violate("release %d has gone past the group %s, and range %s is on release %d", rollout.Release, group, l.Value.Range, on)
			}
		}
	}
}

// againstGroups says why a range should not have changed its release.
func (s *simulation) againstGroups(before, after lease.Lease) error {
	a := &s.groups
	a.mu.Lock()
	f, binding := a.record, a.binding
	a.mu.Unlock()
	from, _ := f.Release(s.floored(before).Floor)
	to, _ := f.Release(after.Floor)
	if len(f.Spec.Groups) == 0 || to.Number <= from.Number || from.Number == 0 || s.plightOf(s.exposure.lastHolder(before.Range)) == stranded {
		return nil
	}
	for group, binds := range binding {
		if binds && hasCellOf(f, group, after.Range) && (from.Digest != to.Digest || !sameConfig(from.Config, to.Config)) {
			return fmt.Errorf("range %s of the held group %s went from release %d to %d", after.Range, group, from.Number, to.Number)
		}
	}
	if stage, pending := f.NextGroupStage(f.Progress.Rollout); pending && to.Number == f.Progress.Rollout.Release && to.Number == f.Newest().Number {
		hasTurn := func(group string) bool { return hasCellOf(f, group, after.Range) }
		if !isGroupRange(f, after.Range) || !hasTurn(stage.Group) && !slices.ContainsFunc(f.Progress.Rollout.GroupsPassed, hasTurn) {
			return fmt.Errorf("range %s went to release %d before that had passed the group %s", after.Range, to.Number, stage.Group)
		}
	}
	return nil
}
