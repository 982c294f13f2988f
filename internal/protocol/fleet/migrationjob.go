package fleet

import (
	"fmt"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
)

// MigrationState says what has become of a MigrationJob.
type MigrationState string

// The states of a MigrationJob.
const (
	MigrationRunning MigrationState = "Running"
	// MigrationDone means that every cell has every migration.
	MigrationDone MigrationState = "Done"
	// MigrationFailed means that every cell has been tried, and that some could not be migrated.
	MigrationFailed    MigrationState = "Failed"
	MigrationCancelled MigrationState = "Cancelled"
	// MigrationStopped means that the controller has ended the job early.
	MigrationStopped MigrationState = "Stopped"
)

// MigrationJob applies one release's migrations to the cells that lack them. It is what `sluice fleet migrate` starts.
//
// The cells themselves are its progress, so a record is written only when it begins and ends. A status adds the counts meanwhile.
type MigrationJob struct {
	Number  int            `json:"number"`
	Release int            `json:"release"`
	State   MigrationState `json:"state"`
	Began   time.Time      `json:"began"`
	Ended   time.Time      `json:"ended,omitzero"`
	// Reason says what a running job waits for, or why a job was stopped.
	Reason string `json:"reason,omitempty"`
	// Left counts the cells that lack migrations, while it runs.
	Left int `json:"left,omitempty"`
	// Failed counts those that could not be migrated, and Failures has the first few.
	Failed   int                   `json:"failed,omitempty"`
	Failures []control.CellFailure `json:"failures,omitempty"`
}

// Running reports false for a nil job.
func (j *MigrationJob) Running() bool { return j != nil && j.State == MigrationRunning }

// String names no cell.
func (j MigrationJob) String() string {
	subject := fmt.Sprintf("the migration of cells to release %d", j.Release)
	switch j.State {
	case MigrationDone:
		return subject + " is done"
	case MigrationFailed:
		return fmt.Sprintf("%s has ended, and failed in %s", subject, countCells(j.Failed))
	case MigrationCancelled:
		return subject + " was cancelled"
	case MigrationStopped:
		return subject + " was stopped: " + j.Reason
	default:
	}
	text := fmt.Sprintf("%s has %s left", subject, countCells(j.Left))
	if j.Failed > 0 {
		text += fmt.Sprintf(", of which %d failed", j.Failed)
	}
	if j.Reason != "" {
		text += ", and waits: " + j.Reason
	}
	return text
}

func countCells(n int) string {
	if n == 1 {
		return "1 cell"
	}
	return fmt.Sprintf("%d cells", n)
}

// MigrationObstacle says why idle cells must not be migrated at all now, or is empty.
// restore is the latest of the fleet's cells, if there has been one.
func (f Fleet) MigrationObstacle(restore *RestoreStatus) string {
	newest, rollout := f.Newest().Number, f.Progress.Rollout
	switch verdict := f.Progress.Verdict(newest); {
	case f.Parent != "":
		return "a preview's cells are migrated only when they are used"
	case newest == 0:
		return "nothing has been deployed"
	case verdict != "":
		return fmt.Sprintf("release %d was judged bad, so roll back or deploy a fix first", newest)
	case (rollout.Release != newest || rollout.Ended.IsZero()) && !f.Newest().EndsHold: // A job waits for the end of a hold.
		return fmt.Sprintf("release %d is still being rolled out", newest)
	case restore != nil && restore.Running():
		return fmt.Sprintf("restore %d is under way", restore.Number)
	}
	return ""
}

// BeginMigration starts a job for the newest release, unless one is running. status is the fleet's, as of just now.
func (o Order) BeginMigration(f Fleet, status Status, now time.Time) (Fleet, error) {
	if err := o.checkRelease(f); err != nil {
		return f, err
	}
	if obstacle := f.MigrationObstacle(status.Restore); obstacle != "" {
		return f, conflict("the cells of %s cannot be migrated: %s", f.Name, obstacle)
	}
	job := MigrationJob{Number: 1, Release: f.Newest().Number, State: MigrationRunning, Began: now}
	if last := f.Migration; last.Running() && last.Release == job.Release {
		return f, nil
	} else if last != nil {
		job.Number = last.Number + 1
	}
	f.Migration = &job
	return f, nil
}

// CancelMigration ends the job that is running, if there is one. The cells that it has migrated stay so.
func (f Fleet) CancelMigration(now time.Time) Fleet {
	if f.Migration.Running() {
		job := *f.Migration
		job.State, job.Ended = MigrationCancelled, now
		f.Migration = &job
	}
	return f
}
