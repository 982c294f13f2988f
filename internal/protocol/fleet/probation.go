package fleet

import (
	"slices"
	"time"
)

// Probation is the judging of a program whose last minute was cut short by another release. Comparing two releases of a program
// excuses whatever that does wrong. So the latest of them that has reached every cell, the incumbent, is also compared with the release
// before the first. That goes on until an incumbent has served its minute with no verdict, or another program has every cell.
type Probation struct {
	// Digest is the program's.
	Digest string `json:"digest"`
	// Release is the first. Against is the one before it, which behaved as Baseline says.
	Release  int       `json:"release"`
	Against  int       `json:"against"`
	Baseline *Baseline `json:"baseline,omitempty"`
	// Follows, unless zero, is a release of another program that had looked bad when this one replaced it. Against is the one before both.
	Follows int `json:"follows,omitempty"`
	// Ended is when the incumbent reached every cell.
	Ended time.Time `json:"ended"`
	// Doubted, unless zero, is the first incumbent that has looked worse than Against. Cells may have failed ever since.
	Doubted int `json:"doubted,omitempty"`
	// Verdict holds against one program's releases from Blames to Judged, which was the incumbent and not the newest.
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
	previous, _ := f.Release(last.Release)
	var p Probation
	switch {
	case last.Release == newest.Number && progress.Probation != nil:
		p = *progress.Probation
	case last.Release == newest.Number:
		return nil
	case progress.Probation.Open():
		p = *progress.Probation
		p.Verdict, p.Blames, p.Judged = "", 0, 0 // The releases keep it.
	case last.Ended.IsZero(), last.Verdict != "", progress.Baseline == nil, previous.servedBefore():
		return nil
	default:
		p = Probation{Digest: previous.Digest, Release: last.Release, Against: progress.CompletedBefore(last.Release), Baseline: progress.Baseline}
	}
	if 0 < newest.RollbackTo && newest.RollbackTo < p.Release {
		return nil
	}
	if !last.Ended.IsZero() {
		p.Ended = last.Ended
	}
	return &p
}

// servedBefore reports whether the release is a rollback to a program that was no longer on trial.
func (r Release) servedBefore() bool { return r.RollbackTo != 0 && r.Continues == 0 }

// mostSuspended bounds Progress.Suspended, because every step of a rollout rewrites the record.
const mostSuspended = 3

// WithIncumbent returns progress once the newest release has reached every cell. That suspends another program's probation, and takes up
// that of its own if a rollback has brought the program back. A new program may share the fault of one that looked bad, so it gets that one's baseline.
func (f Fleet) WithIncumbent(p Progress) Progress {
	r := f.Newest()
	if p.Probation.Open() && p.Probation.Digest != r.Digest {
		replaced := *p.Probation
		if replaced.Verdict == "" {
			p.Probation, p.Suspended = nil, append(slices.Clone(p.Suspended[max(len(p.Suspended)+1-mostSuspended, 0):]), replaced)
		} else {
			p.Probation = new(replaced)
			p.Probation.Baseline = nil
		}
		served := func(e Release) bool { return e.Number < r.Number && e.Digest == r.Digest && p.Reached(e.Number) }
		if replaced.Doubted != 0 && r.RollbackTo == 0 && p.Rollout.Pardons == 0 && !slices.ContainsFunc(f.Releases, served) {
			replaced.Digest, replaced.Release, replaced.Follows, replaced.Doubted = r.Digest, r.Origin(), replaced.Doubted, 0
			p.Probation = &replaced
		}
	}
	for i, suspended := range slices.Backward(p.Suspended) {
		if !p.Probation.Open() && suspended.Digest == r.Digest && r.Origin() <= suspended.Release {
			p.Probation, p.Suspended = &suspended, append([]Probation(nil), p.Suspended[:i]...)
			break
		}
	}
	return p
}

// Condemns reports whether a probation's verdict is on a program.
func (f Fleet) Condemns(p *Probation, digest string) bool {
	if p == nil || p.Verdict == "" {
		return false
	}
	judged, _ := f.Release(p.Judged)
	return judged.Digest == digest
}

// stillOnTrial reports whether a release that has reached every cell has a probation, open or suspended.
func (f Fleet) stillOnTrial(r Release) bool {
	covers := func(p Probation) bool { return p.Digest == r.Digest && p.Release <= r.Number }
	p := f.Probation()
	return p.Open() && covers(*p) || slices.ContainsFunc(f.Progress.Suspended, covers)
}

// RollsBackOnFailure reports whether the latest release of a program asks for that.
func (f Fleet) RollsBackOnFailure(digest string) bool {
	latest, _ := f.lastRelease(func(r Release) bool { return r.Digest == digest })
	return latest.RollbackOnFailure
}

// FollowsAnotherProgram reports whether the newest release is a rollback to a program that is still on trial, and whose cells another may have had meanwhile.
func (f Fleet) FollowsAnotherProgram() bool {
	newest := f.Newest()
	other := func(r Release) bool {
		return r.Number > newest.Origin() && r.Digest != newest.Digest && !slices.Contains(f.Progress.Unused, r.Number)
	}
	return newest.RollbackTo != 0 && slices.ContainsFunc(f.Releases, other)
}

// MayMend reports whether the newest release gets its chance after a verdict on an earlier one with its program. It does if
// it has other settings, unless the deploy asked for a rollback on failure.
func (f Fleet) MayMend(release int) bool {
	bad, _ := f.Release(release)
	newest := f.Newest()
	return !newest.RollbackOnFailure && !newest.Config.same(bad.Config)
}

// FirstAlike returns the earliest release in one trial of a program that shares any fault of a later one's, since that only repeats
// it or rolls back to it. It looks no further back than any other release that a rollback could return to.
func (f Fleet) FirstAlike(release int) int {
	first, _ := f.Release(release)
	origin := first.Origin()
	for _, r := range slices.Backward(f.Releases) {
		switch {
		case r.Number < origin, r.Number >= first.Number, 0 < first.RollbackTo && first.RollbackTo < r.Number:
		case r.Number == first.RollbackTo, r.runs(first.Digest, first.Config):
			first = r
		case f.proven(r):
			return first.Number
		}
	}
	return first.Number
}
