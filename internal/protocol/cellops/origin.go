package cellops

import (
	"fmt"
	"slices"
)

// MaxRestoreID is the highest ID of a restore.
const MaxRestoreID = 1<<26 - 1

// MaxBackupAge is the highest BackupAge. No history reaches that far.
const MaxBackupAge = 1<<25 - 1

// Origin says who made a commit, and what it did to the data that the app can see. That data is the app's tables, and
// the timers, mail, tasks and runs that its code set or ended. The zero Origin is unknown, as it is for all that Sluice 0.2.0 and earlier stored.
type Origin struct {
	Maker  Maker  `json:"by"`
	Impact Impact `json:"impact"`
	// MovedMail says that the commit sent a letter, had one, or noted a delivery.
	MovedMail bool `json:"-"`
	// Cancels says that the app's code has cancelled a timer or a task in the commit. A program of 0.6.0 does not say so.
	Cancels bool `json:"-"`
	// Repairs says that `fleet repair` has made the commit. LostSince is then set if the history may lack commits that the cell had
	// just before this one. It is a Unix second that is no later than any of those.
	Repairs   bool  `json:"-"`
	LostSince int64 `json:"-"`
	// BackupAge is set if an operator has made the cell as a backup has it, with what it had sent and had then.
	// It counts the seconds since that backup began, from 1 to MaxBackupAge.
	BackupAge int64 `json:"-"`
	// BackupCommit goes with BackupAge. It is the number of the cell's last commit that the backup has, or zero if that is not known.
	BackupCommit uint64 `json:"-"`
	// Restore is the ID of the restore that made the commit, if one did.
	Restore int `json:"restore,omitempty"`
	// Undoes counts the commits that the restore went back over: those between its target and itself. It is
	// zero if that has been forgotten, and then the target is older than every step that the history still has.
	Undoes uint64 `json:"-"`
	// OtherTails is for a commit of several migrations. Its Impact is that of them all, which is SchemaAdded or DataChanged.
	// These tails of them have the other of the two, on the cell as the earlier migrations had left it.
	OtherTails MigrationTails `json:"-"`
	// ChangingHeads has the tails of two or more whose first migration changed data by itself.
	ChangingHeads MigrationTails `json:"-"`
	// LongTails is set only for a commit of format 2. It says that those two lack the tails that are longer than
	// OldLongestTail. The cell has all of them, as the commit left it.
	LongTails bool `json:"-"`
}

// BeginsLeg reports whether the commit has had its release call a run's function. That changes no data, but the run's journal
// may have the release's results from then on. They stay there whichever release saves them, as after a move in the middle of a step.
func (o Origin) BeginsLeg() bool { return o.Maker == ByApp && o.Impact == NoImpact }

// OldLongestTail is the longest of the MigrationTails that a commit of format 2 could carry.
const OldLongestTail = 13

// MigrationTails is a set of lengths. Each stands for so many of a commit's migrations, up to its last.
// It has a bit for each, from the lowest of the first byte on, and ends in no zero byte.
type MigrationTails string

// With adds a positive length.
func (t MigrationTails) With(length int) MigrationTails {
	at := (length - 1) / 8
	bits := make([]byte, max(len(t), at+1))
	copy(bits, t)
	bits[at] |= 1 << ((length - 1) % 8)
	return MigrationTails(bits)
}

// Has reports whether a positive length is in the set.
func (t MigrationTails) Has(length int) bool {
	at := (length - 1) / 8
	return at < len(t) && t[at]>>((length-1)%8)&1 != 0
}

// Maker says who made a commit. The values are stored.
type Maker uint8

const (
	// ByUnknown made a commit that has no origin.
	ByUnknown Maker = iota
	// ByUpkeep is Sluice itself: it records answers, keeps the books of sockets, mail and tasks, sweeps and shrinks.
	ByUpkeep
	// ByApp is the app's code. A commit in which a migration ran too is the app's if its code changed data.
	ByApp
	// ByMigration is one of the app's migrations.
	ByMigration
	// ByOperator is a command such as cell exec, import or delete, or the restore of a backup.
	ByOperator
	// ByRestore is a restore from history.
	ByRestore
)

// Impact says what a commit did to the data that the app can see. The values are stored.
type Impact uint8

