package restore

import (
	"cmp"
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

// MaxCells bounds a plan, which the leader keeps in memory.
const MaxCells = 5_000_000

// Entry is one cell of a plan.
type Entry struct {
	Cell cellops.CellID `json:"cell"`
	cellops.Decision
	// Take says that the cell goes back. Other entries are only listed.
	Take bool `json:"take,omitempty"`
	// Name is never saved.
	Name string `json:"-"`
}

// Hash places the entry in its range.
func (e Entry) Hash() keyspace.Hash { return e.Cell.Hash }

func (e Entry) compare(other Entry) int { return e.Cell.Compare(other.Cell) }

// Plan is what a restore does with each cell that the writes in question touched.
type Plan struct {
	// Entries are in order of their IDs, once the plan is sorted.
	Entries []Entry
	// The rest is not saved. Failure says why one of the cells is unreadable.
	Spared, Unmatched int
	Unknown           []string
	Failure           string
	// Contested is the latest earlier restore that has taken a cell which the operator may or may not want taken again, or zero. Such a plan is refused.
	Contested int
	// Undecided says why --where could not be run in a cell that would otherwise be taken. Such a plan is refused.
	Undecided string
}

// Add takes in what was found in one range.
func (p *Plan) Add(found cellops.Found, q fleet.RestoreRequest, earlier fleet.Precedents) {
	p.Spared, p.Unmatched, p.Unknown = p.Spared+found.Spared, p.Unmatched+found.Unmatched, append(p.Unknown, found.Unknown...)
	for _, f := range found.Findings {
		if f.Verdict == cellops.Take && f.OriginUnknown && q.Scope.BeforeRelease != 0 && !q.IncludeUnknown {
			f.Verdict = cellops.Unattributed
		}
		skipped := q.SkipLaterWrites && f.LosesLater
		if run := earlier.RunAmong(f.Restores); f.Verdict == cellops.Take && (run != 0 || earlier.Finished) {
			f.Decision = cellops.Decision{Verdict: cellops.AlreadyUndone, UndoneBy: run, KeepsMigration: f.KeepsMigration, Unsure: f.Unsure}
			if !skipped && !earlier.AreMeant() {
				p.Contested = max(p.Contested, run)
			}
		}
		take := f.Verdict == cellops.Take && !skipped
		if f.Lacks != "" {
			if p.Unmatched++; take || f.Verdict == cellops.Unreadable {
				p.Undecided = cmp.Or(p.Undecided, f.Lacks)
			}
			continue
		}
		p.Entries = append(p.Entries, Entry{Cell: cellops.IDOf(f.Cell), Decision: f.Decision, Take: take, Name: f.Cell})
		p.Failure = cmp.Or(p.Failure, f.Failure)
	}
}

// Sort is called once all has been added.
func (p *Plan) Sort() {
	slices.SortFunc(p.Entries, Entry.compare)
	slices.Sort(p.Unknown)
}

// TakeToo adds the cells that another plan takes or cannot read, in place of what this one had for them. Both are sorted.
func (p *Plan) TakeToo(other Plan) {
	had := len(p.Entries)
	for _, e := range other.Entries {
		i, listed := slices.BinarySearchFunc(p.Entries[:had], e, Entry.compare)
		switch {
		case !e.Take && e.Verdict != cellops.Unreadable:
		case listed:
			p.Entries[i] = e
		default:
			p.Entries, p.Spared = append(p.Entries, e), max(p.Spared-1, 0)
		}
	}
	p.Failure = cmp.Or(p.Failure, other.Failure)
	p.Sort()
}

// Moves returns the cells that go back, in order of their IDs.
func (p Plan) Moves() (moves []cellops.Move) {
	for _, e := range p.Entries {
		if e.Take {
			moves = append(moves, cellops.Move{Cell: e.Cell, From: e.From, To: e.To})
		}
	}
	return moves
}

// Reach counts the plan. Every command that shows a count has it from here.
func (p Plan) Reach() cellops.Reach {
	r := cellops.Reach{Spared: p.Spared}
	for _, e := range p.Entries {
		if e.KeepsMigration {
			r.KeepMigration++
		}
		if e.Unsure {
			r.Unsure++
		}
		switch {
		case e.Take:
			r.Cells++
			if e.LosesLater {
				r.Later++
			}
			if e.Deletes {
				r.Deleted++
			}
		case e.Verdict == cellops.Take:
			r.KeepLaterWrites++
		case e.Verdict == cellops.MigratedOnly:
			r.MigratedOnly++
		case e.Verdict == cellops.StepsOnly:
			r.StepsOnly++
		case e.Verdict == cellops.StaysDeleted:
			r.StayDeleted++
		case e.Verdict == cellops.AlreadyUndone:
			r.AlreadyUndone++
		case e.Verdict == cellops.Imported:
			r.Imported++
		case e.Verdict == cellops.Unattributed:
			r.OriginUnknown++
		case e.Verdict == cellops.Unreadable:
			r.Unreadable++
		}
	}
	return r
}

// CureKeptMigration ends a sentence about cells that have cellops.Decision.KeepsMigration.
const CureKeptMigration = "with a write, which --include-unknown undoes too unless it made the cell, or in an import, whose file must be imported again"

// CureUnsure ends a sentence about cells that have cellops.Decision.Unsure.
const CureUnsure = "--include-unknown undoes that, unless a repair has brought it from a backup"

// WhyLeft says why the plan of a single cell does not take it.
func (p Plan) WhyLeft(s cellops.Scope) string {
	var e Entry
	if len(p.Entries) > 0 {
		e = p.Entries[0]
	}
	switch {
	case len(p.Unknown) > 0:
		return "there is no such cell, and there was none then"
	case e.KeepsMigration:
		return "it ran a migration of " + s.Releases() + ", to unknown effect, " + CureKeptMigration
	case e.Unsure:
		return "it cannot be told whether " + s.Releases() + " changed its data; " + CureUnsure
	case e.Verdict == cellops.MigratedOnly:
		return s.Releases() + " only added to its schema, which --include-migrated undoes"
	case e.Verdict == cellops.StepsOnly:
		return s.Releases() + " only did steps of its runs, whose results --include-unknown undoes"
	case e.Verdict == cellops.Unattributed:
		return "its commits under " + s.Releases() + " do not say who made them; --include-unknown undoes them all, and --at goes back to a time"
	case e.Verdict == cellops.AlreadyUndone && e.UndoneBy != 0:
		return fmt.Sprintf("restore %d has already undone those writes", e.UndoneBy)
	case e.Verdict == cellops.AlreadyUndone:
		return "this restore has been run before; --again takes the cell all the same"
	case e.Verdict == cellops.Imported:
		return "it has been imported since, which left none of those writes"
	case s.BeforeRelease != 0:
		return s.Releases() + " did not change its data"
	}
	return "nothing has changed its data since"
}

// Mark is something that an operator may want to know of a listed cell.
type Mark string

// The marks.
const (
	LosesLaterWrites Mark = "loses-later-writes"
	Deletes          Mark = "deletes"
	SchemaOnly       Mark = "schema-only"
	StepsOnly        Mark = "steps-only"
	StaysDeleted     Mark = "stays-deleted"
	AlreadyUndone    Mark = "already-undone"
	Imported         Mark = "imported"
	Unreadable       Mark = "unreadable"
	GotUndoneMail    Mark = "got-undone-mail"
	OriginUnknown    Mark = "origin-unknown"
	Revives          Mark = "revives"
	KeepsMigration   Mark = "keeps-migration"
	Unsure           Mark = "unsure"
)

var verdictMarks = map[cellops.Verdict]Mark{
	cellops.MigratedOnly: SchemaOnly, cellops.StaysDeleted: StaysDeleted, cellops.AlreadyUndone: AlreadyUndone,
	cellops.Imported: Imported, cellops.Unreadable: Unreadable, cellops.StepsOnly: StepsOnly,
}

// Action is what a plan does with a listed cell.
type Action string

// The actions.
const (
	Restore Action = "restore"
	Leave   Action = "leave"
)

// Outcome is what became of a listed cell.
type Outcome string

// The outcomes.
const (
	Restored    Outcome = "restored"
	NotRestored Outcome = "not-restored"
	// OutcomeUnknown is for a restore that the history no longer reaches.
	OutcomeUnknown Outcome = "unknown"
)

// MayBeMissed reports whether a restore that has begun is not known to have taken the cell.
func (o Outcome) MayBeMissed() bool { return o == NotRestored || o == OutcomeUnknown }

// Row is one cell of a listing.
type Row struct {
	Cell   string `json:"cell"`
	Action Action `json:"action"`
	Marks  []Mark `json:"marks"`
	// Outcome is empty in the listing of a restore that has not begun.
	Outcome Outcome `json:"outcome,omitempty"`
}

// Rows lists the plan's cells in order of name, with those that keep mail whose sending it undoes. Cells that have no name are left out.
func (p Plan) Rows(breaks []letters.Break) []Row {
	gotMail := map[string]bool{}
	for _, b := range breaks {
		if b.Kind == letters.Extra {
			gotMail[b.Recipient] = true
		}
	}
	rows := make([]Row, 0, len(p.Entries))
	for _, e := range p.Entries {
		rows = append(rows, e.row(gotMail[e.Name]))
		delete(gotMail, e.Name)
	}
	for name := range gotMail {
		rows = append(rows, Row{Cell: name, Action: Leave, Marks: []Mark{GotUndoneMail}})
	}
	rows = slices.DeleteFunc(rows, func(r Row) bool { return r.Cell == "" })
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Compare(a.Cell, b.Cell) })
	return rows
}

