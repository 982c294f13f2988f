package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// This file has the rules of holds. Releases stay one line: a release is completed without the held groups, and they later go straight to the newest.

// Hold keeps a group's cells on whatever release they have. It is in force for as long as the record has it.
type Hold struct {
	Group string `json:"group"`
	// Since is zero for a hold that 0.6.0 gave.
	Since time.Time `json:"since,omitzero"`
	Until time.Time `json:"until"`
	By    string    `json:"by,omitempty"`
	// Person is whom By acts for.
	Person string `json:"person,omitempty"`
}

// Kept says that a release has cells which no rollout is moving. They are those of a held Group. Without
// one, they were held when a later release was completed, and are no longer.
type Kept struct {
	Group   string `json:"group,omitempty"`
	Release int    `json:"release"`
}

// HoldOn returns the hold on a group, or nil.
func (f Fleet) HoldOn(group string) *Hold {
	if i := slices.IndexFunc(f.Holds, func(h Hold) bool { return h.Group == group }); i >= 0 {
		return new(f.Holds[i])
	}
	return nil
}

// IsHeld reports whether there is one.
func (f Fleet) IsHeld(group string) bool {
	return slices.ContainsFunc(f.Holds, func(h Hold) bool { return h.Group == group })
}

func (f Fleet) checkGroup(group string) error {
	if _, known := f.Spec.Groups[group]; !known {
		return invalid("%s has no group named %.64q: name it under `groups` in the fleet file, and apply that", f.Name, group)
	}
	return nil
}

// Hold begins a hold, or moves its end.
func (f Fleet) Hold(h Hold, now time.Time) (Fleet, error) {
	switch err := f.checkGroup(h.Group); {
	case err != nil:
		return f, err
	case !h.Until.After(now):
		return f, invalid("--until is in the past: the cluster's clock reads %s", now.UTC().Format(time.RFC3339))
	case f.Spec.Rollout.HasStage(h.Group):
		return f, conflict("the group %s has a stage, so it cannot be held: take the stage out of the fleet file first", h.Group)
	case f.Progress.LastCompleted() == 0:
		return f, conflict("no release of %s has reached every cell, so there is none to hold a group on", f.Name)
	}
	h.Since = now
	if old := f.HoldOn(h.Group); old != nil && old.Until.Equal(h.Until) && !old.Since.IsZero() { // A repeat changes nothing.
		h.Since = old.Since
	}
	f = f.withoutHolds(func(other Hold) bool { return other.Group == h.Group })
	f.Holds = append(f.Holds, h)
	slices.SortFunc(f.Holds, func(a, b Hold) int { return strings.Compare(a.Group, b.Group) })
	return f, nil
}

// Unhold ends a hold. If the group is behind and nothing is rolling out, that makes a release.
func (f Fleet) Unhold(group string, now clock.Reading) (Fleet, error) {
	if err := f.checkGroup(group); err != nil || !f.IsHeld(group) {
		return f, err
	}
	f = f.withoutHolds(func(h Hold) bool { return h.Group == group })
	if f.Queued != nil {
		return f, nil
	}
	return f.caughtUp(now), nil
}

// withoutHolds returns a fleet whose Holds is its own.
func (f Fleet) withoutHolds(ends func(Hold) bool) Fleet {
	if f.Holds = slices.DeleteFunc(slices.Clone(f.Holds), ends); len(f.Holds) == 0 {
		f.Holds = nil
	}
	return f
}

// checkHolds refuses a spec under which a hold would end unasked.
func (f Fleet) checkHolds(spec Spec) error {
	for _, h := range f.Holds {
		if _, stays := spec.Groups[h.Group]; !stays || spec.Rollout.HasStage(h.Group) {
			return conflict("the group %s is held, so it can neither be removed nor get a stage: run `sluice group unhold %s %[1]s` first", h.Group, f.Name)
		}
	}
	return nil
}

// End returns when a hold runs out. The jumps of the cluster's clock do not count towards it.
func (h Hold) End(jumps *clock.Jumps) time.Time { return endAcrossJumps(h.Since, h.Until, jumps) }

