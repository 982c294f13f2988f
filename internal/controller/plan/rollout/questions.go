package rollout

import (
	"fmt"

	"sluice.dev/sluice/internal/controller/plan/comparison"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file finds what a person is to be asked about a release that has no verdict.

func (s *State) compare(last Memo) {
	f := s.f
	compared := comparison.Plan(f, s.Rollout, last.Comparison)
	s.Comparison, s.Comparing, s.askCompared, s.Memo.Comparison = compared.Result, compared.Waiting, compared.Ask, compared.Memo
	s.Suspects = compared.Memo.Suspects(f, s.Suspects)
	s.Tried = compared.Memo.Tried(f, s.Suspects)
	s.doubtOldRelease(last)
	if s.Steps == 0 {
		s.Comparison = s.Comparison.WithRefusals(s.Rehearsal.Refused, f.Record.Accepts(f.Newest))
	}
	if s.Steps == 0 && s.Sampled {
		s.Comparison = s.Comparison.WithCold(s.Cold, f.Record.Accepts(f.Newest))
	}
	s.Differing = wait.If(s.awaitsAcceptance(), s.Comparison)
}

// doubtOldRelease keeps back a result that lacks the old release's runs, until it is known whether that still starts as a node.
// If it does not where the new one does, the new one is a repair, and nothing is left to compare it with.
func (s *State) doubtOldRelease(last Memo) {
	f, c, saved := s.f, s.Comparison, s.f.Record.Progress.Rollout
	old := f.Predecessor()
	if !c.Holds(f.Newest, f.Record.Spec.Rollout) || !c.OldExits || c.Differs() || saved.Release == s.Release && saved.Comparison != nil {
		return
	}
	if f.Holders.Any(func(n *node) bool { return n.Release != old }) {
		return
	}
	s.Memo.OldDoubted = wait.Since(last.OldDoubted, f.Now, true)
	switch since := s.Memo.OldDoubted; {
	case f.Ready[old] > since:
	// Safeguard: only a release that fails to start beside the next is no standard.
	case f.CannotStart(old) && !f.HostsInDoubt(old) && f.Charges.Releases[old].StartFailures.Count >= timing.Misstarts:
		s.Comparison, s.TriesOld = &fleet.Comparison{With: old, Off: fmt.Sprintf("it replaces release %d, which no longer starts", old)}, true
	case f.Since(since) < timing.Memory+timing.Misstarts*f.Record.Spec.Rollout.Thresholds.ReadyTimeout:
		s.Comparison, s.Comparing, s.TriesOld = nil, tryingOld{old}, true
	}
}

type tryingOld struct{ release int }

func (r tryingOld) String() string {
	return fmt.Sprintf("release %d does not run sealed, so a node of it is being started to see whether it runs at all", r.release)
}
