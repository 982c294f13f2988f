package cellops

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
)

// HistoryPath is the path on a node's port that lists a cell's writers.
const HistoryPath = "/cells/history"

// Scope says which writes a restore undoes.
type Scope struct {
	Point
	// Through is set with BeforeRelease. It is the last release whose writes are undone.
	Through int `json:"through,omitempty"`
	// Until, if set, leaves out the cells that had no such write before its second began.
	Until time.Time `json:"until,omitzero"`
}

// Releases names those whose writes the scope undoes.
func (s Scope) Releases() string {
	if s.Through > s.BeforeRelease {
		return fmt.Sprintf("releases %d to %d", s.BeforeRelease, s.Through)
	}
	return fmt.Sprint("release ", s.BeforeRelease)
}

// Reach counts the cells of a restore's plan.
type Reach struct {
	// Cells counts those that it takes back. Later of them lose other writes too, and Deleted of them did not exist at the point.
	Cells   int `json:"cells"`
	Later   int `json:"loseLaterWrites"`
	Deleted int `json:"deleted,omitempty"`
	// The rest count cells that it leaves. Spared ones have only had commits that it is not meant to undo.
	Spared          int `json:"spared"`
	MigratedOnly    int `json:"migratedOnly"`
	StayDeleted     int `json:"stayDeleted"`
	AlreadyUndone   int `json:"alreadyUndone"`
	Imported        int `json:"imported"`
	OriginUnknown   int `json:"originUnknown"`
	KeepLaterWrites int `json:"skippedForLaterWrites"`
	Unreadable      int `json:"unreadable"`
	// KeepMigration counts the cells, taken or not, that have Decision.KeepsMigration.
	KeepMigration int `json:"keepMigration,omitempty"`
	// Unsure counts the cells, taken or not, that have Decision.Unsure.
	Unsure int `json:"unsure,omitempty"`
	// StepsOnly counts the cells that are left with that verdict.
	StepsOnly int `json:"stepsOnly,omitempty"`
}

// Tally counts what a restore has done, earlier attempts included.
type Tally struct {
	Restored int `json:"restored"`
	// LeftAlone counts the cells of its plan that were deleted, imported or restored by someone else before it reached them,
	// and those that were written meanwhile if it skips later writes.
	LeftAlone int `json:"leftAlone,omitempty"`
	// Failed counts the cells whose past cannot be read, and Skipped the ranges in which not even those cells can be found.
	Failed  int `json:"failed,omitempty"`
	Skipped int `json:"skippedRanges,omitempty"`
	// Failure is one of the reasons. It names no cell.
	Failure string `json:"failure,omitempty"`
}

// Plus returns the sum of two.
func (t Tally) Plus(other Tally) Tally {
	return Tally{
		Restored: t.Restored + other.Restored, LeftAlone: t.LeftAlone + other.LeftAlone,
		Failed: t.Failed + other.Failed, Skipped: t.Skipped + other.Skipped, Failure: cmp.Or(t.Failure, other.Failure),
	}
}

// History says which releases wrote to a cell.
func (n Node) History(ctx context.Context, cell string) (History, error) {
	return rpc.Call[History](ctx, n.Client, n.Addr, HistoryPath, Target{Cell: cell})
}
