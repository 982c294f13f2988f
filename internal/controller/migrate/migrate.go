// Package migrate decides what becomes of a job that applies a release's migrations to idle cells. It does no I/O.
//
// The controller gives out no ranges for that, and remembers no progress. While the fleet's record has a running job, each node is told so
// with every order for a report, and migrates whatever it holds. So cells that move, and nodes and leaders that are lost, need no rules here.
package migrate

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// A job may write one of so many parts of the fleet's byte budget. The store takes each byte again in a pack, and in the history.
const budgetParts = 4

// ByteShare is how many bytes a second each of so many nodes may write for a job that writes to all cells.
func ByteShare(f fleet.Fleet, nodes int) int64 {
	budget, _ := f.Spec.Rollout.ByteBudget(0)
	return max(budget/budgetParts/int64(max(nodes, 1)), 1)
}

// Facts are what a decision rests on.
type Facts struct {
	// Fleet has a running job.
	Fleet fleet.Fleet
	Now   time.Time
	// Informed says that the leader has found the fleet's nodes and read its restores.
	Informed bool
	// JudgedUntil is when the newest release stops being judged, or zero.
	JudgedUntil time.Time
	// Restore is the latest of the fleet's cells, or nil.
	Restore *fleet.RestoreStatus
	// Reports has the last of each node that serves.
	Reports []*control.Report
	// Stranded has the ranges that damage keeps from having a node.
	Stranded cellops.Damaged
}

// Decision is what the controller is to do.
type Decision struct {
	// Job is for the status. If it is no longer running, it is to be saved.
	Job fleet.MigrationJob
	// Order goes to every node of the job's release. It is nil if they are to stop.
	Order *control.MigrateOrder
}

// Decide is called at every pass over a fleet that has a running job.
func Decide(f Facts) Decision {
	job := *f.Fleet.Migration
	finished := tally(&job, f)
	switch obstacle := f.obstacle(); {
	case obstacle != "":
		job.State, job.Reason = fleet.MigrationStopped, obstacle
	case !finished.HasAll(sweep.Everywhere):
		job.Reason = f.wait()
		order := &control.MigrateOrder{Job: job.Number, Paused: job.Reason != "", BytesPerSecond: ByteShare(f.Fleet, len(f.Reports))}
		job.Reason = cmp.Or(job.Reason, f.Fleet.HoldBelow(job.Release)) // The other cells are migrated meanwhile.
		return Decision{job, order}
	case job.Failed > 0:
		job.State = fleet.MigrationFailed
	default:
		job.State = fleet.MigrationDone
	}
	job.Ended, job.Left = f.Now, 0
	return Decision{Job: job}
}

// obstacle says why the job must end at once, or is empty.
func (f Facts) obstacle() string {
	job := f.Fleet.Migration
	switch newest := f.Fleet.Newest().Number; {
	case newest != job.Release:
		return fmt.Sprintf("release %d was made", newest)
	case f.Restore != nil && f.Restore.Began.After(job.Began): // It may have taken cells back to before these very migrations.
		return fmt.Sprintf("restore %d began", f.Restore.Number)
	}
	return f.Fleet.MigrationObstacle(f.Restore)
}

// wait says why no cell may be migrated for now, or is empty.
func (f Facts) wait() string {
	switch {
	case !f.Informed:
		return "the controller has only just begun to lead"
	case !f.Fleet.RolloutEnded():
		return fmt.Sprintf("release %d, which ends a hold, is being rolled out", f.Fleet.Newest().Number)
	case f.Now.Before(f.JudgedUntil):
		return fmt.Sprintf("the release is judged for %v more", f.JudgedUntil.Sub(f.Now).Truncate(time.Second)+time.Second)
	case f.Fleet.Loading != nil:
		return "a backup is being restored"
	}
	return ""
}

// tally adds the nodes' counts to the job, and returns the ranges in which nothing is left to do.
func tally(job *fleet.MigrationJob, f Facts) sweep.Set {
	finished := sweep.NewSet()
	var failures []control.CellFailure
	if len(f.Stranded) > 0 {
		job.Failed, failures = 1, []control.CellFailure{{Cause: f.Stranded.Error()}}
	}
	for span := range f.Stranded {
		finished.Add(span)
	}
	for _, r := range f.Reports {
		p := r.Migrate
		if p == nil || p.Job != job.Number {
			job.Left += r.Storage.Cells
			continue
		}
		job.Left, job.Failed, failures = job.Left+p.Left, job.Failed+p.Failed, append(failures, p.Failures...)
		finished.Add(p.Finished...)
	}
	slices.SortFunc(failures, func(a, b control.CellFailure) int {
		return cmp.Or(cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Cause, b.Cause))
	})
	distinct := slices.Compact(failures) // For a moment, a cell that has moved is in two reports.
	job.Failed -= len(failures) - len(distinct)
	job.Failures = distinct[:min(len(distinct), control.MaxFailures)]
	return finished
}