const (
	// NoImpact leaves all of it as it was.
	NoImpact Impact = iota
	// SchemaAdded keeps every table, column and row that the cell had, and changes only the rest of its schema.
	SchemaAdded
	// DataChanged adds, changes or drops some of it.
	DataChanged
	// Replaced puts other content, or none, in the place of all that the cell had.
	Replaced
)

var (
	makerNames  = []string{"unknown", "upkeep", "app", "migration", "operator", "restore"}
	impactNames = []string{"none", "schema", "data", "replaced"}
)

func (m Maker) String() string  { return nameOf(makerNames, m) }
func (i Impact) String() string { return nameOf(impactNames, i) }

// MarshalText implements encoding.TextMarshaler.
func (m Maker) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// MarshalText implements encoding.TextMarshaler.
func (i Impact) MarshalText() ([]byte, error) { return []byte(i.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Maker) UnmarshalText(text []byte) error { return parseName(makerNames, text, m) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (i *Impact) UnmarshalText(text []byte) error { return parseName(impactNames, text, i) }

func nameOf[E ~uint8](names []string, value E) string {
	if int(value) >= len(names) {
		return fmt.Sprint(uint8(value))
	}
	return names[value]
}

func parseName[E ~uint8](names []string, text []byte, value *E) error {
	i := slices.Index(names, string(text))
	if i < 0 {
		return fmt.Errorf("%q is none of %q", text, names)
	}
	*value = E(i)
	return nil
}

// Position names one state of one cell exactly. It stays right through moves, splits and compactions.
//
// The states that can be read are those between Steps. A cell's newest state ceases to be one if the next commit joins
// its last step. Its position then still tells which steps came later, but Past fails with ErrNoSuchPosition.
type Position struct {
	// Commit is the number of the state's last commit.
	Commit uint64 `json:"commit"`
	// At is the second of the commit that made the state, or of the one that ended it. A cell that is
	// emptied may use its numbers again, and the second also says how much of the history must be read.
	At int64 `json:"at"`
}

// Step is a run of a cell's commits that history keeps as one. They have one Stamp, and are upkeep or have the step's Origin.
// A deletion, a restore and an operator's commit are each a step of their own.
type Step struct {
	Stamp
	Origin
	// From and To are the cell's commit numbers before and after the step, and Commits counts its commits.
	From, To, Commits uint64
	// Bytes is the size of the cell's file after the step.
	Bytes int64
	// SchemaBefore and Schema are the cell's before the step, and after it.
	SchemaBefore, Schema Schema
	// Existed and Exists say whether the app would have found the cell before the step, and after it.
	Existed, Exists bool
	// Unsure is never stored. It says that a restore has cleared the step without knowing that it did no harm.
	Unsure bool `json:"-"`
}

// Before names the cell as the step found it.
func (s Step) Before() Position { return Position{s.From, s.At} }

// After names the cell as the step left it.
func (s Step) After() Position { return Position{s.To, s.At} }

// Follows reports whether the step has the commit that came next after one of some number.
func (s Step) Follows(commit uint64) bool {
	return s.From == commit || commit < s.To && s.To-commit < s.Commits
}

// Steps are a cell's, in order and without a gap, from some step to its last.
type Steps []Step

// Find returns how many of the steps came before a state, which must lie between two of them or at either end.
func (steps Steps) Find(p Position) (count int, found bool) {
	for i, s := range steps {
		switch p {
		case s.Before():
			return i, true
		case s.After():
			return i + 1, true
		}
	}
	return 0, false
}

// Since returns the steps that have a commit after a state, which may lie inside the first of them.
func (steps Steps) Since(p Position) (later Steps, found bool) {
	if count, found := steps.Find(p); found {
		return steps[count:], true
	}
	i := slices.IndexFunc(steps, func(s Step) bool { return s.At == p.At && s.From < p.Commit && p.Commit < s.To })
	if i < 0 {
		return nil, false
	}
	return steps[i:], true
}

// Commits counts the commits of all the steps.
func (steps Steps) Commits() (count uint64) {
	for _, s := range steps {
		count += s.Commits
	}
	return count
}

// CellSteps are the steps of one cell of a range.
type CellSteps struct {
	Cell  string
	Steps Steps
}
