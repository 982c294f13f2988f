package fleet

import (
	"slices"
	"time"
)

// Probation is the judging of a program whose last minute was cut short by another release of it. Comparing two such releases
// excuses whatever the program does wrong. So the latest of them that has reached every cell, the incumbent, is also
// compared with the release before the first. That goes on until an incumbent has served its minute with no verdict.
type Probation struct {
	// Release is the first. Against is the one before it, which behaved as Baseline says.
	Release  int       `json:"release"`
	Against  int       `json:"against"`
	Baseline *Baseline `json:"baseline,omitempty"`
	// Ended is when the incumbent reached every cell.
	Ended time.Time `json:"ended"`
	// Doubted, unless zero, is the first incumbent that has looked worse than Against. Cells may have failed ever since.
	Doubted int `json:"doubted,omitempty"`
	// Verdict holds against the releases from Blames to Judged, which was the incumbent and not the newest.
	// It outlasts the judging, which then has no Baseline.
	Verdict string `json:"verdict,omitempty"`
	Blames  int    `json:"blames,omitempty"`
	Judged  int    `json:"judged,omitempty"`
}

// Open reports whether the judging goes on. A nil Probation has none.
func (p *Probation) Open() bool { return p != nil && p.Baseline != nil }

// Probation returns the judging that goes on beside that of the newest release, or nil. Until the controller has
// turned to that release, it follows from the rollout before.
func (f Fleet) Probation() *Probation {
	progress, newest := &f.Progress, f.Newest()
	last := progress.Rollout
	var p Probation
	switch {
	case last.Release == newest.Number && progress.Probation != nil:
		p = *progress.Probation
	case last.Release == newest.Number, newest.Continues == 0, newest.Continues > last.Release:
		return nil
	case progress.Probation.Open():
		p = *progress.Probation
		p.Verdict, p.Blames, p.Judged = "", 0, 0 // The releases keep it.
	case last.Ended.IsZero(), last.Verdict != "", progress.Baseline == nil:
		return nil
	default:
		p = Probation{Release: last.Release, Against: progress.CompletedBefore(last.Release), Baseline: progress.Baseline}
	}
	if !last.Ended.IsZero() {
		p.Ended = last.Ended
	}
	return &p
}

// MayMend reports whether the newest release gets its chance after a verdict on an earlier one with its program. It does if
// it has other settings, unless the deploy asked for a rollback on failure.
func (f Fleet) MayMend(release int) bool {
	bad, _ := f.Release(release)
	newest := f.Newest()
	return !newest.RollbackOnFailure && !newest.Config.same(bad.Config)
}

// FirstAlike returns the earliest release in one trial of a program that shares any fault of a later one's, since that only repeats
// it or rolls back to it. It looks no further back than a release with other settings that a rollback could return to.
func (f Fleet) FirstAlike(release int) int {
	first, _ := f.Release(release)
	origin := first.Origin()
	for _, r := range slices.Backward(f.Releases) {
		switch {
		case r.Number < origin, r.Number >= first.Number, 0 < first.RollbackTo && first.RollbackTo < r.Number:
		case r.Number == first.RollbackTo, r.Config.same(first.Config):
			first = r
		case f.proven(r):
			return first.Number
		}
	}
	return first.Number
}