// Keeps reports whether a release must stay in the history for the cells that it still has.
func (p Progress) Keeps(release int) bool {
	return slices.ContainsFunc(p.Kept, func(k Kept) bool { return k.Release == release })
}

// LeavesForLater reports whether the newest release leaves alone the cells that a hold, now ended, has left on a release. They catch up afterwards.
// A rollback would take them forward with no rehearsal, and a catch-up that has passed its canary would take them with no watch.
func (f Fleet) LeavesForLater(release int) bool {
	newest, rollout := f.Newest(), f.Progress.Rollout
	unrehearsed := newest.SkipsStops() && f.mayBeOlderCode(release, newest.RollbackTo)
	unwatched := newest.EndsHold && rollout.Release == newest.Number && rollout.Passed > 0
	return (unrehearsed || unwatched) && release < f.Progress.LastCompleted()
}

// mayBeOlderCode reports whether one release's program may have come before another's, or else its settings. A higher number does
// not rule that out, since a rollback or a catch-up gives old code a new one. Nor does the history, which forgets when code first came.
func (f Fleet) mayBeOlderCode(release, than int) bool {
	was, _ := f.Release(release)
	if other, _ := f.Release(than); release < than && !was.sameCode(other) {
		return true
	}
	first := func(number int, alike func(a, b Release) bool) int {
		of, known := f.Release(number)
		for _, r := range f.Releases {
			if known && alike(r, of) {
				number = min(number, cmp.Or(r.RollbackTo, r.Number))
			}
		}
		return number
	}
	sameProgram := func(a, b Release) bool { return a.Digest == b.Digest }
	return cmp.Or(first(release, sameProgram)-first(than, sameProgram), first(release, Release.sameCode)-first(than, Release.sameCode)) < 0
}

// CatchUpDue reports whether cells that are no longer held lack a release whose rollout is over.
func (f Fleet) CatchUpDue() bool {
	free := func(k Kept) bool { return k.Release < f.Newest().Number && !f.IsHeld(k.Group) }
	return f.RolloutEnded() && slices.ContainsFunc(f.Progress.Kept, free)
}

// caughtUp releases the newest program again for such cells. So they pass a rehearsal, a comparison and a canary, as for any release.
func (f Fleet) caughtUp(now clock.Reading) Fleet {
	if !f.CatchUpDue() || f.OwnReleaseWaits(now) != "" {
		return f
	}
	newest := f.Newest()
	f = f.add(Release{Digest: newest.Digest, Cause: "for cells that are no longer held", EndsHold: true}, now.At)
	if f.Migration.Running() && f.Migration.Release == newest.Number { // The job has been waiting for these cells.
		job := *f.Migration
		job.Release = f.Newest().Number
		f.Migration = &job
	}
	return f
}

// withoutCatchUps returns the release that a catch-up repeats, or any other release itself. The options and the authors of that one still count.
func (f Fleet) withoutCatchUps(r Release) Release {
	for r.EndsHold {
		earlier, known := f.Release(r.Number - 1)
		if !known {
			break
		}
		r = earlier
	}
	return r
}

// Misses names what the cells of an earlier release lack of the newest. It has no setting's value.
func (f Fleet) Misses(release int) (misses []string) {
	was, _ := f.Release(release)
	if was.Digest != f.Newest().Digest {
		misses = append(misses, "the program")
	}
	return append(misses, was.Config.differences(f.Newest().Config)...)
}

// HeldFloor returns the last completed release if that has left cells behind, and otherwise zero. A restore of the fleet waits for it.
func (f Fleet) HeldFloor() int {
	completed := f.Progress.LastCompleted()
	if slices.ContainsFunc(f.Progress.Kept, func(k Kept) bool { return k.Release < completed }) {
		return completed
	}
	return 0
}

// HoldBelow tells an operator how to end the wait for a group that is held before some release. It is empty if none is.
func (f Fleet) HoldBelow(release int) string {
	for _, k := range f.Progress.Kept {
		if k.Release < release && f.IsHeld(k.Group) {
			return fmt.Sprintf("the group %s is held on release %d, until `sluice group unhold %s %[1]s`", k.Group, k.Release, f.Name)
		}
	}
	return ""
}
