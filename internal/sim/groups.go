package sim

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// groupAudit checks the rules of groups against what lands in the store: who goes first, who stays, and which releases the record keeps.
// It reads the record's fields, and calls none of the methods by which the controller decides these things.
type groupAudit struct {
	mu     sync.Mutex
	record fleet.Fleet
	// begun counts the holds that each group has had.
	begun map[string]int
	// promised has the cells of each hold that an operator has been told is in force, until the record loses that hold.
	promised map[string][]fleet.Member
	// firstWith has the first release of each program.
	firstWith map[string]int
}

func hasCell(cells []fleet.Member, r keyspace.Range) bool {
	return slices.ContainsFunc(cells, func(cell fleet.Member) bool { return r.Contains(cell.Hash) })
}

// isGroupRange reports whether a range is too small to count, and has a cell of some group.
func isGroupRange(f fleet.Fleet, r keyspace.Range) bool {
	return r.Depth() >= 16 && hasCell(slices.Concat(slices.Collect(maps.Values(f.Spec.Groups))...), r)
}

func hasHold(f fleet.Fleet, group string) bool {
	return slices.ContainsFunc(f.Holds, func(h fleet.Hold) bool { return h.Group == group })
}

// note takes a revision of the fleet's record, and returns the one before.
func (a *groupAudit) note(f fleet.Fleet) (before fleet.Fleet) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.begun == nil {
		a.begun, a.promised, a.firstWith = map[string]int{}, map[string][]fleet.Member{}, map[string]int{}
	}
	for _, h := range f.Holds {
		if !hasHold(a.record, h.Group) {
			a.begun[h.Group]++
		}
	}
	maps.DeleteFunc(a.promised, func(group string, _ []fleet.Member) bool { return !hasHold(f, group) })
	for _, r := range f.Releases {
		if a.firstWith[r.Digest] == 0 {
			a.firstWith[r.Digest] = r.Number
		}
	}
	before, a.record = a.record, f
	return before
}

// believe takes a status at its word, as `sluice group hold` does: a hold that awaits nothing is in force.
func (a *groupAudit) believe(ask func() fleet.Status) {
	a.mu.Lock()
	begun := maps.Clone(a.begun)
	a.mu.Unlock()
	status := ask()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, g := range status.Groups {
		if g.Hold != nil && g.HoldAwaits == "" && hasHold(a.record, g.Name) && a.begun[g.Name] == begun[g.Name] {
			a.promised[g.Name] = a.record.Spec.Groups[g.Name]
		}
	}
}

// auditGroups takes a revision of the fleet's record.
func (s *simulation) auditGroups(f fleet.Fleet) {
	before := s.groups.note(f)
	if !f.Progress.Provisioned || f.Deleted {
		return
	}
	rollout, was := f.Progress.Rollout, before.Progress.Rollout
	for group, cells := range f.Spec.Groups {
		passed := slices.Contains(rollout.GroupsPassed, group) && (was.Release != rollout.Release || !slices.Contains(was.GroupsPassed, group))
		completed := f.Progress.LastCompleted() > before.Progress.LastCompleted() && !hasHold(f, group)
		for _, cell := range cells {
			if !passed && !completed && f.Newest().Number == before.Newest().Number {
				break
			}
			l, err := s.findLease(keyspace.At(cell.Hash, f.Depth), cell.Hash)
			on := s.floored(s.effective(l.Value)).Floor
			if _, known := f.Release(on); err == nil && on != 0 && !known {
				s.oracle.violate("range %s is on release %d, which has left the history", l.Value.Range, on)
			}
			// A rollback or a catch-up may leave what a hold had left, if the record notes that a later release is owed.
			by, _ := f.Release(rollout.Release)
			owed := !passed && (by.RollbackTo != 0 && !by.Watched || by.EndsHold) && on < before.Progress.LastCompleted() && slices.Contains(f.Progress.Kept, fleet.Kept{Release: on})
			if err == nil && (passed || completed) && on < rollout.Release && !owed {
				s.oracle.violate("release %d has gone past the group %s, and range %s is on release %d", rollout.Release, group, l.Value.Range, on)
			}
		}
	}
}

// againstHolds says why a range should not have gone to a later number, whatever the cause and whatever that number runs.
func (a *groupAudit) againstHolds(r keyspace.Range, from, to int) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for group, cells := range a.promised {
		if to > from && hasCell(cells, r) {
			return fmt.Errorf("range %s of the held group %s went from release %d to %d", r, group, from, to)
		}
	}
	was, _ := a.record.Release(from)
	is, _ := a.record.Release(to)
	leftBehind := from != 0 && from < a.record.Progress.LastCompleted() && isGroupRange(a.record, r)
	if leftBehind && is.RollbackTo != 0 && !is.Watched && a.firstWith[is.Digest] > a.firstWith[was.Digest] {
		return fmt.Errorf("range %s, which a hold had left on release %d, got a newer program by the rollback %d", r, from, to)
	}
	return nil
}

// againstGroups says why a range should not have changed its release.
func (s *simulation) againstGroups(before, after lease.Lease) error {
	from := s.floored(before).Floor
	if err := s.groups.againstHolds(after.Range, from, after.Floor); err != nil {
		return err
	}
	s.groups.mu.Lock()
	f := s.groups.record
	s.groups.mu.Unlock()
	// A stage, unlike a hold, does not keep cells on a release that cannot serve them.
	if after.Floor <= from || from == 0 || after.Floor != f.Newest().Number || s.plightOf(s.exposure.lastHolder(before.Range)) == stranded {
		return nil
	}
	awaited := awaitedGroup(f)
	hasTurn := func(group string) bool { return hasCell(f.Spec.Groups[group], after.Range) }
	if awaited != "" && (!isGroupRange(f, after.Range) || !hasTurn(awaited) && !slices.ContainsFunc(f.Progress.Rollout.GroupsPassed, hasTurn)) {
		return fmt.Errorf("range %s went to release %d before that had passed the group %s", after.Range, after.Floor, awaited)
	}
	return nil
}

// awaitedGroup names the first group whose stage the manual says that the newest release has yet to pass, if there is one.
func awaitedGroup(f fleet.Fleet) string {
	r, rollout, completed := f.Newest(), f.Progress.Rollout, f.Progress.LastCompleted()
	hasNoStages := r.Urgent || r.EndsHold || r.RollbackTo != 0 && !r.Watched || completed == 0
	if hasNoStages || rollout.Release != r.Number || rollout.Passed > 0 || completed == r.Number {
		return ""
	}
	for _, stage := range f.Spec.Rollout.Stages {
		if !slices.Contains(rollout.GroupsPassed, stage.Group) {
			return stage.Group
		}
	}
	return ""
}
