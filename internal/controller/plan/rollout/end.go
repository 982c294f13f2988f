package rollout

import (
	"slices"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/rehearse"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Finished reports whether the rollout has just ended, or else what it waits for, if every cell has moved. Settled says
// that every range is known to be where it will stay, and wanted whether the plan has a use for an empty node.
func (s *State) Finished(settled bool, wanted func(*node) bool) (finished bool, leftOver wait.Reason) {
	through := s.Open() && s.Phase != Rejected && !s.StandsAtStop()
	everywhere := !s.HasOld && len(s.f.Holders) > 0 && settled
	if !through || !everywhere {
		return false, nil
	}
	// The last step is the likeliest to overload the fleet, and whoever waits for the rollout must hear of that.
	if s.finding.Urgent {
		return false, s.Unhealthy
	}
	if left := timing.Overload - s.Memo.Rest.Stood; s.costly != nil && left > 0 {
		return false, resting{s.costly, s.share, left}
	}
	for _, n := range s.f.Nodes {
		switch {
		case s.f.Unkillable(n), n.LeftBehind():
		case n.HasProcess() && n.Finishing != 0:
			return false, finishingTasks{n.Name}
		case n.HasProcess() && !n.Holds() && !wanted(n):
			return false, exiting{n.Name}
		case n.Serving() && n.Said().Schema.Trying:
			return false, rehearse.MigratingEmpty{Node: n.Name}
		}
	}
	return s.f.Moved() >= 1, nil
}

// End returns progress with the end of a rollout that has finished.
func (s *State) End(next fleet.Progress) fleet.Progress {
	next.Claim, next.Next, next.Parted = nil, nil, nil
	next.Rollout.Ended, next.Rollout.Unproven = s.f.Wall, wait.Text(s.Lacks)
	next = next.After(s.Release, fleet.Completed{})
	next.MigrationCounts = migrationCounts(next, s.f.Holders[0])
	if next.Baseline == nil { // There is nothing to compare it with.
		return next.EndTrial()
	}
	return next
}

// Baseline returns what the record is to keep of the old release. It is saved with the claim that takes
// the old release's last cells, and again with the rollout's end, so it costs no swap before the judging is over.
func Baseline(f *diagnose.Fleet, saved *fleet.Baseline, claim *fleet.Claim, finished bool) *fleet.Baseline {
	staysOld := func(n *node) bool {
		emptied := func(t fleet.Transfer) bool {
			return t.From == n.Name && (len(t.Ranges) == 0 || len(t.Ranges) == len(n.Ranges))
		}
		return n.Release == f.Predecessor() && !slices.ContainsFunc(claim.Transfers, emptied)
	}
	switch {
	case f.Trial == nil, !f.JudgedAfterwards(), f.Done():
	case saved != nil && saved.Release != f.Trial.Old: // The predecessor never ended its own trial, and so sets no standard.
	case finished, claim != nil && claim.Purpose == fleet.ForRollout && !f.Holders.Any(staysOld):
		return f.Trial.Baseline()
	}
	return saved
}

// Undo rolls a bad release back, if its deploy asked for that.
func Undo(f *diagnose.Fleet) []action.Action {
	verdict := f.Record.Progress.Verdict(f.Newest.Number)
	if verdict == "" || !f.Newest.RollbackOnFailure || f.Predecessor() == 0 {
		return nil
	}
	return []action.Action{{Kind: action.Rollback, Release: f.Newest.Number, Why: verdict}}
}
