package cellops

import (
	"time"

	"sluice.dev/sluice/internal/protocol/migration"
)

// Question says which writes a restore is to undo: those of some releases, those since a time, or another restore.
type Question struct {
	// Point has BeforeRelease or At. With Undo, At is a time at which that restore had not begun.
	Point
	// Through is the last release whose writes are undone. Zero stands for BeforeRelease itself.
	Through int `json:"through,omitempty"`
	// EarlierMigrations counts those that the app had before BeforeRelease. They are not the releases' work, whenever a cell gets them.
	EarlierMigrations int `json:"earlierMigrations,omitempty"`
	// Repairs has those of them that the releases have changed in place, and that are therefore their work after all.
	Repairs []migration.Repair `json:"repairs,omitempty"`
	// Withdrawn has the releases' migrations that the newest release lacks or has repaired, with all the releases that have had them.
	// They are the work of those that brought them, whichever has run them. Any other would only run again in a cell that went back.
	Withdrawn []migration.Repair `json:"withdrawn,omitempty"`
	// Until, if set, leaves out the cells that had no such write before its second began, and those that were imported from then on.
	// With Undo it does only the latter.
	Until time.Time `json:"until,omitzero"`
	// Undo, unless zero, is the ID of the restore to undo.
	Undo int `json:"undo,omitempty"`
	// IncludeMigrated also undoes migrations that only added to a cell's schema.
	IncludeMigrated bool `json:"includeMigrated,omitempty"`
	// IncludeDeleted also brings back cells that their users or an operator have deleted since.
	IncludeDeleted bool `json:"includeDeleted,omitempty"`
	// IncludeUnknown also undoes a Withdrawn migration whose commit does not say what it did, and takes a cell that is StepsOnly or Unsure.
	IncludeUnknown bool `json:"includeUnknown,omitempty"`
	// Unopened goes by what commits say of themselves, and compares no values. That may count a cell too many, so it is never for a restore.
	Unopened bool `json:"unopened,omitempty"`
}

// Start returns a point that is no later than any step which bears on the question.
func (q Question) Start() Point {
	if q.Undo != 0 {
		return Point{At: q.At, BeforeRestore: q.Undo}
	}
	return q.Point
}

// Verdict says whether a restore takes a cell, or why not.
type Verdict uint8

const (
	// Untouched means that none of the writes in question changed the cell's data.
	Untouched Verdict = iota
	// Take means that the cell goes back.
	Take
	// MigratedOnly means that they only added to its schema.
	MigratedOnly
	// AlreadyUndone means that an earlier restore has undone them, and has not itself been undone.
	AlreadyUndone
	// StaysDeleted means that its user or an operator has deleted the cell since. It may have been made anew.
	StaysDeleted
	// Imported means that an operator has replaced all of the cell since, so that nothing is left of the releases' writes.
	Imported
	// Unattributed means that the writes in question have no origin, and that the restore was not asked to take such cells.
	Unattributed
	// Unreadable means that the cell's history is damaged or has expired.
	Unreadable
	// Doubted means that nothing speaks for taking the cell but Decision.KeepsMigration or Decision.Unsure.
	Doubted
	// StepsOnly means that the releases changed no data, but that a run's journal may have the results of their steps.
	StepsOnly
)

var verdictNames = []string{"untouched", "take", "migratedOnly", "alreadyUndone", "staysDeleted", "imported", "unattributed", "unreadable", "doubted", "stepsOnly"}

func (v Verdict) String() string { return nameOf(verdictNames, v) }

// MarshalText implements encoding.TextMarshaler.
func (v Verdict) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (v *Verdict) UnmarshalText(text []byte) error { return parseName(verdictNames, text, v) }

// Decision is the answer to a Question for one cell.
type Decision struct {
	Verdict Verdict `json:"verdict"`
	// From is the state in which the cell was found, and To the one that it goes back to.
	// They are set with Take, and with MigratedOnly and StaysDeleted, where they say what including the cell would do.
	From Position `json:"from,omitzero"`
	To   Position `json:"to,omitzero"`
	// LosesLater says that going back also undoes other changes to its data, by the app or an operator. For a time, those are all changes.
	LosesLater bool `json:"losesLater,omitempty"`
	// Deletes says that the cell did not exist at To, and Revives that it did and does not at From.
	Deletes bool `json:"deletes,omitempty"`
	Revives bool `json:"revives,omitempty"`
	// OriginUnknown says that a commit which would be undone has no origin. It may be an operator's, or have changed nothing.
	OriginUnknown bool `json:"originUnknown,omitempty"`
	// KeepsMigration says that a Withdrawn migration, whose effect is not known, stays in the cell. It ran in an import, or in one commit with a write.
	KeepsMigration bool `json:"keepsMigration,omitempty"`
	// Unsure says that the cell keeps a commit of the releases' which may or may not have changed what its app can see.
	Unsure bool `json:"unsure,omitempty"`
	// UndoneBy is the ID of the earlier restore, with AlreadyUndone.
	UndoneBy int `json:"undoneBy,omitempty"`
}

// Finding is a Decision and its cell.
type Finding struct {
	Cell string `json:"cell"`
	Decision
	// Restores, with Take, has the IDs of those that the cell would go back over, the oldest first.
	Restores []int `json:"restores,omitempty"`
	// Failure says why the cell is Unreadable. It names no cell.
	Failure string `json:"failure,omitempty"`
	// Lacks, unless empty, says that the cell lacks a table or column of the order's Where. It names the cell.
	Lacks string `json:"lacks,omitempty"`
}
