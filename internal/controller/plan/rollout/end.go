package rollout

import (
	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/rehearse"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Finish is how far a rollout has just come towards its end.
type Finish struct {
	// Completed says that the release has just got every cell, and Ended that the old nodes are gone too.
	Completed, Ended bool
	// LeftOver is what the end waits for, if every cell has moved.
	LeftOver wait.Reason
}

// Finished says whether the release has just got every cell, and whether its rollout has just ended. Settled says
// that every range is known to be where it will stay, and wanted whether the plan has a use for an empty node.
func (s *State) Finished(settled bool, wanted func(*node) bool) Finish {
	through := s.Open() && s.Phase != Rejected && !s.StandsAtStop() && s.hasRoutesAccepted()
	everywhere := !s.HasOld && len(s.f.Holders) > 0 && settled
	if !through || !everywhere {
		return Finish{}
	}
	if doubt := s.lastDoubt(); doubt != nil {
		return Finish{LeftOver: doubt}
	}
	leftOver, served := s.leftOver(wanted), s.f.Arrived() >= 1
	// Safeguard: a release has every cell before the old nodes are gone.
	return Finish{Completed: served && s.Phase != Ending, Ended: served && leftOver == nil, LeftOver: leftOver}
}

// hasRoutesAccepted reports whether gateways may go by the release's routes, as they do once it is completed.
func (s *State) hasRoutesAccepted() bool {
	return len(s.f.Record.RouteMoves(s.f.Newest)) == 0 || s.Comparison != nil && !s.Comparison.MovesPaths()
}

// lastDoubt says why a release whose last range has moved may be about to get a verdict.
func (s *State) lastDoubt() wait.Reason {
	// The last step is the likeliest to overload the fleet, and whoever waits for the rollout must hear of that.
	if s.finding.Urgent {
		return s.Unhealthy
	}
	if left := timing.Overload - s.Memo.Rest.Stood; s.costly != nil && left > 0 {
		return resting{s.costly, s.share, left}
	}
	if n := s.f.Holders.Find(func(n *node) bool { return n.Serving() && n.Said().Schema.Trying }); n != nil {
		return rehearse.MigratingEmpty{Node: n.Name}
	}
	return nil
}

// leftOver names a node that has yet to exit.
func (s *State) leftOver(wanted func(*node) bool) wait.Reason {
	for _, n := range s.f.Nodes {
		switch {
		case s.f.Unkillable(n), n.LeftBehind(), !n.HasProcess():
		case n.Finishing != 0:
			return finishingTasks{n.Name}
		case !n.Holds() && !wanted(n):
			return exiting{n.Name}
		}
	}
	return nil
}

// Complete returns progress in which the release has reached every cell.
func (s *State) Complete(next fleet.Progress) fleet.Progress {
	next.Rollout.Unproven = wait.Text(s.Lacks)
	next = next.After(s.Release, fleet.Completed{})
	next.MigrationCounts = migrationCounts(next, s.f.Holders.Find(s.f.IsNew))
	if next.Baseline == nil { // There is nothing to compare it with.
		return next.EndTrial()
	}
	return next
}

// End returns progress with the end of the rollout.
func (s *State) End(next fleet.Progress) fleet.Progress {
	next.Claim, next.Next, next.Parted, next.Rollout.Ended = nil, nil, nil, s.f.Wall
	return next
}

// Baseline returns what the record is to keep of the old release. It is saved with the claim that takes
// the old release's last cells, and again once those have moved, so it costs no swap before the judging is over.
func Baseline(f *diagnose.Fleet, saved *fleet.Baseline, claim *fleet.Claim, completed bool) *fleet.Baseline {
	staysOld := func(n *node) bool { return n.Release == f.Predecessor() && !n.OnHold && !n.EmptiedBy(claim.Transfers) }
	switch {
	case f.Trial == nil, !f.JudgedAfterwards(), f.Reached():
	case saved != nil && saved.Release != f.Trial.Old: // The predecessor never ended its own trial, and so sets no standard.
	case saved == nil && f.Arrived() >= 1: // No step took the last of them.
		return f.Trial.Baseline()
	case completed, claim != nil && claim.Purpose == fleet.ForRollout && !f.Holders.Any(staysOld):
		return f.Trial.Baseline()
	}
	return saved
}

// Undo rolls a bad release back, if its deploy asked for that. A later release may be the cure, but only while it goes on by itself.
func (s *State) Undo() []action.Action {
	bad, owed := s.f.Record.OwedRollback()
	// Safeguard: a halted release does not cancel a rollback.
	if !owed || bad.Number != s.Release && !s.Halted() && s.Verdict == "" {
		return nil
	}
	return []action.Action{{Kind: action.Rollback, Release: s.Release, Why: s.f.Record.Verdict(bad)}}
}
