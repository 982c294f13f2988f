package rollout

import (
	"cmp"
	"fmt"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file judges a fleet.Probation. The newest release is compared with the incumbent, which shows what it has
// changed. The incumbent is compared with the release before the program, which shows what that does.

// probationOf returns what the record is to say of the probation.
func probationOf(f *diagnose.Fleet) *fleet.Probation {
	p := f.Record.Probation()
	switch {
	case p == nil, !f.Surveyed:
		return p
	case !f.OnProbation() && p.Verdict == "":
		return nil
	case !f.OnProbation():
		p.Baseline = nil
		return p
	}
	incumbent, _ := f.Record.Release(f.Probation.New)
	bad, finding := f.Record.Verdict(incumbent) != "", judgeIncumbent(f)
	if bad || finding.Outcome >= judge.Doubtful {
		p.Doubted = cmp.Or(p.Doubted, incumbent.Number)
	}
	// A verdict on the newest release is its rollout's.
	if !bad && finding.Outcome == judge.Bad && incumbent.Number != f.Newest.Number {
		p.Verdict, p.Blames, p.Judged = finding.Reason, firstSuspect(f, p), incumbent.Number
	}
	return p
}

// suspendedOf returns the probations that a rollback may yet take up.
func suspendedOf(f *diagnose.Fleet) []fleet.Probation {
	if f.Surveyed && !f.OnTrial() && !f.OnProbation() && f.Record.Verdict(f.Newest) == "" {
		return nil
	}
	return f.Record.Progress.Suspended
}

// newestOnProbation reports whether the program that is on probation is the newest release's. Another one answers only for itself.
func newestOnProbation(f *diagnose.Fleet) bool {
	return f.OnProbation() && f.Record.Probation().Digest == f.Newest.Digest
}

func judgeIncumbent(f *diagnose.Fleet) judge.Finding {
	t := f.Probation
	c := judge.Case{Trial: t, Ready: true, Charges: f.Charges.Releases[t.New], OldCharges: f.Charges.Releases[t.Old], StoreAway: storeAway(f)}
	return judge.Judge(c, f.Record.Spec.Rollout.Thresholds)
}

// firstSuspect returns the earliest release on which a verdict on the incumbent falls. No earlier node is left to tell the program's
// fault from the settings', so a rollback on failure undoes both. Otherwise the settings go first, unless an earlier release looked bad too.
func firstSuspect(f *diagnose.Fleet, p *fleet.Probation) int {
	if f.Record.RollsBackOnFailure(p.Digest) {
		return p.Release
	}
	incumbent := f.Probation.New
	return min(f.Record.FirstAlike(incumbent), cmp.Or(p.Doubted, incumbent))
}

// conclude sets any verdict on the newest release, given the finding against its predecessor.
func (s *State) conclude(finding judge.Finding) {
	f := s.f
	s.Verdict = cmp.Or(s.Verdict, finding.Verdict())
	if s.Verdict != "" || !newestOnProbation(f) {
		return
	}
	switch p := f.Record.Probation(); {
	case f.Record.Condemns(p, p.Digest) && !f.Record.MayMend(p.Judged):
		s.Verdict, s.Blames = fmt.Sprintf("%s; that is release %d, which has the same program", p.Verdict, p.Judged), p.Blames
	case f.Probation.New == f.Newest.Number:
		if verdict := judgeIncumbent(f).Verdict(); verdict != "" {
			since := fmt.Sprintf("release %d has the same program", p.Release)
			if p.Follows != 0 {
				since = fmt.Sprintf("release %d had looked bad too", p.Follows)
			}
			s.Verdict = fmt.Sprintf("%s; that is against release %d, since %s", verdict, p.Against, since)
			s.Blames, s.Unclear = firstSuspect(f, p), f.Record.FollowsAnotherProgram() && !failsByItself(f, p)
		}
	}
}

// failsByItself reports whether a verdict on the incumbent rests on cells that no other program has had. It does if the program looked
// bad before the rollback to it, or if nodes have kept their cells: had those done better, the verdict would be against them.
func failsByItself(f *diagnose.Fleet, p *fleet.Probation) bool {
	return 0 < p.Doubted && p.Doubted < f.Newest.Number || f.Holders.Any(func(n *node) bool { return f.Stayed(n.Node) })
}

// blame says how far back a new verdict on the newest release's own nodes reaches.
func (s *State) blame() {
	f := s.f
	if s.Verdict == "" || s.Blames != 0 || f.Record.Progress.Verdict(s.Release) != "" {
		return
	}
	p := f.Record.Probation()
	s.Unclear = f.Record.FollowsAnotherProgram()
	earlier := func(n *node) bool { return p.Release <= n.Release && !f.IsNew(n) }
	switch {
	case newestOnProbation(f) && f.Newest.RollbackOnFailure && !f.Holders.Any(earlier):
		s.Blames = p.Release
	case newestOnProbation(f), f.Newest.RollbackTo != 0 && f.Newest.Continues != 0:
		s.Blames = f.Record.FirstAlike(s.Release)
	}
}
