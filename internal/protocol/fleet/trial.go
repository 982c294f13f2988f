package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// This file has the rules of the minute after a rollout. docs/rollouts.md has them in a table, with examples.
//
// A release that has reached every cell is OnTrial, and the latest such release is compared with Progress.Baseline. That stays the
// same while releases follow each other, so none of them can excuse the next. The trial ends for all of them at once.

// EndTrial settles every release that is on trial.
func (p Progress) EndTrial() Progress {
	for _, s := range p.States {
		p = p.After(s.Release, Cleared{})
	}
	p.Baseline = nil
	return p
}

// Precedes reports whether a release brings something that came after the baseline's. A rollback to it, or past it, does not.
func (b *Baseline) Precedes(r Release) bool {
	return b != nil && b.Release < cmp.Or(r.RollbackTo, r.Number)
}

// continuesTrial reports whether the release that is about to be added answers to the present baseline too.
func (f Fleet) continuesTrial(next Release) bool {
	p := f.Progress
	incumbent, _ := f.Release(p.LastCompleted())
	if !p.Baseline.Precedes(incumbent) || !p.Baseline.Precedes(next) || p.Baseline.Lost {
		return false
	}
	// A fix for a release that is known to be bad does not answer for the cells that were damaged, unless its own program is still on trial.
	onTrial := func(r Release) bool { return r.Digest == next.Digest && p.State(r.Number).Standing == OnTrial }
	return p.State(f.Newest().Number).Standing != Failed || slices.ContainsFunc(f.Releases, onTrial)
}

// FailIncumbent returns p with a verdict on the release that is on trial. Nobody is there to tell a program's fault from
// a setting's for --rollback-on-failure, so the verdict is also on the program's other releases that ask for that, and on its catch-ups.
// Cure, unless zero, is a later one that does better at the same time, and is spared.
func (f Fleet) FailIncumbent(p Progress, verdict string, cure int) Progress {
	bad, _ := f.Release(p.LastCompleted())
	p = p.After(bad.Number, Judged{verdict})
	for _, r := range f.Releases {
		asks := r.Digest == bad.Digest && r.RollbackOnFailure && bad.RollbackTo == 0 && r.Number != cure
		if repeats := r.EndsHold && f.withoutCatchUps(r).Number == f.withoutCatchUps(bad).Number; asks || repeats {
			p = p.After(r.Number, Judged{fmt.Sprintf("%s; that is release %d, which has the same program", verdict, bad.Number)})
		}
	}
	return p
}

// pardon lifts the verdict on the newest release, which is then judged only by what it does from now on.
func (f Fleet) pardon(how Happening) Fleet {
	newest := f.Newest().Number
	f.Progress = f.Progress.After(newest, how)
	f.Progress.Rollout.Crashes = 0
	f.Progress.Rollout.Pardons++
	if f.Progress.State(newest).Standing == Settled {
		f.Progress = f.Progress.EndTrial()
	}
	return f
}

// Origin returns the release with which a release's program began to roll out, unless one has reached every cell since. Otherwise it is the release itself.
func (f Fleet) Origin(release int) int {
	r, _ := f.Release(release)
	for {
		earlier, known := f.Release(release - 1)
		if !known || earlier.Digest != r.Digest || earlier.SkipsStops() || r.RollbackTo != 0 || earlier.Number <= f.Progress.LastCompleted() {
			return release
		}
		release--
	}
}

// Interrupted is a trial that a fix has ended before its time. It goes on if the fleet goes back to one of its releases.
type Interrupted struct {
	// Releases were on trial until At.
	Releases []int     `json:"releases"`
	At       time.Time `json:"at"`
	Baseline Baseline  `json:"baseline"`
}

// interruptedLasts is how long such a baseline is still a fair standard.
const interruptedLasts = 24 * time.Hour

// withTrialFor returns the fleet with the trial to which the release that is about to be added answers, if there is one.
func (f Fleet) withTrialFor(next Release) Fleet {
	if f.continuesTrial(next) {
		return f
	}
	ending := f.Progress
	f.Progress = ending.EndTrial()
	switch earlier := f.Interrupted; {
	case earlier == nil:
	case next.Created.Sub(earlier.At) >= interruptedLasts:
		f.Interrupted = nil
	case slices.Contains(earlier.Releases, next.RollbackTo):
		f.Progress.Baseline, f.Interrupted = new(earlier.Baseline), nil
		f.Progress.Baseline.Resumed = true
		return f
	}
	var unfinished []int
	for _, s := range ending.States {
		if s.Standing == OnTrial {
			unfinished = append(unfinished, s.Release)
		}
	}
	if b := ending.Baseline; b != nil && !b.Lost && unfinished != nil && next.RollbackTo == 0 {
		f.Interrupted = &Interrupted{unfinished, next.Created, *b}
	}
	return f
}
