package fleet

import (
	"fmt"
	"slices"
)

// SideEffects is what a rollback does besides making a release. They are decided with its plan, so that a dry run can tell of them.
type SideEffects struct {
	DropsQueued bool `json:"dropsQueued,omitempty"`
	EndsPause   bool `json:"endsPause,omitempty"`
	// EndsHolds names the groups that go back with the other cells.
	EndsHolds []string `json:"endsHolds,omitempty"`
}

// sideEffectsOf takes a rollback that has yet to be added. One that does not skip its stops is a deploy to every guard, and so ends no pause or hold.
// Under TeamPolicy.SecondPerson none does.
func (f Fleet) sideEffectsOf(rollback Release, byAdmin bool) (effects SideEffects) {
	effects.DropsQueued = f.Queued != nil
	if !rollback.SkipsStops() {
		return effects
	}
	effects.EndsPause = f.Paused && len(f.PausedBy) == 0 && (byAdmin || !f.PausedByAdmin)
	rollback.Number = f.Newest().Number + 1
	for _, h := range f.Holds {
		if !f.Spec.Team.SecondPerson && f.takesBack(rollback, h.Group) {
			effects.EndsHolds = append(effects.EndsHolds, h.Group)
		}
	}
	return effects
}

// takesBack reports whether a rollback undoes a release that a held group is on, and would take none of its cells forward.
func (f Fleet) takesBack(rollback Release, group string) bool {
	first, _ := f.Undone(rollback)
	kept := slices.DeleteFunc(slices.Clone(f.Progress.Kept), func(k Kept) bool { return k.Group != group })
	undone := func(k Kept) bool {
		r, _ := f.Release(k.Release)
		return k.Release >= first && (!r.sameCode(rollback) || f.Verdict(r) != "")
	}
	goesForward := func(k Kept) bool { return f.mayBeOlderCode(k.Release, rollback.RollbackTo) }
	return slices.ContainsFunc(kept, undone) && !slices.ContainsFunc(kept, goesForward)
}

func (e SideEffects) sentences() (sentences []string) {
	if e.DropsQueued {
		sentences = append(sentences, "The queued deploy is dropped.")
	}
	if e.EndsPause {
		sentences = append(sentences, "The pause ends.")
	}
	for _, group := range e.EndsHolds {
		sentences = append(sentences, fmt.Sprintf("The hold on the group %s ends, and its cells go back too.", group))
	}
	return sentences
}