func (e Entry) row(gotMail bool) Row {
	row := Row{Cell: e.Name, Action: Leave, Marks: []Mark{}}
	if e.Take {
		row.Action = Restore
	}
	if mark, marked := verdictMarks[e.Verdict]; marked {
		row.Marks = append(row.Marks, mark)
	}
	if e.LosesLater && (e.Verdict == cellops.Take || e.Verdict == cellops.MigratedOnly || e.Verdict == cellops.StepsOnly || e.Verdict == cellops.Unattributed) {
		row.Marks = append(row.Marks, LosesLaterWrites)
	}
	if e.Deletes && e.Take {
		row.Marks = append(row.Marks, Deletes)
	}
	if e.Revives && e.Take {
		row.Marks = append(row.Marks, Revives)
	}
	if e.OriginUnknown {
		row.Marks = append(row.Marks, OriginUnknown)
	}
	if e.KeepsMigration {
		row.Marks = append(row.Marks, KeepsMigration)
	}
	if e.Unsure {
		row.Marks = append(row.Marks, Unsure)
	}
	if gotMail {
		row.Marks = append(row.Marks, GotUndoneMail)
	}
	return row
}

// Letters is one line of a listing: some letters between two cells that a restore cannot set right.
type Letters struct {
	Kind letters.Kind `json:"kind"`
	// From and To are empty for a cell that has been purged.
	From  string `json:"from"`
	To    string `json:"to"`
	Count int64  `json:"count"`
	// IDs has the identities of the first thousand, each of which names a letter in every listing.
	IDs []string `json:"ids"`
	// Text says all of this in words.
	Text string `json:"text"`
}

