package rollout

import (
	"fmt"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file judges a fleet.Probation. The newest release may have the settings that mend the earlier one, or those
// that break it, so each is judged by what its own nodes do.

// probationOf returns what the record is to say of the probation.
func probationOf(f *diagnose.Fleet) *fleet.Probation {
	saved := f.Record.Probation()
	if saved == nil || !f.Surveyed {
		return saved
	}
	p := *saved
	switch {
	case !f.OnProbation() && p.Verdict == "":
		return nil
	case !f.OnProbation():
		p.Baseline = nil
	case p.Verdict == "":
		finding := againstBaseline(f, f.Probation)
		p.Verdict, p.Doubted = finding.Verdict(), p.Doubted || finding.Outcome >= judge.Doubtful
	}
	return &p
}

func againstBaseline(f *diagnose.Fleet, t *judge.Trial) judge.Finding {
	c := judge.Case{Trial: t, Ready: true, Charges: f.Charges.Releases[t.New], OldCharges: f.Charges.Releases[t.Old], StoreAway: storeAway(f)}
	return judge.Judge(c, f.Record.Spec.Rollout.Thresholds)
}

// conclude sets any verdict on the newest release, given the finding against its predecessor. That excuses whatever
// the predecessor does wrong too. So if that is in doubt, and the newest is bad by the older baseline, their program is.
func (s *State) conclude(finding judge.Finding) {
	f := s.f
	if s.Verdict != "" {
		return
	}
	s.Verdict = finding.Verdict()
	if !f.OnProbation() {
		return
	}
	p := f.Record.Probation()
	if s.Verdict != "" && suspect(f, p.Release) {
		s.Blames = p.Release
	}
	if s.Verdict == "" && p.Verdict != "" && !f.Record.MayMend(p.Release) {
		s.Verdict, s.Blames = fmt.Sprintf("%s; that is release %d, which has the same program", p.Verdict, p.Release), p.Release
	}
	if s.Verdict != "" || !p.Doubted {
		return
	}
	if verdict := againstBaseline(f, f.Sequel).Verdict(); verdict != "" {
		s.Verdict, s.Blames = fmt.Sprintf("%s; that is against release %d, since release %d has the same program", verdict, p.Against, p.Release), p.Release
	}
}

// suspect reports whether a verdict on the newest release also falls on an earlier one with its program. If no earlier node is left
// to show that the program does well, there is no telling whether the program or the settings are at fault, and a rollback on failure must undo both.
func suspect(f *diagnose.Fleet, release int) bool {
	return f.Newest.RollbackOnFailure && !f.Holders.Any(func(n *node) bool { return release <= n.Release && !f.IsNew(n) })
}
