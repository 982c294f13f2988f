package restore

import (
	"fmt"
	"time"

	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Unserved says why not every wanted range is on a node of the floor's release or a later one. It returns
// nothing if all are, apart from those that are stranded, which no node can serve.
func Unserved(holders []sweep.Holder, stranded cellops.Damaged, wanted sweep.Wanted, floor int) string {
	served, behind := sweep.NewSet(), 0
	for span := range stranded {
		served.Add(span)
	}
	for _, h := range holders {
		if h.Release < floor {
			behind++
			continue
		}
		served.Add(h.Ranges...)
	}
	switch {
	case served.HasAll(wanted):
		return ""
	case behind > 0:
		return fmt.Sprintf("the cells of %d nodes wait for release %d or a later one", behind, floor)
	}
	return sweep.NoNode
}

func nextSecond(now time.Time) time.Time { return now.UTC().Truncate(time.Second).Add(time.Second) }

// New returns a restore that is yet to get its ID. shown is what the operator was told that it would do.
func New(f fleet.Fleet, q fleet.RestoreRequest, key string, shown cellops.Reach, now time.Time) fleet.Restore {
	r := fleet.Restore{RestoreRequest: q, Key: key, Phase: fleet.RestoreWaiting, Reach: shown, Began: nextSecond(now), Incumbent: f.Progress.LastCompleted()}
	if q.Cell == nil {
		r.Floor, r.HeldFloor = f.RestoreFloor(q.Scope), f.HeldFloor()
	}
	return r
}

// AfterWaiting returns the restore once every cell is on its floor.
func AfterWaiting(r fleet.Restore, now time.Time) fleet.Restore {
	if r.StopsTime() {
		r.Phase = fleet.RestoreHolding
		return r
	}
	return AfterHolding(r, now)
}

// AfterHolding returns the restore once it may be planned. If writes of the kind that it undoes still go on, it leaves out those
// from the next second on, and its plan is made only then. That second is after the hold, so a letter's arrival is undone with its sending.
func AfterHolding(r fleet.Restore, now time.Time) fleet.Restore {
	r.Phase, r.Surveyed = fleet.RestorePlanning, now.UTC().Truncate(time.Second)
	if r.Cell == nil && r.Scope.Until.IsZero() && stillWritten(r) {
		r.Scope.Until = nextSecond(now)
	}
	return r
}

// stillWritten reports whether cells still get writes of the kind that a restore undoes.
func stillWritten(r fleet.Restore) bool {
	return r.Undo == 0 && (r.Scope.Through == 0 || r.Floor == 0)
}

// AfterPlanning returns the restore once its plan is saved. It begins in a second that follows every write which the plan has seen.
func AfterPlanning(r fleet.Restore, plan Plan, saved fleet.SavedList, now time.Time) fleet.Restore {
	r.Phase, r.Plan, r.Reach, r.Began = fleet.RestoreRestoring, saved, plan.Reach(), now.UTC().Truncate(time.Second)
	for _, e := range plan.Entries {
		if e.Take && e.From.At >= r.Began.Unix() {
			r.Began = nextSecond(now)
			break
		}
	}
	if r.Scope.Until.IsZero() && stillWritten(r) {
		r.Scope.Until = r.Began
	}
	r.Failed, r.Failure = r.Reach.Unreadable, plan.Failure
	return r
}

// Advanced returns the restore with the progress of a sweep that started from it.
func Advanced(r fleet.Restore, p Progress) fleet.Restore {
	r.Next, r.Tally = p.Next, r.Plus(p.Behind)
	if p.Finished {
		r.Phase = fleet.RestoreSettling
	}
	return r
}

// Abandoned returns a restore that cannot go on. Once it has a plan, it first settles the mail of the cells that it has reached.
func Abandoned(r fleet.Restore, why string) fleet.Restore {
	r.Failure = why
	if r.Phase == fleet.RestoreRestoring {
		r.Phase = fleet.RestoreSettling
	} else {
		r.Phase = fleet.RestoreReleasing
	}
	return r
}

// AfterSettling returns the restore once its mail is settled.
func AfterSettling(r fleet.Restore, broken int, saved fleet.SavedList) fleet.Restore {
	r.Phase, r.BrokenLetters, r.Letters = fleet.RestoreReleasing, broken, saved
	return r
}

// AfterReleasing returns the restore once no node holds a cell for it.
func AfterReleasing(r fleet.Restore, now time.Time) fleet.Restore {
	r.Phase, r.Ended = fleet.RestoreDone, now
	return r
}