// ListLetters lists breaks that have their names.
func ListLetters(breaks []letters.Break) (list []Letters) {
	for _, b := range slices.SortedFunc(slices.Values(breaks), letters.Break.Compare) {
		list = append(list, Letters{Kind: b.Kind, From: b.Sender, To: b.Recipient, Count: b.Count(), IDs: firstIDs(b), Text: b.String()})
	}
	return list
}

func firstIDs(b letters.Break) (ids []string) {
	const most = 1000
	for id := range b.IDs() {
		if len(ids) == most {
			break
		}
		ids = append(ids, id)
	}
	return ids
}

// CountLetters returns how many letters some breaks have.
func CountLetters(breaks []letters.Break) (count int) {
	for _, b := range breaks {
		count += int(b.Count())
	}
	return count
}

// Outcomes gives the saved entries and breaks of a restore their names, and lists what became of each cell.
func Outcomes(entries []Entry, breaks []letters.Break, named map[cellops.CellID]cellops.NamedCell) []Row {
	for i, e := range entries {
		entries[i].Name = named[e.Cell].Name
	}
	for i, b := range breaks {
		breaks[i].Sender, breaks[i].Recipient = named[b.From].Name, named[b.To].Name
	}
	rows := Plan{Entries: entries}.Rows(breaks)
	for i, row := range rows {
		rows[i].Outcome = NotRestored
		if named[cellops.IDOf(row.Cell)].Restored {
			rows[i].Outcome = Restored
		}
	}
	return rows
}
